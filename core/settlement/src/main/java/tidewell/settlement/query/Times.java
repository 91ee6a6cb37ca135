package tidewell.settlement.query;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import tidewell.common.InputException;

/** Microseconds of UTC, and their text. */
public final class Times {
    public static final long SECOND_MICROS = 1_000_000;

    private Times() {}

    public static long parse(String name, String text) {
        try {
            // A plus that was typed into a URL arrives as a space.
            return micros(OffsetDateTime.parse(text.replace(' ', '+')).toInstant());
        } catch (DateTimeException | ArithmeticException problem) {
            throw new InputException(
                    name + " is '" + text
                            + "': give a time with its offset, such as 2027-03-28T14:15Z or 2027-03-28T16:15+02:00",
                    problem);
        }
    }

    public static long micros(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }

    public static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static String text(long micros) {
        return instant(micros).toString();
    }
}
