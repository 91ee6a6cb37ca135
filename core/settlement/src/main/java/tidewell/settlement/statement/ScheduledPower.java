package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Allocation;

/** The energy schedule as a pool's revisions show it to have been dispatched. */
final class ScheduledPower {
    /** No setpoint outlasts its revision by more, so a pool that has made none since has stopped dispatching. */
    static final long LONGEST_HOLD_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_000L;

    record Stretch(long fromMicros, long toMicros, long watts) {}

    private final List<Stretch> stretches = new ArrayList<>();
    private long epoch;
    private Stretch open = new Stretch(0, 0, 0);

    /** The part of what units deliver under a revision that serves the schedule. Where the two oppose, only the larger is served. */
    static double shareOf(Allocation revision) {
        boolean ofShard = revision.getPoolToken() != 0;
        long scheduledWatts = ofShard ? revision.getPoolScheduledW() : revision.getScheduledW();
        long sumWatts = scheduledWatts
                + (ofShard ? revision.getPoolTargetW() : revision.getTargetW() - revision.getBeyondAwardW());
        return sumWatts == 0 ? 0 : Math.clamp((double) scheduledWatts / sumWatts, 0, 1);
    }

    /** Takes the revisions of the pool's own log, in order. */
    void add(Allocation revision) {
        long fromMicros = open.fromMicros;
        if (revision.getEpoch() > epoch) {
            epoch = revision.getEpoch();
            fromMicros = revision.getDueUs();
            close(fromMicros);
        }
        open = new Stretch(fromMicros, revision.getProposedUs() + LONGEST_HOLD_MICROS, revision.getScheduledW());
    }

    /** Those with any power, once all revisions are in. */
    List<Stretch> finish() {
        close(Long.MAX_VALUE);
        return stretches;
    }

    private void close(long atMicros) {
        if (open.watts != 0 && atMicros > open.fromMicros) {
            stretches.add(new Stretch(open.fromMicros, Math.min(open.toMicros, atMicros), open.watts));
        }
        open = new Stretch(0, 0, 0);
    }
}
