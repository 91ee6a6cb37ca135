/** Carries the units' reports from the replica that holds their link to the other replicas, and to the planner. */
package tidewell.dispatch.reports;
