package tidewell.node.alarms;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.LoggedAlarm;

/**
 * An {@link Incident} over HTTP. Its severity, cause and detail are those of its worst alarm.
 *
 * @param end null while it stands
 */
record IncidentJson(
        String id,
        String severity,
        String cause,
        String origin,
        String detail,
        double kw,
        Instant start,
        @Nullable Instant end,
        List<String> pools,
        int alarms,
        boolean acknowledged,
        List<Given> acknowledgements) {
    /** @param unknownPools no replica of theirs answered, so their alarms are missing */
    record Listing(List<IncidentJson> incidents, List<String> unknownPools) {}

    record Given(String by, Instant time, String note) {}

    record Wanted(@Nullable String note) {}

    /** @param failedPools their logs did not confirm it in time */
    record Acknowledged(String id, List<String> pools, List<String> failedPools) {}

    static IncidentJson of(Incident incident) {
        LoggedAlarm worst = incident.worst();
        return new IncidentJson(
                incident.name(),
                LoggedAlarms.severity(worst),
                Words.of(worst.getCause()),
                incident.origin(),
                worst.getDetail(),
                incident.watts() / 1e3,
                instant(incident.first().logged().getStartUs()),
                incident.stands() ? null : instant(incident.endMicros()),
                incident.alarms().stream()
                        .map(PoolAlarm::pool)
                        .distinct()
                        .sorted()
                        .toList(),
                incident.alarms().size(),
                incident.isAcknowledged(),
                incident.acknowledgements().stream()
                        .map(given -> new Given(given.getBy(), instant(given.getGivenUs()), given.getNote()))
                        .toList());
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
