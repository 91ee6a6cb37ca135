/**
 * Follows one pool's units and splits its targets, with no socket, thread or clock. Others call {@code Planner},
 * which the packages below carry out.
 */
package tidewell.planner;
