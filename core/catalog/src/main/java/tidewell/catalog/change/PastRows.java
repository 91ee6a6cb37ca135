package tidewell.catalog.change;

import java.time.Duration;

/** What a change does with the awards, trades and limits that have ended. */
public enum PastRows {
    KEPT,
    FORGOTTEN;

    /** The second before which all may be dropped. */
    public long horizon(long nowSecond, Duration margin) {
        return this == KEPT ? Long.MIN_VALUE : nowSecond - margin.toSeconds();
    }
}
