package tidewell.common;

/**
 * The columns that say how seldom a unit can be read and written.
 *
 * @param readingEveryMillis the longest time between two fresh readings, or 0 if they are seconds apart
 * @param writesPerDay how often its setpoint may be written, or 0 if there is no such limit
 */
public record SlowLimits(int readingEveryMillis, int writesPerDay) {
    public static final String READING_EVERY = "reading_every_ms";
    public static final String WRITES_PER_DAY = "writes_per_day";
    public static final int MAX_READING_EVERY_MILLIS = 900_000;
    public static final int MAX_WRITES_PER_DAY = 86_400;

    /** A sixth of a day's writes can be saved up, and that must be enough for a load and its release. */
    public static final int LEAST_WRITES_PER_DAY = 12;

    public static final SlowLimits NONE = new SlowLimits(0, 0);

    public static SlowLimits in(Table row) {
        return new SlowLimits(readingEveryMillis(row), writesPerDay(row));
    }

    /** It is 0 where none is given, like the next. */
    public static int readingEveryMillis(Table row) {
        return FleetRow.millis(row, READING_EVERY, MAX_READING_EVERY_MILLIS);
    }

    public static int writesPerDay(Table row) {
        double writes = row.number(WRITES_PER_DAY, 0, MAX_WRITES_PER_DAY, 0);
        if (writes > 0 && writes < LEAST_WRITES_PER_DAY) {
            throw row.error(
                    WRITES_PER_DAY,
                    "a unit with under " + LEAST_WRITES_PER_DAY
                            + " writes a day cannot be steered. Write 0 for no limit.");
        }
        return (int) writes;
    }

    /** Writes the cells of both columns, and leaves the row open. */
    public TableWriter writeTo(TableWriter table) {
        return table.whole(readingEveryMillis).whole(writesPerDay);
    }
}
