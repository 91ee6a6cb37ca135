package tidewell.sunspec;

/** Since when a register has shown its value. */
final class Standing {
    /** A sound register has shown noise by then, or answered a nudge. */
    static final long STILL_MILLIS = 3_000;

    private double watts = Double.NaN;
    private long sinceMillis;

    void see(double nowWatts, long nowMillis) {
        sinceMillis = nowWatts == watts ? sinceMillis : nowMillis;
        watts = nowWatts;
    }

    boolean hasMovedAfter(long millis) {
        return sinceMillis > millis;
    }

    boolean isStill(long nowMillis) {
        return nowMillis - sinceMillis > STILL_MILLIS;
    }
}
