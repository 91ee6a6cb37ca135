/**
 * Follows one unit at a time. Each report updates a {@code TrackedUnit}: its link, commands, charge, meter and
 * learned response.
 */
package tidewell.planner.estimate;
