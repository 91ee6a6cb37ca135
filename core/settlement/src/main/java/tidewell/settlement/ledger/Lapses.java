package tidewell.settlement.ledger;

import java.util.Optional;
import tidewell.protocol.Clock;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.LoggedAlarm;

/**
 * Finds a time in which a loaded pool had no coordinator, by the age of its last revision. The nodes that raised that alarm may
 * all have been lost since, and if all were down or stood still, none did. It ends with the next sign of a coordinator: a
 * revision, or this replica's own turn to write to the record.
 */
final class Lapses {
    /** Half as long again as any command lasts. */
    private static final long LAPSED_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_500L;

    /** A coordinator has a turn at the record each second. */
    private static final long LONGEST_TURN_MILLIS = 3_000;

    /** A replica that reads its log again, or leads much later, finds lapses that have long been logged. */
    private static final long NEWS_MICROS = 60_000_000;

    /** The last revision, if it had a load and no later coordinator is known. */
    private Optional<Allocation> loaded = Optional.empty();

    private long token;
    private long ledMillis = Long.MIN_VALUE / 2;
    private Optional<LoggedAlarm> newest = Optional.empty();

    /** Takes each revision, in order. */
    void revised(Entry entry) {
        Allocation revision = entry.getAllocation();
        token = entry.getToken();
        if (loaded.filter(before -> microsBetween(before, revision) > LAPSED_MICROS)
                .isPresent()) {
            endsAt(revision.getProposedUs());
        }
        loaded = Optional.of(revision)
                .filter(_ ->
                        Math.abs(revision.getAllocatedW()) > revision.getPhase().getBandW());
    }

    /** A later coordinator has logged news of an alarm. It would have logged the lapse with that, if there was one. */
    void alarmLogged(long byToken) {
        loaded = loaded.filter(_ -> byToken == token);
    }

    /** A snapshot does not say who logged them. */
    void alarmsRestored(RecentAlarms logged) {
        loaded = loaded.filter(last -> logged.all().stream()
                .allMatch(alarm -> Math.max(alarm.getStartUs(), alarm.getEndUs()) < last.getProposedUs()));
    }

    /** One process has a clock that is never set. */
    private static long microsBetween(Allocation before, Allocation after) {
        if (before.getEchoesCount() > 0 && after.getEchoesCount() > 0) {
            ClockEcho first = before.getEchoes(0);
            ClockEcho second = after.getEchoes(0);
            if (first.getProcessId() == second.getProcessId()) {
                return (second.getClockMs() - first.getClockMs()) * 1_000;
            }
        }
        return after.getProposedUs() - before.getProposedUs();
    }

    private void endsAt(long endMicros) {
        newest = loaded.map(last -> LoggedAlarm.newBuilder()
                .setId(last.getProposedUs() / 1_000)
                .setCause(LoggedAlarm.Cause.NO_COORDINATOR)
                .setCritical(true)
                .setWatts(last.getAllocatedW())
                .setDetail("no coordinator renewed the units' commands")
                .setStartUs(last.getProposedUs())
                .setEndUs(Math.max(last.getProposedUs(), endMicros))
                .build());
    }

    /** At each of a coordinator's turns: the one that has just ended, unless some alarm already stands for it. */
    Optional<LoggedAlarm> unlogged(RecentAlarms logged, Clock clock) {
        long nowMicros = clock.wallMicros();
        if (loaded.filter(last -> nowMicros - last.getProposedUs() > LAPSED_MICROS)
                .isPresent()) {
            if (clock.nowMillis() - ledMillis > LONGEST_TURN_MILLIS) {
                endsAt(nowMicros);
            }
            // Otherwise this one was in office in time, and has had nothing to follow.
            loaded = Optional.empty();
        }
        ledMillis = clock.nowMillis();
        newest = newest.filter(lapse -> nowMicros - lapse.getEndUs() < NEWS_MICROS
                && logged.all().stream().noneMatch(alarm -> standsFor(alarm, lapse)));
        return newest;
    }

    private static boolean standsFor(LoggedAlarm alarm, LoggedAlarm lapse) {
        return alarm.getId() == lapse.getId()
                || (alarm.getCause() == LoggedAlarm.Cause.NO_COORDINATOR
                        && alarm.getCritical()
                        && Math.abs(alarm.getStartUs() - lapse.getStartUs()) <= LAPSED_MICROS);
    }
}
