package tidewell.planner.proof;

import tidewell.planner.control.Holds;
import tidewell.planner.estimate.SentCommands;
import tidewell.protocol.Stamp;

/**
 * How complete this replica's knowledge of the pool's commands is. A unit that is not heard is bounded by what it was
 * sent, so that bound is worth nothing on a replica that has just begun, skipped an entry, or fallen behind the log.
 */
public final class KnownCommands {
    /** A coordinator that stood still for longer than this may have been replaced. */
    private static final double LONGEST_PAUSE_SECONDS = 0.5;

    private long newestStamp = Stamp.NONE;
    private double currentSeconds = Double.NEGATIVE_INFINITY;
    private double missedSeconds = Double.POSITIVE_INFINITY;

    // A command that a unit has applied and that is newer than any known here, and when it was applied.
    private long awaitedStamp = Stamp.NONE;
    private double awaitedSeconds;

    /** What was sent before a planner's first moment is unknown to it. */
    void listening(double nowSeconds) {
        if (missedSeconds == Double.POSITIVE_INFINITY) {
            missedSeconds = nowSeconds;
        }
    }

    /** The log has not been given its units yet, and they come to it at rest. So nothing before now is unknown. */
    public void noneYet() {
        if (missedSeconds == Double.POSITIVE_INFINITY) {
            missedSeconds = Double.NEGATIVE_INFINITY;
        }
    }

    public void missed(double nowSeconds) {
        missedSeconds = nowSeconds;
    }

    public void committed(long stamp, double nowSeconds) {
        newestStamp = stamp;
        currentSeconds = nowSeconds;
    }

    /** This replica leads and has nothing in flight, so no other can be sending. */
    public void coordinating(double nowSeconds) {
        if (nowSeconds < currentSeconds + LONGEST_PAUSE_SECONDS) {
            currentSeconds = nowSeconds;
        }
    }

    /** Takes a unit's word of the last command that it applied, and says whether that one is known here. */
    boolean applied(long stamp, double atSeconds) {
        if (stamp > newestStamp && !isBehind()) {
            awaitedStamp = stamp;
            awaitedSeconds = atSeconds;
        }
        return stamp <= newestStamp;
    }

    /**
     * The log would have brought the command by now, so one unit's false word is not held against the pool for long.
     */
    private boolean isBehind() {
        return awaitedStamp > newestStamp && currentSeconds < awaitedSeconds + SentCommands.LONGEST_HOLD_SECONDS;
    }

    /** A report that cannot be dated does not show which commands came since. Only a log that keeps up does. */
    boolean isCurrent(double nowSeconds) {
        return completeUntilSeconds() > nowSeconds - 2 * Holds.ROUND_SECONDS;
    }

    /** Commands that are unknown here may have left after this time. */
    double completeUntilSeconds() {
        return isBehind() ? Math.min(currentSeconds, awaitedSeconds) : currentSeconds;
    }

    /** Commands that are unknown here may have left up to this time. */
    double missedSeconds() {
        return missedSeconds;
    }
}
