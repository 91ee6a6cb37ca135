package tidewell.settlement.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.LoggedAlarm;

/**
 * A pool's newest alarms, oldest first. They are replicated state, so a successor goes on with the one that stands, and the
 * alarms of a whole cluster can be listed without reading a segment.
 */
record RecentAlarms(List<LoggedAlarm> all) {
    static final RecentAlarms NONE = new RecentAlarms(List.of());

    private static final int MAX_ALARMS = 16;
    private static final int MAX_ACKNOWLEDGEMENTS = 4;

    Optional<LoggedAlarm> find(long id) {
        return all.stream().filter(alarm -> alarm.getId() == id).findAny();
    }

    /** It takes the place of the one with its id, and adds its acknowledgements to those of that one. */
    RecentAlarms with(LoggedAlarm logged) {
        var alarms = new ArrayList<>(all);
        Optional<LoggedAlarm> before = find(logged.getId());
        if (before.isEmpty()) {
            alarms.add(logged);
            return new RecentAlarms(newest(alarms, MAX_ALARMS));
        }
        List<Acknowledgement> given = Stream.of(before.get(), logged)
                .flatMap(alarm -> alarm.getAcknowledgementsList().stream())
                .distinct()
                .toList();
        alarms.set(
                alarms.indexOf(before.get()),
                logged.toBuilder()
                        .clearAcknowledgements()
                        .addAllAcknowledgements(newest(given, MAX_ACKNOWLEDGEMENTS))
                        .build());
        return new RecentAlarms(List.copyOf(alarms));
    }

    private static <T> List<T> newest(List<T> items, int most) {
        return List.copyOf(items.subList(Math.max(0, items.size() - most), items.size()));
    }
}
