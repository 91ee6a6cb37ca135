package tidewell.settlement.segment;

import java.util.Arrays;

/** Learns a planner's habit of renewing holds: by how much it moves a hold's end, and in which revision. */
final class Renewals {
    /** Up to this, a hold's end has only slipped, and not been moved. */
    static final int NEAR_MILLIS = 150;

    private static final int TICKS = 1 << 12;
    private static final int CYCLE_STEP_MILLIS = 50;
    private static final int MAX_VOTES = 8;
    /** Holds that end in the same 64 ms are taken to be renewed together. */
    private static final int END_SHIFT = 6;

    private static final int ENDS = 1 << 13;

    private final byte version;
    private final int tickShift;
    private final int[] revisionNear = new int[TICKS];
    /** By a hold's end: the revision that last renewed such a hold. Version 1 leaves it empty. */
    private final int[] renewedIn = new int[ENDS];

    /** How long before the hold's end a renewal comes, and how far it moves that end. */
    private int leadMillis;

    private int cycleMillis;
    private int votesForCycle;

    /** {@code millis} says when each revision was proposed. */
    Renewals(int[] millis, byte version) {
        this.version = version;
        Arrays.fill(renewedIn, -1);
        int spanMillis = Arrays.stream(millis).max().orElse(0);
        tickShift = Integer.SIZE - Integer.numberOfLeadingZeros(spanMillis / TICKS);
        int near = 0;
        for (int tick = 0; tick < TICKS; tick++) {
            long middle = (2L * tick + 1) << tickShift;
            while (near + 1 < millis.length && (long) millis[near] + millis[near + 1] < middle) {
                near++;
            }
            revisionNear[tick] = near;
        }
    }

    int cycleMillis() {
        return cycleMillis;
    }

    /** The revision that is expected to renew the hold of this one. */
    int revisionAfter(int revision, int endMillis) {
        int seen = renewedIn[place(endMillis)];
        return seen > revision ? seen : revisionNear[Math.clamp((endMillis - leadMillis) >> tickShift, 0, TICKS - 1)];
    }

    /** A revision has moved the end of a hold of which this much was left. */
    void learn(int revision, int endMillis, int leftMillis, float movedMillis) {
        leadMillis = leftMillis < leadMillis ? leftMillis : (leadMillis + leftMillis) / 2;
        if (version == 1) {
            cycleMillis = isCycle(movedMillis) ? cycleMillis : Math.round(movedMillis / 100) * 100;
            return;
        }
        // By a majority, so that a unit which was idle for a while does not unsettle it.
        int rounded = Math.round(movedMillis / CYCLE_STEP_MILLIS) * CYCLE_STEP_MILLIS;
        cycleMillis = votesForCycle == 0 ? rounded : cycleMillis;
        votesForCycle = Math.min(MAX_VOTES, votesForCycle + (rounded == cycleMillis ? 1 : -1));
        if (isCycle(movedMillis)) {
            renewedIn[place(endMillis)] = revision;
        }
    }

    private boolean isCycle(float movedMillis) {
        return Math.abs(movedMillis - (float) cycleMillis) < NEAR_MILLIS;
    }

    private static int place(int endMillis) {
        return (endMillis >> END_SHIFT) & (ENDS - 1);
    }
}
