/**
 * Decides when a revision is worth making, and makes it: it has the pool surveyed, the tiers steered, and their
 * moves split.
 */
package tidewell.planner.control;
