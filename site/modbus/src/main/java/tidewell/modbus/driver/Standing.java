package tidewell.modbus.driver;

/** Since when a register has shown its value. */
public final class Standing {
    /** A sound register has shown noise by then, or answered a nudge. */
    public static final long STILL_MILLIS = 3_000;

    private double watts = Double.NaN;
    private long sinceMillis;

    public void see(double nowWatts, long nowMillis) {
        sinceMillis = nowWatts == watts ? sinceMillis : nowMillis;
        watts = nowWatts;
    }

    public boolean hasMovedAfter(long millis) {
        return sinceMillis > millis;
    }

    public boolean isStill(long nowMillis) {
        return nowMillis - sinceMillis > STILL_MILLIS;
    }
}
