package tidewell.planner.proof;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import tidewell.planner.estimate.SentCommands;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.survey.Holds;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;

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

    private double committedSeconds = Double.NEGATIVE_INFINITY;

    /** One unit's word that it has applied a command which is newer than any known here. */
    private static final class Claim {
        final int slot;
        final long stamp;
        final double appliedSeconds;
        final double heardSeconds;

        /** Since when after it this replica has led without a pause. */
        double ledSeconds = Double.POSITIVE_INFINITY;

        boolean refuted;

        Claim(int slot, long stamp, double appliedSeconds, double heardSeconds) {
            this.slot = slot;
            this.stamp = stamp;
            this.appliedSeconds = appliedSeconds;
            this.heardSeconds = heardSeconds;
        }
    }

    private @Nullable Claim claim;
    private double coordinatedSeconds = Double.NEGATIVE_INFINITY;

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

    /** The log would have brought a claimed command within the longest hold. */
    public void committed(long stamp, double nowSeconds) {
        newestStamp = stamp;
        currentSeconds = committedSeconds = nowSeconds;
        if (claim != null && !claim.refuted && isKnown(claim.stamp)) {
            claim = null;
        } else if (claim != null) {
            claim.refuted |= nowSeconds > claim.heardSeconds + SentCommands.LONGEST_HOLD_SECONDS;
        }
    }

    /**
     * This replica leads and has nothing in flight, so no other can be sending. If it has also committed a revision of its
     * own since a claim, no other had sent that command.
     */
    public void coordinating(double nowSeconds) {
        if (nowSeconds < currentSeconds + LONGEST_PAUSE_SECONDS) {
            currentSeconds = nowSeconds;
        }
        if (claim != null) {
            boolean unbroken = nowSeconds < coordinatedSeconds + LONGEST_PAUSE_SECONDS;
            claim.ledSeconds = unbroken ? Math.min(claim.ledSeconds, nowSeconds) : nowSeconds;
            claim.refuted |= committedSeconds > claim.ledSeconds;
        }
        coordinatedSeconds = nowSeconds;
    }

    public boolean isKnown(long stamp) {
        return stamp <= newestStamp;
    }

    /** Takes a unit's word of the last command that it applied, and says whether that one is known here. */
    boolean applied(int slot, long stamp, double appliedSeconds, double heardSeconds) {
        if (claim == null && !isKnown(stamp)) {
            claim = new Claim(slot, stamp, appliedSeconds, heardSeconds);
        }
        return isKnown(stamp);
    }

    /** The slot of a unit whose claim has turned out false. It is given once. */
    public OptionalInt takeFalseWitness() {
        if (claim == null || !claim.refuted) {
            return OptionalInt.empty();
        }
        int slot = claim.slot;
        claim = null;
        return OptionalInt.of(slot);
    }

    /** A report that cannot be dated does not show which commands came since. Only a log that keeps up does. */
    boolean isCurrent(double nowSeconds) {
        return completeUntilSeconds() > nowSeconds - 2 * Holds.ROUND_SECONDS;
    }

    /** Commands that are unknown here may have left after this time. */
    double completeUntilSeconds() {
        return claim == null ? currentSeconds : Math.min(currentSeconds, claim.appliedSeconds);
    }

    /** The nameplates of the units that may be under an unknown command, once these setpoints have left. */
    public double unknownWatts(List<TrackedUnit> units, Setpoints leaving, double nowSeconds) {
        if (haveUnknownEnded(nowSeconds)) {
            return 0;
        }
        var replaced = new BitSet();
        leaving.getSlotsList().forEach(replaced::set);
        return units.stream()
                .filter(unit -> !unit.isRetired() && !replaced.get(unit.slot))
                .filter(unit -> mayBeUnderUnknown(unit, nowSeconds))
                .mapToDouble(unit -> unit.nameplateWatts)
                .sum();
    }

    public boolean mayBeUnderUnknown(TrackedUnit unit, double nowSeconds) {
        double leftSeconds = Math.min(missedSeconds, nowSeconds);
        return !haveUnknownEnded(nowSeconds)
                && unit.link.sentSeconds() <= leftSeconds
                && unit.link.reportSeconds() <= leftSeconds + unit.link.fenceSeconds();
    }

    private boolean haveUnknownEnded(double nowSeconds) {
        return nowSeconds > missedSeconds + SentCommands.LONGEST_HOLD_SECONDS;
    }

    /** Commands that are unknown here may have left up to this time. */
    public double missedSeconds() {
        return missedSeconds;
    }
}
