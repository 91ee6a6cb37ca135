package tidewell.settlement.ledger;

import static tidewell.protocol.Commanding.LONGEST_HOLD_MILLIS;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import tidewell.protocol.LoggedRecords;
import tidewell.settlement.segment.RecordLimits;

/** The units that have lately sent a record which cannot be true. The loop writes, and any thread may read. */
final class Offenders {
    private static final int MAX_NAMED = 10;
    private static final long REMEMBER_MILLIS = Duration.ofHours(1).toMillis();

    // When each unit last did so.
    private final SequencedMap<String, Long> impossible = new LinkedHashMap<>();
    private final SequencedMap<String, Long> refused = new LinkedHashMap<>();

    /** A record's own hold is not at hand here, so it is judged by the longest. */
    void check(LoggedRecords records, LedgerRoster roster, long nowMillis) {
        int[] watts = records.deliveredWatts();
        int[] millis = records.inForceMillis();
        int[] slots = {};
        // Most are possible for any unit, so theirs need not be looked up.
        int leastSpanWatts = roster.leastSpanWatts();
        for (int i = 0; i < watts.length; i++) {
            if (isImpossible(leastSpanWatts, watts[i], millis[i])) {
                slots = slots.length == 0 ? records.slots() : slots;
                int slot = slots[i];
                if (slot >= 0 && slot < roster.size() && isImpossible(roster.spanWatts(slot), watts[i], millis[i])) {
                    note(impossible, roster.unit(slot).getName(), nowMillis);
                }
            }
        }
    }

    private static boolean isImpossible(int spanWatts, int deliveredWatts, int inForceMillis) {
        return RecordLimits.check(spanWatts, 0, LONGEST_HOLD_MILLIS, deliveredWatts, inForceMillis)
                .isPresent();
    }

    void refused(String unit, long nowMillis) {
        note(refused, unit, nowMillis);
    }

    private synchronized void note(SequencedMap<String, Long> lastMillis, String unit, long nowMillis) {
        lastMillis.putLast(unit, nowMillis);
        if (lastMillis.size() > MAX_NAMED) {
            lastMillis.pollFirstEntry();
        }
    }

    Optional<Trouble> ofImpossible(long nowMillis) {
        return names(impossible, nowMillis)
                .map(
                        units -> new Trouble(
                                false,
                                "impossible delivery records came within the last hour from " + units,
                                "They are kept, and not paid. `tidewell query impossible` lists all. Check the meters, and the ratings in the fleet table."));
    }

    Optional<Trouble> ofRefused(long nowMillis) {
        return names(refused, nowMillis)
                .map(
                        units -> new Trouble(
                                false,
                                "delivery records of commands that were never sent came within the last hour from "
                                        + units,
                                "They are not paid. Have the maker check the agent and its journal, or revoke the unit's certificate."));
    }

    private synchronized Optional<String> names(SequencedMap<String, Long> lastMillis, long nowMillis) {
        lastMillis.values().removeIf(millis -> nowMillis - millis > REMEMBER_MILLIS);
        return lastMillis.isEmpty()
                ? Optional.empty()
                : Optional.of(String.join(", ", new TreeSet<>(lastMillis.keySet())));
    }
}
