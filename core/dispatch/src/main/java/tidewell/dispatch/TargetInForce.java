package tidewell.dispatch;

import java.util.OptionalLong;
import tidewell.planner.Planner;
import tidewell.protocol.log.Allocation;

/** When the newest accepted target was due, on this process's clock, and what the planner has been aimed at. */
final class TargetInForce {
    private final Planner planner;
    private long timedEpoch;
    private long dueMillis;
    private long aimedEpoch;
    private long aimedWatts;

    TargetInForce(Planner planner) {
        this.planner = planner;
    }

    /** An entry can reach a replica long after it was proposed, so the earliest estimate of the due time is kept. */
    void committed(Allocation allocation, long appendedMillis) {
        long estimateMillis = appendedMillis - allocation.getAgeMs();
        if (allocation.getEpoch() == timedEpoch) {
            dueMillis = Math.min(dueMillis, estimateMillis);
            return;
        }
        timedEpoch = allocation.getEpoch();
        dueMillis = estimateMillis;
        if (!allocation.getOutdated()) {
            aim(timedEpoch, allocation.getTargetW(), dueMillis);
        }
    }

    /** Empty for a target that was only read back from disk: it may be days old, so it is not followed. */
    OptionalLong dueMillis(Allocation last) {
        return last.getEpoch() > 0 && last.getEpoch() == timedEpoch ? OptionalLong.of(dueMillis) : OptionalLong.empty();
    }

    /** Says whether the aim changed. */
    boolean aim(long epoch, long targetWatts, long targetDueMillis) {
        if (epoch == aimedEpoch && targetWatts == aimedWatts) {
            return false;
        }
        aimedEpoch = epoch;
        aimedWatts = targetWatts;
        planner.aim(epoch, targetWatts, targetDueMillis);
        return true;
    }
}
