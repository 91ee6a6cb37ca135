package tidewell.simulator;

import java.util.random.RandomGenerator;

/** A unit's monotonic clock during one boot. {@code rate} is its milliseconds for each true microsecond. */
record UnitClock(long bootMicros, long originMillis, double rate) {
    private static final double MAX_DRIFT = 600e-6;
    private static final long MAX_ORIGIN_MILLIS = 1L << 32;

    static UnitClock boot(long nowMicros, RandomGenerator random) {
        double drift = random.nextDouble(-MAX_DRIFT, MAX_DRIFT);
        return new UnitClock(nowMicros, random.nextLong(MAX_ORIGIN_MILLIS), (1 + drift) / Timeline.MILLISECOND);
    }

    long millisAt(long trueMicros) {
        return originMillis + (long) ((trueMicros - bootMicros) * rate);
    }

    /** The true time, within two microseconds, from which the clock reads at least this. */
    long microsAt(long clockMillis) {
        return bootMicros + (long) ((clockMillis - originMillis) / rate) + 2;
    }
}
