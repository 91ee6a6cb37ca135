package tidewell.common;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a date and time as people and spreadsheets write them, and refuses whatever could mean two moments. */
public final class Moments {
    private static final Pattern MOMENT = Pattern.compile("(?<date>\\d+[-./]\\d+[-./]\\d+)"
            + "(?:[T ]+(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,]0+)?)?)?"
            + " *(?<offset>Z|UTC|[+-]\\d\\d(?::?\\d\\d)?)?");
    private static final Pattern RANGE_END = Pattern.compile("-\\d\\d(:\\d\\d)?");

    /** Those that some place has. */
    private static final Pattern WESTERN_OFFSET = Pattern.compile("-(0\\d|1[012])(:?00)?|-0[239]:?30");

    private static final String EXAMPLE = "Write it like 2027-03-28T14:15+02:00.";

    private Moments() {}

    /** {@code zone} is for a time that has no offset. */
    public static Instant read(Table row, String column, Optional<ZoneId> zone) {
        return read(row.text(column), zone, problem -> row.error(column, problem));
    }

    /** The same for an option. */
    public static Instant of(String option, String text, Optional<ZoneId> zone) {
        return read(text, zone, problem -> new InputException(option + ": " + problem));
    }

    /** The same for the end of something, where a date alone may mean either of its midnights. */
    public static Instant endOf(String option, String text, Optional<ZoneId> zone) {
        if (isDateAlone(text)) {
            throw new InputException(option + ": " + TextFiles.quote(text) + " has no time of day. " + EXAMPLE);
        }
        return of(option, text, zone);
    }

    private static Instant read(String text, Optional<ZoneId> zone, Function<String, InputException> error) {
        try {
            return parse(text.toUpperCase(Locale.ROOT), zone);
        } catch (DateTimeException | NumberFormatException _) {
            throw error.apply(TextFiles.quote(text) + " is not a date and time. " + EXAMPLE);
        } catch (InputException ambiguous) {
            throw error.apply(TextFiles.quote(text) + " " + ambiguous.getMessage());
        }
    }

    /** Whether the cell has a date and no time of day. */
    public static boolean isDateAlone(Table row, String column) {
        return isDateAlone(row.text(column));
    }

    private static boolean isDateAlone(String text) {
        Matcher parts = MOMENT.matcher(text.toUpperCase(Locale.ROOT));
        return parts.matches() && parts.group("hour") == null;
    }

    public static ZoneId zone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException unknown) {
            throw new InputException(
                    "zone is " + TextFiles.quote(name) + ": give one such as Europe/Berlin or UTC.", unknown);
        }
    }

    private static Instant parse(String text, Optional<ZoneId> zone) {
        Matcher parts = MOMENT.matcher(text);
        if (!parts.matches()) {
            throw new DateTimeException(text);
        }
        LocalDate date = date(parts.group("date"));
        int hour = orZero(parts.group("hour"));
        int minute = orZero(parts.group("minute"));
        int second = orZero(parts.group("second"));
        // Markets end their day at 24:00.
        LocalDateTime local = hour == 24 && minute == 0 && second == 0
                ? date.plusDays(1).atStartOfDay()
                : date.atTime(LocalTime.of(hour, minute, second));
        String offset = parts.group("offset");
        if (offset != null) {
            if (couldEndARange(parts) && !isOwnOffset(text, local, offset, zone)) {
                throw new InputException(
                        "may be a range of times, or a time with an offset. Give one time in a cell. With an offset west of UTC, write the seconds too, like 2027-03-28T14:15:00-05:00.");
            }
            return local.toInstant(ZoneOffset.of(offset.replace("UTC", "Z")));
        }
        ZoneId where = zone.orElseThrow(
                () -> new InputException("has no offset. Add one, or name the zone, such as Europe/Berlin."));
        List<ZoneOffset> offsets = where.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new InputException((offsets.isEmpty() ? "is skipped" : "comes twice") + " in " + where
                    + " when the clocks change. " + EXAMPLE);
        }
        return local.toInstant(offsets.getFirst());
    }

    /** Quarter-hours are commonly labelled like 08:00-08:15. Programs write the year first, and seconds or else a T and four digits. */
    private static boolean couldEndARange(Matcher parts) {
        String offset = parts.group("offset");
        return offset.startsWith("-")
                && (!WESTERN_OFFSET.matcher(offset).matches()
                        || parts.group("date").contains(".")
                        || (parts.group("second") == null
                                && (RANGE_END.matcher(offset).matches()
                                        || !parts.group().contains("T"))));
    }

    private static boolean isOwnOffset(String text, LocalDateTime local, String offset, Optional<ZoneId> zone) {
        return text.contains("T")
                && zone.stream()
                        .flatMap(where -> where.getRules().getValidOffsets(local).stream())
                        .anyMatch(own -> own.getId().equals(offset));
    }

    private static LocalDate date(String text) {
        List<String> parts = List.of(text.split("[-./]", -1));
        List<Integer> numbers = parts.stream().map(Integer::valueOf).toList();
        if (parts.getFirst().length() == 4) {
            return LocalDate.of(numbers.get(0), numbers.get(1), numbers.get(2));
        }
        if (text.contains(".") && parts.getLast().length() == 4) {
            return LocalDate.of(numbers.get(2), numbers.get(1), numbers.get(0));
        }
        throw new InputException("does not show the order of its day, month and year. " + EXAMPLE);
    }

    private static int orZero(@Nullable String digits) {
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
