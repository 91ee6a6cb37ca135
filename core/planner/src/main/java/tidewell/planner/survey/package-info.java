/**
 * Sums the units into one picture of the pool: who can be steered, in which {@code Tier}, and the {@code Forecast}
 * of their power.
 */
package tidewell.planner.survey;
