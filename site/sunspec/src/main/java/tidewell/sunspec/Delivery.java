package tidewell.sunspec;

import java.util.OptionalDouble;

/**
 * Splits an inverter's metered power into baseline and delivery. A SunSpec setpoint replaces the inverter's own control,
 * so what that would do cannot be seen meanwhile. The baseline is then what it did last.
 */
final class Delivery {
    /** A reading that is older is unknown, and so is the energy since. */
    static final long FRESH_MILLIS = 1_000;

    private final long settleMillis;
    private OptionalDouble baselineWatts = OptionalDouble.empty();
    private double watts;
    private long readMillis = Long.MIN_VALUE / 2;
    private double joules;

    /** From when on the meter shows the inverter's own control. */
    private long ownFromMillis = Long.MIN_VALUE;

    /** {@code settleMillis} is how long a released setpoint still shows on the meter. */
    Delivery(long settleMillis) {
        this.settleMillis = settleMillis;
    }

    void steered() {
        ownFromMillis = Long.MAX_VALUE;
    }

    void released(long nowMillis) {
        ownFromMillis = Math.min(ownFromMillis, nowMillis + settleMillis);
    }

    void metered(double totalWatts, long nowMillis) {
        joules = joules(nowMillis);
        if (nowMillis >= ownFromMillis) {
            baselineWatts = OptionalDouble.of(totalWatts);
        }
        watts = totalWatts - baselineWatts.orElse(totalWatts);
        readMillis = nowMillis;
    }

    OptionalDouble baselineWatts(long nowMillis) {
        return nowMillis - readMillis <= FRESH_MILLIS ? baselineWatts : OptionalDouble.empty();
    }

    OptionalDouble watts(long nowMillis) {
        return baselineWatts(nowMillis).isPresent() ? OptionalDouble.of(watts) : OptionalDouble.empty();
    }

    /** The device's own counters are in watt-hours at best, and one of those is 1,800 W over a 2 s record. */
    double joules(long nowMillis) {
        return joules + watts * Math.min(nowMillis - readMillis, FRESH_MILLIS) / 1_000;
    }
}
