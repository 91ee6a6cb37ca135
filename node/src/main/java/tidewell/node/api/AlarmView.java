package tidewell.node.api;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tidewell.common.Words;
import tidewell.dispatch.wire.Alarm;

/**
 * An {@link Alarm} as the stream and the status give it.
 *
 * @param kw what is missing, positive for upward regulation
 * @param end null while it stands
 */
public record AlarmView(
        String pool,
        long id,
        String severity,
        String cause,
        String detail,
        double kw,
        Instant start,
        @Nullable Instant end) {
    public static AlarmView of(String pool, Alarm alarm) {
        return new AlarmView(
                pool,
                alarm.getId(),
                Words.of(alarm.getSeverity()),
                Words.of(alarm.getCause()),
                alarm.getDetail(),
                alarm.getWatts() / 1e3,
                instant(alarm.getStartUs()),
                alarm.hasEndUs() ? instant(alarm.getEndUs()) : null);
    }

    static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
