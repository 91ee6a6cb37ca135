/**
 * Follows one pool's units and splits its targets. Nothing here has a socket, thread or clock. This package has the
 * {@code Planner} that others call, and the figures for people. Each package below reads only those above it:
 *
 * <ul>
 *   <li>{@code estimate} follows one unit at a time.
 *   <li>{@code control} sums the units, steers the sum, and splits each move.
 *   <li>{@code proof} keeps what the meters prove, as sums that shards can add.
 * </ul>
 */
package tidewell.planner;
