package tidewell.desk.offer;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tidewell.protocol.Award;

/** A time for which a market takes one bid each way. */
public record Block(ZonedDateTime from, Length length) {
    public enum Length {
        /** By the local clock, so the first of a day has three or five hours when the clocks change. */
        FOUR_HOURS,
        QUARTER_HOUR
    }

    static final int HOURS = 4;

    public static List<Block> of(LocalDate day, ZoneId zone, Length length) {
        return Stream.iterate(
                        new Block(day.atStartOfDay(zone), length),
                        block -> block.day().equals(day),
                        block -> new Block(block.until(), length))
                .toList();
    }

    public ZonedDateTime until() {
        return length == Length.QUARTER_HOUR
                ? from.plus(Duration.ofSeconds(Award.QUARTER_SECONDS))
                : day().atStartOfDay()
                        .plusHours((from.getHour() / HOURS + 1L) * HOURS)
                        .atZone(from.getZone());
    }

    /** The block of this length in which it begins. */
    public Block within(Length other) {
        return other == length
                ? this
                : of(day(), from.getZone(), other).stream()
                        .filter(block -> block.until().isAfter(from))
                        .findFirst()
                        .orElseThrow();
    }

    LocalDate day() {
        return from.toLocalDate();
    }

    /** The same time of another day. */
    Block on(LocalDate day) {
        return new Block(day.atTime(from.toLocalTime()).atZone(from.getZone()), length);
    }

    boolean isOnAWeekend() {
        return from.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) >= 0;
    }

    /** The first second of each of its quarter-hours. */
    LongStream quarters() {
        long untilSecond = until().toEpochSecond();
        return LongStream.iterate(
                from.toEpochSecond(), second -> second < untilSecond, second -> second + Award.QUARTER_SECONDS);
    }
}
