/** Usable power, reserve, split and feedback, over arrays. */
package tidewell.planner;
