package tidewell.modbus;

/**
 * Learns how long a setpoint takes to show on the meter, by the loads that begin from a rest. For so long after a
 * release, readings are still of the time before it.
 */
final class Lateness {
    /** The house could hide a smaller load, or pass for it. */
    private static final double TELLING_WATTS = 300;

    /** A register is refreshed at its own beat. */
    private static final long MARGIN_MILLIS = 500;

    private final long settleMillis;
    private long longestMillis = -1;
    private double awaitedWatts;
    private long askedMillis;

    Lateness(long settleMillis) {
        this.settleMillis = settleMillis;
    }

    /** No earlier setpoint can still show. This one is without the baseline. */
    void loaded(double watts, long nowMillis) {
        awaitedWatts = Math.abs(watts) < TELLING_WATTS ? 0 : watts;
        askedMillis = nowMillis;
    }

    void shown(double watts, long nowMillis) {
        if (nowMillis - askedMillis > settleMillis) {
            awaitedWatts = 0;
        } else if (awaitedWatts != 0 && watts / awaitedWatts >= 0.5) {
            longestMillis = Math.max(longestMillis, nowMillis - askedMillis);
            awaitedWatts = 0;
        }
    }

    long millis() {
        return longestMillis < 0 ? settleMillis : Math.min(settleMillis, longestMillis + MARGIN_MILLIS);
    }
}
