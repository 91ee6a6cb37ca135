package tidewell.settlement.statement;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import tidewell.settlement.query.Times;

/** The quarter-hours of a local day: 96, or 92 or 100 when summer time begins or ends. */
public record Quarters(LocalDate day, ZoneId zone) {
    public static final int SECONDS = 900;
    static final long MICROS = SECONDS * 1_000_000L;

    public long fromMicros() {
        return Times.micros(day.atStartOfDay(zone).toInstant());
    }

    public long toMicros() {
        return fromMicros() + count() * MICROS;
    }

    public int count() {
        return (int) (Duration.between(day.atStartOfDay(zone), day.plusDays(1).atStartOfDay(zone))
                        .toSeconds()
                / SECONDS);
    }

    /** Quarter 0 is the day's first. */
    public ZonedDateTime start(int quarter) {
        return day.atStartOfDay(zone).plusSeconds((long) quarter * SECONDS);
    }

    /** With its offset, which tells apart the two hours that share their numbers in autumn. */
    String label(int quarter) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(start(quarter));
    }
}
