package tidewell.settlement.statement;

import static tidewell.settlement.statement.PowerCurve.TICK_MILLIS;

import java.util.Arrays;

/** Power that is put together from its changes. Whole numbers cancel exactly, however long the day. */
final class Steps {
    /** Only pages with a change take memory, so each lane of a reading can have steps of its own. */
    private static final int PAGE_TICKS = 2_048;

    private static final long[] EMPTY = {};

    private final long fromMillis;
    private final int lastMillis;
    /** By page and tick, in hundredths of a milliwatt, so that a change within a tick is shared exactly with the next. */
    private final long[][] pages;

    private long level;

    Steps(long fromMillis, int ticks) {
        this.fromMillis = fromMillis;
        lastMillis = ticks * TICK_MILLIS;
        pages = new long[ticks / PAGE_TICKS + 1][];
        Arrays.fill(pages, EMPTY);
    }

    void change(long atMillis, long milliwatts) {
        if (milliwatts != 0) {
            int millis = Math.clamp(atMillis - fromMillis, 0, lastMillis);
            int lateMillis = millis % TICK_MILLIS;
            int tick = millis / TICK_MILLIS;
            long[] page = pages[tick / PAGE_TICKS];
            if (page.length == 0) {
                page = new long[PAGE_TICKS + 1];
                pages[tick / PAGE_TICKS] = page;
            }
            page[tick % PAGE_TICKS] += milliwatts * (TICK_MILLIS - lateMillis);
            page[tick % PAGE_TICKS + 1] += milliwatts * lateMillis;
        }
    }

    void add(long startMillis, long endMillis, long milliwatts) {
        change(startMillis, milliwatts);
        change(endMillis, -milliwatts);
    }

    /** Leaves the other empty. */
    void takeIn(Steps other) {
        for (int page = 0; page < pages.length; page++) {
            long[] changes = other.pages[page];
            other.pages[page] = EMPTY;
            if (pages[page].length == 0) {
                pages[page] = changes;
            } else {
                for (int tick = 0; tick < changes.length; tick++) {
                    pages[page][tick] += changes[tick];
                }
            }
        }
    }

    /** To be asked for each tick in turn. */
    double nextWatts(int tick) {
        long[] page = pages[tick / PAGE_TICKS];
        level += page.length == 0 ? 0 : page[tick % PAGE_TICKS];
        double watts = (double) level / TICK_MILLIS / 1_000;
        // A page ends with what it has for the next one's first tick.
        level += page.length > 0 && tick % PAGE_TICKS == PAGE_TICKS - 1 ? page[PAGE_TICKS] : 0;
        return watts;
    }
}
