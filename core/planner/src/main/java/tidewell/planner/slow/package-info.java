/** Follows and steers the units that are read or written too seldom for the rest of the planner. */
package tidewell.planner.slow;
