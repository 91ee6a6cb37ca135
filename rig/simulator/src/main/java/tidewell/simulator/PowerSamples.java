package tidewell.simulator;

/**
 * A pool's power at each multiple of 100 ms. A unit adds its share whenever it is next looked at, which is
 * at least twice a second. That spares a pass over every battery for each sample, but a sum is complete only
 * later.
 */
final class PowerSamples {
    static final long COMPLETE_AFTER_MICROS = Site.UPKEEP_MICROS;

    private static final int OPEN_SAMPLES = (int) (COMPLETE_AFTER_MICROS / Fleet.SAMPLE_MICROS) + 3;

    private final String pool;
    private final double[] deliveredWatts = new double[OPEN_SAMPLES];
    private final double[] upWatts = new double[OPEN_SAMPLES];
    private final double[] downWatts = new double[OPEN_SAMPLES];
    private long oldestOpenMicros;

    PowerSamples(String pool, long startMicros) {
        this.pool = pool;
        oldestOpenMicros = firstAfter(startMicros);
    }

    static long firstAfter(long micros) {
        return (Math.floorDiv(micros, Fleet.SAMPLE_MICROS) + 1) * Fleet.SAMPLE_MICROS;
    }

    void add(long atMicros, Battery battery, boolean steerable) {
        int i = index(atMicros);
        deliveredWatts[i] += battery.deliveredWatts();
        if (steerable) {
            upWatts[i] += battery.upWatts();
            downWatts[i] += battery.downWatts();
        }
    }

    /** Every unit must have been brought up to this time. */
    void closeThrough(long micros, History history) {
        for (; oldestOpenMicros <= micros; oldestOpenMicros += Fleet.SAMPLE_MICROS) {
            int i = index(oldestOpenMicros);
            history.power(oldestOpenMicros, pool, deliveredWatts[i], upWatts[i], downWatts[i]);
            deliveredWatts[i] = 0;
            upWatts[i] = 0;
            downWatts[i] = 0;
        }
    }

    private static int index(long atMicros) {
        return Math.floorMod(atMicros / Fleet.SAMPLE_MICROS, OPEN_SAMPLES);
    }
}
