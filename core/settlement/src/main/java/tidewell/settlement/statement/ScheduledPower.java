package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.segment.Revisions;

/** The energy schedule as a pool's revisions show it to have been dispatched. */
final class ScheduledPower {
    /** No setpoint outlasts its revision by more, so a pool that has made none since has stopped dispatching. */
    static final long LONGEST_HOLD_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_000L;

    /** @param runningOut it follows the last revision before a stop, so its setpoints may have ended at any time */
    record Stretch(long fromMicros, long toMicros, long watts, boolean runningOut) {}

    private final List<Stretch> stretches = new ArrayList<>();
    private Allocation last = Allocation.getDefaultInstance();
    private long fromMicros;

    /** Takes the revisions of the pool's own log, in order. */
    void add(Allocation revision) {
        long sinceLastMicros = revision.getProposedUs() - last.getProposedUs();
        boolean newEpoch = revision.getEpoch() > last.getEpoch();
        long beginsMicros = newEpoch && revision.getRevision() == 0 ? revision.getDueUs() : revision.getProposedUs();
        if (sinceLastMicros < -Revisions.CLOCK_STEP_MICROS || sinceLastMicros > LONGEST_HOLD_MICROS) {
            stop(sinceLastMicros < 0 ? Long.MAX_VALUE : beginsMicros);
            fromMicros = beginsMicros;
        } else if (newEpoch) {
            keep(fromMicros, beginsMicros, false);
            fromMicros = Math.max(fromMicros, beginsMicros);
        }
        last = revision;
    }

    /** Those with any power, once all revisions are in. */
    List<Stretch> finish() {
        stop(Long.MAX_VALUE);
        return stretches;
    }

    private void stop(long resumedMicros) {
        long lastMicros = Math.max(fromMicros, last.getProposedUs());
        keep(fromMicros, Math.min(lastMicros, resumedMicros), false);
        keep(lastMicros, Math.min(lastMicros + LONGEST_HOLD_MICROS, resumedMicros), true);
    }

    private void keep(long beginsMicros, long endsMicros, boolean runningOut) {
        if (last.getScheduledW() != 0 && endsMicros > beginsMicros) {
            stretches.add(new Stretch(beginsMicros, endsMicros, last.getScheduledW(), runningOut));
        }
    }
}
