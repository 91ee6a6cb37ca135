/** The values that a planner gives its callers: plans, sums, proofs, outlooks and figures. */
package tidewell.planner.model;
