package tidewell.catalog;

import java.time.Duration;

/** What a change does with the awards, trades and limits that have ended. */
enum Past {
    KEPT,
    FORGOTTEN;

    /** The second before which all may be dropped. */
    long horizon(long nowSecond, Duration margin) {
        return this == KEPT ? Long.MIN_VALUE : nowSecond - margin.toSeconds();
    }
}
