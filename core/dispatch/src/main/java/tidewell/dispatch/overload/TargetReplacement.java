package tidewell.dispatch.overload;

import java.util.function.LongPredicate;
import tidewell.protocol.Aim;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.AllocationOrBuilder;
import tidewell.protocol.log.PoolSettings;

/**
 * When a starved replica takes its target for replaced. It may have refused the next one, or not have read it yet, so
 * it cannot take silence for the operator's. See journal/decisions/no-old-target.md.
 */
public final class TargetReplacement {
    /** The usual keep. A target that is kept for longer is then followed again, as after any refusal. */
    private static final int REPLACED_FOR_MILLIS = 10_000;

    /** A step of over this share of the sold power needs corrections between targets, for this many periods. */
    private static final double JUMP_SHARE = 0.1;

    private static final int SETTLING_PERIODS = 3;

    /** The holds of a starved pool bridge this long from one revision to the next, and a late target. */
    private static final int BRIDGED_MILLIS = 2_000;

    /** A hold begins about this long after a starved node has planned it. */
    private static final int COMMIT_MILLIS = 300;

    /** No hold outlasts the next target's due time by more, which leaves units the rest of its deadline to stop. */
    private static final int OUTLASTS_MILLIS = 2_500;

    private static final int SLOWEST_COMMIT_MILLIS = 700;
    private static final int SHORTEST_HOLD_MILLIS = 500;

    private static final double SETTLED_BANDS = 2;

    private final LongPredicate starved;
    private final LongPredicate shedsRevisions;

    private long offeredSeq = -1;
    private long offeredMillis = Long.MIN_VALUE;

    private long seq = -1;
    private long watts;
    private long dueMillis;
    /** Never, unless this target came about a period after the one before. */
    private long nextDueMillis = Long.MAX_VALUE;

    private long settledMillis;

    /** Both are given the time. */
    TargetReplacement(LongPredicate starved, LongPredicate shedsRevisions) {
        this.shedsRevisions = shedsRevisions;
        this.starved = starved;
    }

    /** Whether or not it is accepted. */
    void offered(long newSeq, long nowMillis) {
        if (newSeq > offeredSeq || nowMillis >= offeredMillis + REPLACED_FOR_MILLIS) {
            offeredSeq = newSeq;
            offeredMillis = nowMillis;
        }
    }

    /** Takes note of each revision that is proposed here, or committed. */
    public void follow(AllocationOrBuilder revision, long itsDueMillis, PoolSettings pool) {
        // A schedule is owed whatever the operator sends.
        if (revision.hasOrder() || revision.getScheduledW() != 0) {
            nextDueMillis = Long.MAX_VALUE;
        } else if (revision.getSeq() != seq && !pool.hasShard()) {
            int periodMillis = pool.getPeriodMs();
            long beats = Math.round((double) (itsDueMillis - dueMillis) / periodMillis);
            boolean onBeat = seq >= 0 && (beats == 1 || beats == revision.getSeq() - seq);
            if (beats != 1 || Math.abs(revision.getTargetW() - watts) > JUMP_SHARE * (double) pool.getSoldW()) {
                settledMillis = itsDueMillis + (long) SETTLING_PERIODS * periodMillis;
            }
            seq = revision.getSeq();
            watts = revision.getTargetW();
            dueMillis = itsDueMillis;
            nextDueMillis = onBeat ? itsDueMillis + periodMillis : Long.MAX_VALUE;
            // So that no mistaken seq counts against the targets after it.
            offeredSeq = offeredMillis < itsDueMillis + periodMillis / 2 ? -1 : offeredSeq;
        }
    }

    /** The operator has a newer target than this, which the pool is too slow to take. */
    public boolean isKnown(AllocationOrBuilder revision, long nowMillis) {
        return !revision.hasOrder()
                && !followsOnlyItsSchedule(revision)
                && offeredSeq > revision.getSeq()
                && nowMillis < offeredMillis + REPLACED_FOR_MILLIS
                && starved.test(nowMillis);
    }

    private static boolean followsOnlyItsSchedule(AllocationOrBuilder revision) {
        return revision.getScheduledW() != 0
                && revision.hasRunOut()
                && revision.getPhase().getFollowedW() == 0;
    }

    /** The next target is due, and may lie unread. */
    public boolean isPresumed(long nowMillis) {
        return nowMillis >= nextDueMillis && shedsRevisions.test(nowMillis);
    }

    /** Whether the next target's plan may be the next revision. Setpoints that are off the target count on an earlier one. */
    public boolean isWorthAwaiting(Allocation last, PoolSettings pool, long nowMillis) {
        return isExpected(nowMillis)
                && nowMillis >= settledMillis
                && nowMillis < nextDueMillis
                && pool.getPeriodMs() <= BRIDGED_MILLIS
                && !isOffItsTarget(last, pool);
    }

    public static boolean isOffItsTarget(Allocation revision, PoolSettings pool) {
        Aim aim = Aim.of(revision);
        return (double) Math.abs(revision.getAllocatedW() + revision.getHeldW() - aim.watts())
                > SETTLED_BANDS * aim.bandWatts(pool);
    }

    /** What to take off each hold, so that it counts from the target's due time however late its revision is. */
    public int holdCutMillis(long nowMillis) {
        return isExpected(nowMillis)
                ? Math.clamp(nowMillis - nextDueMillis + BRIDGED_MILLIS + COMMIT_MILLIS, 0, BRIDGED_MILLIS)
                : 0;
    }

    /** A pool that sheds revisions keeps no opposed loads, so its holds may end together. */
    public int longestHoldMillis(long nowMillis, long commitMillis) {
        if (!isExpected(nowMillis)) {
            return Integer.MAX_VALUE;
        }
        long beginsMillis = nowMillis + Math.min(commitMillis, SLOWEST_COMMIT_MILLIS);
        return Math.clamp(nextDueMillis + OUTLASTS_MILLIS - beginsMillis, SHORTEST_HOLD_MILLIS, Integer.MAX_VALUE);
    }

    private boolean isExpected(long nowMillis) {
        return nextDueMillis != Long.MAX_VALUE && shedsRevisions.test(nowMillis);
    }
}
