package tidewell.settlement.ledger;

import static tidewell.protocol.Commanding.LONGEST_HOLD_MILLIS;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.RecordLimits;

/** The units that have lately sent a record which cannot be true. The loop writes, and any thread may read. */
final class Offenders {
    private static final int MAX_NAMED = 10;
    private static final long REMEMBER_MILLIS = Duration.ofHours(1).toMillis();

    private final SequencedMap<String, Long> lastMillis = new LinkedHashMap<>();

    /** A record's own hold is not at hand here, so it is judged by the longest. */
    void check(Deliveries records, Roster roster, long nowMillis) {
        int units = roster.size();
        for (int i = 0; i < records.getSlotsCount(); i++) {
            int slot = records.getSlots(i);
            if (slot >= 0
                    && slot < units
                    && RecordLimits.check(
                                    roster.spanWatts(slot),
                                    0,
                                    LONGEST_HOLD_MILLIS,
                                    records.getDeliveredW(i),
                                    records.getInForceMs(i))
                            .isPresent()) {
                note(roster.unit(slot).getName(), nowMillis);
            }
        }
    }

    private synchronized void note(String unit, long nowMillis) {
        lastMillis.putLast(unit, nowMillis);
        if (lastMillis.size() > MAX_NAMED) {
            lastMillis.pollFirstEntry();
        }
    }

    synchronized Optional<Trouble> trouble(long nowMillis) {
        lastMillis.values().removeIf(millis -> nowMillis - millis > REMEMBER_MILLIS);
        return lastMillis.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new Trouble(
                                false,
                                "impossible delivery records came within the last hour from "
                                        + String.join(", ", new TreeSet<>(lastMillis.keySet())),
                                "They are kept, and not paid. `tidewell query impossible` lists all. Check the meters, and the ratings in the fleet table."));
    }
}
