package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.Commanding;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.segment.Revisions;

/** The energy schedule as a pool's revisions show it to have been dispatched, and as it was traded where there are none. */
final class ScheduledPower {
    /** No setpoint outlasts its revision by more, so a pool that has made none since has stopped dispatching. */
    static final long LONGEST_HOLD_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_000L;

    private static final long STEP_MICROS = 1_000_000;

    /** @param runningOut it follows the last revision before a stop, so its setpoints may have ended at any time */
    record Stretch(long fromMicros, long toMicros, long watts, boolean runningOut) {}

    /** No setpoint of any revision lasted into this time. */
    private record Outage(long fromMicros, long toMicros) {}

    private final List<Stretch> stretches = new ArrayList<>();
    private final List<Outage> outages = new ArrayList<>();
    /** Until when the revisions so far account for the schedule, even if the clock has gone back since. */
    private long coveredMicros;

    private Allocation last = Allocation.getDefaultInstance();
    private long fromMicros;

    /** Takes the revisions of the pool's own log, in order. */
    void add(Allocation revision) {
        long sinceLastMicros = revision.getProposedUs() - last.getProposedUs();
        boolean newEpoch = revision.getEpoch() > last.getEpoch();
        long beginsMicros = newEpoch && revision.getRevision() == 0 ? revision.getDueUs() : revision.getProposedUs();
        if (sinceLastMicros < -Revisions.CLOCK_STEP_MICROS || sinceLastMicros > LONGEST_HOLD_MICROS) {
            stop(sinceLastMicros < 0 ? Math.max(fromMicros, last.getProposedUs()) + LONGEST_HOLD_MICROS : beginsMicros);
            fromMicros = beginsMicros;
        } else if (newEpoch) {
            keep(fromMicros, beginsMicros, false);
            fromMicros = Math.max(fromMicros, beginsMicros);
        }
        last = revision;
    }

    /**
     * Those with any power, once all revisions are in. Outages count only between the two times.
     *
     * @param settings oldest first
     */
    List<Stretch> finish(List<PoolSettings> settings, long firstMicros, long lastMicros) {
        stop(Long.MAX_VALUE);
        List<PoolSettings> newestFirst = settings.reversed().stream()
                .filter(EnergySchedule::exists)
                .distinct()
                .toList();
        for (Outage outage : newestFirst.isEmpty() ? List.<Outage>of() : outages) {
            long endMicros = Math.min(outage.toMicros(), lastMicros);
            for (long micros = Math.max(outage.fromMicros(), firstMicros); micros < endMicros; micros += STEP_MICROS) {
                long toMicros = Math.min(micros + STEP_MICROS, endMicros);
                long watts = tradedWatts(newestFirst, (micros + toMicros) / 2 / 1_000);
                if (watts != 0) {
                    stretches.add(new Stretch(micros, toMicros, watts, true));
                }
            }
        }
        return stretches;
    }

    /** A load never changes the past, but later settings may have forgotten it. */
    private static long tradedWatts(List<PoolSettings> newestFirst, long millis) {
        for (PoolSettings settings : newestFirst) {
            if (settings.getSchedule().getEnergy().getFromS(0) * 1_000
                    <= millis - EnergySchedule.rampMillis(settings) / 2) {
                return EnergySchedule.wattsAt(settings, millis);
            }
        }
        return EnergySchedule.wattsAt(newestFirst.getLast(), millis);
    }

    private void stop(long resumedMicros) {
        long lastMicros = Math.max(fromMicros, last.getProposedUs());
        keep(fromMicros, Math.min(lastMicros, resumedMicros), false);
        keep(lastMicros, Math.min(lastMicros + LONGEST_HOLD_MICROS, resumedMicros), true);
        coveredMicros = Math.max(coveredMicros, lastMicros + LONGEST_HOLD_MICROS);
        if (resumedMicros > coveredMicros) {
            outages.add(new Outage(coveredMicros, resumedMicros));
        }
    }

    private void keep(long beginsMicros, long endsMicros, boolean runningOut) {
        if (last.getScheduledW() != 0 && endsMicros > beginsMicros) {
            stretches.add(new Stretch(beginsMicros, endsMicros, last.getScheduledW(), runningOut));
        }
    }
}
