package tidewell.settlement.ledger;

import java.util.Optional;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.LoggedAlarm;

/**
 * Finds, from the log alone, a time in which a loaded pool had no coordinator. The nodes that raised that alarm may all have been
 * lost since, and if all were down, none did.
 */
final class Lapses {
    /** Half as long again as any command lasts. */
    private static final long LAPSED_MICROS = Commanding.LONGEST_HOLD_MILLIS * 1_500L;

    /** A replica that reads its log again, or leads much later, finds lapses that have long been logged. */
    private static final long NEWS_MICROS = 60_000_000;

    private long token;
    private long revisedMicros;
    private long allocatedWatts;
    private Optional<LoggedAlarm> newest = Optional.empty();

    /** Takes each revision, in order. */
    void revised(Entry entry) {
        long nowMicros = entry.getAllocation().getProposedUs();
        if (allocatedWatts != 0 && entry.getToken() != token && nowMicros - revisedMicros > LAPSED_MICROS) {
            newest = Optional.of(LoggedAlarm.newBuilder()
                    .setId(revisedMicros / 1_000)
                    .setCause(LoggedAlarm.Cause.NO_COORDINATOR)
                    .setCritical(true)
                    .setWatts(allocatedWatts)
                    .setDetail("no coordinator renewed the units' commands")
                    .setStartUs(revisedMicros)
                    .setEndUs(nowMicros)
                    .build());
        }
        token = entry.getToken();
        revisedMicros = nowMicros;
        allocatedWatts = entry.getAllocation().getAllocatedW();
    }

    /** The one that has just ended, unless some alarm already stands for it. */
    Optional<LoggedAlarm> unlogged(RecentAlarms logged, long nowMicros) {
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
