package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.protocol.Baselines;
import tidewell.protocol.Commanding;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Phase;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.segment.Revisions;

/** The energy schedule as a pool's revisions show it to have been dispatched, and as it was traded where there are none. */
final class ScheduledPower {
    /** No setpoint outlasts its revision by more, so a pool that has made none since has stopped dispatching. */
    static final long LONGEST_HOLD_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_000L;

    /** A pool whose units have no load only checks on them, every 15 s. */
    private static final long LONGEST_IDLE_MICROS = 20_000_000;

    private static final long STEP_MICROS = 1_000_000;

    /**
     * @param tradedWatts the part that is no correction to a declared baseline
     * @param runningOut it follows the last revision before a stop, so its setpoints may have ended at any time
     */
    record Stretch(long fromMicros, long toMicros, long watts, long tradedWatts, boolean runningOut) {}

    private record Span(long fromMicros, long toMicros) {}

    private final List<Stretch> stretches = new ArrayList<>();
    /** The time after each stop. A clock that was wrong may leave that to later revisions. */
    private final List<Stretch> afterStops = new ArrayList<>();
    /** The end of each time that is accounted for, by its start. None overlap. */
    private final NavigableMap<Long, Long> covered = new TreeMap<>();

    /** The ramp of the revisions from each time on. */
    private final NavigableMap<Long, Integer> rampMillis = new TreeMap<>();

    private Allocation last = Allocation.getDefaultInstance();
    private long fromMicros;
    private final Edition edition;
    private long knownFromMicros = Long.MIN_VALUE;

    ScheduledPower(Edition edition) {
        this.edition = edition;
    }

    /** Takes the revisions of the pool's own log, in order. */
    void add(Allocation revision, PoolSettings itsSettings) {
        keepRamp(revision, itsSettings);
        long longestGapMicros =
                isCancelled(last) && edition.includes(Edition.EIGHTH) ? LONGEST_IDLE_MICROS : LONGEST_HOLD_MICROS;
        long sinceLastMicros = revision.getProposedUs() - last.getProposedUs();
        boolean newEpoch = revision.getEpoch() > last.getEpoch();
        long beginsMicros = newEpoch && revision.getRevision() == 0 ? revision.getDueUs() : revision.getProposedUs();
        if (isStopped()) {
            fromMicros = beginsMicros;
        } else if (sinceLastMicros < -Revisions.CLOCK_STEP_MICROS || sinceLastMicros > longestGapMicros) {
            stop(sinceLastMicros < 0 ? Long.MAX_VALUE : beginsMicros);
            fromMicros = beginsMicros;
        } else if (newEpoch) {
            keepUntil(beginsMicros);
            fromMicros = Math.max(fromMicros, beginsMicros);
        }
        last = revision;
    }

    /** The revisions that wind a stopped pool down dispatch no schedule, so their time counts as an outage's. */
    private boolean isStopped() {
        return last.getOrder().getKind() == Order.Kind.STOP && edition.includes(Edition.EIGHTH);
    }

    /** Its target takes all of the schedule back, to within the band, so no unit needs a load. */
    private static boolean isCancelled(Allocation revision) {
        Phase phase = revision.getPhase();
        return phase.getFollowedW() != 0
                && Math.abs(phase.getFollowedW() + revision.getScheduledW()) <= phase.getBandW();
    }

    /** A time without revisions keeps the ramp of the last before it, since a later change must not alter the past. */
    void keepRamp(Allocation revision, PoolSettings itsSettings) {
        var before = rampMillis.floorEntry(revision.getProposedUs());
        if (before == null || before.getValue() != EnergySchedule.rampMillis(itsSettings)) {
            rampMillis.put(revision.getProposedUs(), EnergySchedule.rampMillis(itsSettings));
        }
    }

    /**
     * Those with any power, once all revisions are in. Outages count only between the two times.
     *
     * @param settings oldest first
     */
    List<Stretch> finish(List<PoolSettings> settings, long firstMicros, long lastMicros) {
        if (!isStopped()) {
            stop(Long.MAX_VALUE);
        }
        for (Stretch after : afterStops) {
            cover(after.fromMicros(), after.toMicros())
                    .forEach(
                            span -> keep(span.fromMicros(), span.toMicros(), after.watts(), after.tradedWatts(), true));
        }
        List<PoolSettings> newestFirst = settings.reversed().stream()
                .filter(EnergySchedule::exists)
                .distinct()
                .toList();
        PoolSettings traded =
                newestFirst.reversed().stream().reduce(PoolSettings.getDefaultInstance(), EnergySchedule::withTradesOf);
        for (Span outage : newestFirst.isEmpty() ? List.<Span>of() : cover(firstMicros, lastMicros)) {
            for (long micros = outage.fromMicros(); micros < outage.toMicros(); micros += STEP_MICROS) {
                long toMicros = Math.min(micros + STEP_MICROS, outage.toMicros());
                long millis = (micros + toMicros) / 2 / 1_000;
                long watts = edition.includes(Edition.EIGHTH)
                        ? tradedWatts(traded, millis, rampMillisAt(millis, newestFirst.getLast()))
                        : asOnceExported(newestFirst, millis);
                keep(micros, toMicros, watts, watts, true);
            }
        }
        return stretches;
    }

    /** The end of the last time that has no revision, and is before the first step of all the settings given. */
    long knownFromMicros() {
        return knownFromMicros;
    }

    private long tradedWatts(PoolSettings traded, long millis, int ramp) {
        if (traded.getSchedule().getEnergy().getFromS(0) * 1_000 > millis - ramp / 2) {
            knownFromMicros = millis * 1_000;
        }
        return EnergySchedule.wattsAt(traded, millis, ramp);
    }

    private static long asOnceExported(List<PoolSettings> newestFirst, long millis) {
        for (PoolSettings settings : newestFirst) {
            if (settings.getSchedule().getEnergy().getFromS(0) * 1_000
                    <= millis - EnergySchedule.rampMillis(settings) / 2) {
                return EnergySchedule.wattsAt(settings, millis);
            }
        }
        return EnergySchedule.wattsAt(newestFirst.getLast(), millis);
    }

    private int rampMillisAt(long millis, PoolSettings otherwise) {
        var then = rampMillis.floorEntry(millis * 1_000);
        return then == null ? EnergySchedule.rampMillis(otherwise) : then.getValue();
    }

    private void stop(long resumedMicros) {
        long lastMicros = Math.max(fromMicros, last.getProposedUs());
        keepUntil(Math.min(lastMicros, resumedMicros));
        afterStops.add(new Stretch(
                lastMicros, lastMicros + LONGEST_HOLD_MICROS, last.getScheduledW(), Baselines.tradedWatts(last), true));
    }

    private void keepUntil(long endsMicros) {
        cover(fromMicros, endsMicros);
        keep(fromMicros, endsMicros, last.getScheduledW(), Baselines.tradedWatts(last), false);
    }

    private void keep(long beginsMicros, long endsMicros, long watts, long tradedWatts, boolean runningOut) {
        if (watts != 0 && endsMicros > beginsMicros) {
            stretches.add(new Stretch(beginsMicros, endsMicros, watts, tradedWatts, runningOut));
        }
    }

    /** Accounts for this time, and gives the parts of it that were not yet. */
    private List<Span> cover(long beginsMicros, long endsMicros) {
        var open = new ArrayList<Span>();
        long micros = beginsMicros;
        while (micros < endsMicros) {
            Map.Entry<Long, Long> before = covered.floorEntry(micros);
            if (before != null && before.getValue() > micros) {
                micros = before.getValue();
            } else {
                long toMicros = Math.min(endsMicros, Objects.requireNonNullElse(covered.higherKey(micros), endsMicros));
                open.add(new Span(micros, toMicros));
                covered.put(before != null && before.getValue() == micros ? before.getKey() : micros, toMicros);
                micros = toMicros;
            }
        }
        return open;
    }
}
