/** Divides a log's share of the grid's limits among its planners and their units, and checks each plan against it. */
package tidewell.planner.limit;
