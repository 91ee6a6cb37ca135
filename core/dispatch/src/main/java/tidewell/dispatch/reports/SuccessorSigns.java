package tidewell.dispatch.reports;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * What a node that is cut off learns from its units. Their commands of an epoch that its log lacks show that a majority is
 * dispatching, and that the operator reaches it. See journal/decisions/failover-at-no-cost.md.
 */
public final class SuccessorSigns {
    /** One faulty agent must not quieten a node. */
    private static final int UNITS = 3;

    /** When each of the last few units that showed such a command applied it. */
    private final SequencedMap<Integer, Long> appliedMillisBySlot = new LinkedHashMap<>();

    private long loggedEpoch = Long.MAX_VALUE;
    private long newestEpoch;
    private long newestEpochMillis;

    /** The node is cut off, and this is the last epoch of its log. */
    public void cutOffAfter(long epoch) {
        loggedEpoch = epoch;
    }

    public void inTouch() {
        loggedEpoch = Long.MAX_VALUE;
        newestEpoch = 0;
        appliedMillisBySlot.clear();
    }

    void applied(int slot, long epoch, long atMillis) {
        if (epoch <= loggedEpoch) {
            return;
        }
        if (epoch > newestEpoch) {
            newestEpoch = epoch;
            newestEpochMillis = atMillis;
        }
        if (appliedMillisBySlot.size() < UNITS || atMillis > oldestMillis()) {
            appliedMillisBySlot.putLast(slot, atMillis);
        }
        if (appliedMillisBySlot.size() > UNITS) {
            appliedMillisBySlot.pollFirstEntry();
        }
    }

    /** When a coordinator was last at work. Empty if no new target has reached it within this time before that. */
    public OptionalLong seenMillis(int deadlineMillis) {
        return appliedMillisBySlot.size() == UNITS && oldestMillis() < newestEpochMillis + deadlineMillis
                ? OptionalLong.of(oldestMillis())
                : OptionalLong.empty();
    }

    private long oldestMillis() {
        long oldestMillis = Long.MAX_VALUE;
        for (long millis : appliedMillisBySlot.values()) {
            oldestMillis = Math.min(oldestMillis, millis);
        }
        return oldestMillis;
    }
}
