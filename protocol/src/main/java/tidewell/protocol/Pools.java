package tidewell.protocol;

import tidewell.protocol.log.PoolSettings;

/** The default settings of a pool, and what follows from its settings. */
public final class Pools {
    /** After a ramp has reached zero, units may go on cancelling each other's load for this long. */
    private static final int SETTLING_MILLIS = 30_000;

    public static final int WIDEST_FENCE_MILLIS = 3_000;

    private Pools() {}

    /** How far the fence window widens by itself. */
    public static int wideFenceMillis(PoolSettings pool) {
        return Math.min(WIDEST_FENCE_MILLIS, pool.getDeadlineMs() * 3 / 4);
    }

    /** The age of a silent operator's last target by which every setpoint is zero. */
    public static long releasedAfterMillis(PoolSettings pool) {
        return woundDownAfterMillis(pool) + SETTLING_MILLIS;
    }

    /** The age at which a target that none followed has been ramped to zero. */
    public static long woundDownAfterMillis(PoolSettings pool) {
        return (long) pool.getKeepTargetMs() + pool.getRampDownMs();
    }

    public static PoolSettings defaults(String name, long soldWatts) {
        return PoolSettings.newBuilder()
                .setName(name)
                .setSoldW(soldWatts)
                .setPeriodMs(2_000)
                .setDeadlineMs(4_000)
                .setBandPct(3)
                .setBandFloorPct(10)
                .setKeepTargetMs(10_000)
                .setRampDownMs(4_000)
                .setFenceMs(1_500)
                .build();
    }

    /** How far from this target the pool's power may be. */
    public static double bandWatts(PoolSettings pool, long targetWatts) {
        double floorWatts = pool.getSoldW() * pool.getBandFloorPct() / 100;
        return Math.max(Math.abs((double) targetWatts), floorWatts) * pool.getBandPct() / 100;
    }
}
