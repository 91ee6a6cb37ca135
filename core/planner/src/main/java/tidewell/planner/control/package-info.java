/**
 * Makes revisions. A {@code Survey} of the {@code UnitTable} sorts units into {@code Tier}s, and makes a {@code
 * Forecast}. {@code Steering} moves each tier so that the forecast follows the {@code Course}, a {@code Split} shares
 * each move among units, and {@code Outreach} deals with those that are out of reach.
 */
package tidewell.planner.control;
