/**
 * Follows one pool's units and splits its targets. Nothing here has a socket, thread or clock.
 *
 * <ul>
 *   <li>Each report updates a {@code TrackedUnit}: its {@code Link}, {@code Orders}, {@code Charge}, {@code Meter} and
 *       learned {@code Response}. A {@code Scribe} writes the result as a flat row of the {@code Sheet}.
 *   <li>A {@code Survey} sorts the units into {@code Tier}s, and makes a {@code Forecast} of pool power.
 *   <li>The {@code Allocator} makes a revision. {@code Steering} moves each tier's {@code Lever} so that the forecast
 *       follows the {@code Course}, a {@code Split} shares each move among units, and {@code Outreach} deals with those
 *       that are out of reach.
 *   <li>The {@code Witness} keeps what the meters prove, and a {@code Verdict} on a target rests on that.
 * </ul>
 */
package tidewell.planner;
