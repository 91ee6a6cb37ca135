package tidewell.planner.model;

/**
 * How a replica keeps up with its work, as of its last tick.
 *
 * @param readThroughMillis later reports may be unread, so no unit is silent for want of those
 * @param strained its ticks or its reports are late, so any command may be too, and the next revision may not come in time
 * @param starved each pass over the units takes many times as long as usual
 * @param revisionGapMillis the least time from one revision to the next
 */
public record Hindrance(long readThroughMillis, boolean strained, boolean starved, int revisionGapMillis) {}
