package tidewell.settlement.statement;

import java.util.List;
import tidewell.settlement.query.Selection;

/** The layout of an export's tables. Older ones are still written, so that their exports can be verified. */
public enum Edition {
    /** Its Parquet lacks the logical type of text. */
    FIRST,
    SECOND,
    /** Adds the columns {@code impossible}, {@code shard}, {@code seq} and {@code repeat}. */
    THIRD,
    /** Adds the columns {@code scheduled_kw} and {@code carried_on}. */
    FOURTH,
    /** Has every notice that was raised in its period, and the column {@code awaiting_meters}. Heeds leaps. */
    FIFTH,
    /** Adds the column {@code if_heard_kw}. */
    SIXTH,
    /** Adds the columns {@code doubt_j}, {@code unknown_kw} and {@code order}. */
    SEVENTH,
    /** Its series has the schedule as a statement does, also where the pool made no revision, and hides no doubt of time. It lists an unmatched record once. */
    EIGHTH,
    /** Adds the column {@code time_in_doubt}, and the series' columns after {@code quality}. */
    NINTH;

    public static final Edition CURRENT = NINTH;

    /** Whether it has what that one added. */
    public boolean includes(Edition other) {
        return compareTo(other) >= 0;
    }

    /** The selection, with its commands judged as this edition does. */
    public Selection of(Selection selection) {
        return includes(FIFTH) ? selection : selection.ignoringLeaps();
    }

    /** As {@code export.json} gives it. */
    public int number() {
        return List.of(values()).indexOf(this) + 1;
    }

    public static Edition numbered(int number) {
        return List.of(values()).get(number - 1);
    }
}
