/**
 * Keeps the {@code PowerBounds} that the meters prove, and gives a {@code Verdict} on each target by them.
 */
package tidewell.planner.proof;
