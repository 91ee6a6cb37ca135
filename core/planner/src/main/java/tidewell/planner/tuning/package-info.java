/** The values that the planner was tuned to in the lab, and the rules of steering that the lab can leave out. */
package tidewell.planner.tuning;
