package tidewell.simulator;

/**
 * A pool's or an area's power at each multiple of 100 ms. A unit adds its share whenever it is next looked at. That spares a pass
 * over every battery for each sample, but a sum is complete only later.
 */
final class PowerSamples {
    /** Over the longest that any unit is behind. */
    private static final int OPEN_SAMPLES = 128;

    interface Reader {
        void sample(long atMicros, double deliveredWatts, double upWatts, double downWatts);

        /** Comes just before the sample of its time. */
        default void baseline(long atMicros, double watts) {}
    }

    private final Reader reader;
    private final double[] deliveredWatts = new double[OPEN_SAMPLES];
    private final double[] upWatts = new double[OPEN_SAMPLES];
    private final double[] downWatts = new double[OPEN_SAMPLES];
    private final double[] baselineWatts = new double[OPEN_SAMPLES];
    private long oldestOpenMicros;
    private long completeAfterMicros;

    PowerSamples(long startMicros, Reader reader) {
        this.reader = reader;
        oldestOpenMicros = firstAfter(startMicros);
    }

    static long firstAfter(long micros) {
        return (Math.floorDiv(micros, Fleet.SAMPLE_MICROS) + 1) * Fleet.SAMPLE_MICROS;
    }

    /** One of its units can be this far behind. */
    void allowFor(long behindMicros) {
        completeAfterMicros = Math.max(completeAfterMicros, behindMicros);
    }

    void closeComplete(long nowMicros) {
        closeThrough(nowMicros - completeAfterMicros);
    }

    void add(long atMicros, Battery battery, boolean steerable) {
        int i = index(atMicros);
        deliveredWatts[i] += battery.deliveredWatts();
        baselineWatts[i] += battery.baselineWatts();
        if (steerable) {
            upWatts[i] += battery.upWatts();
            downWatts[i] += battery.downWatts();
        }
    }

    /** Every unit must have been brought up to this time. */
    void closeThrough(long micros) {
        for (; oldestOpenMicros <= micros; oldestOpenMicros += Fleet.SAMPLE_MICROS) {
            int i = index(oldestOpenMicros);
            reader.baseline(oldestOpenMicros, baselineWatts[i]);
            reader.sample(oldestOpenMicros, deliveredWatts[i], upWatts[i], downWatts[i]);
            baselineWatts[i] = 0;
            deliveredWatts[i] = 0;
            upWatts[i] = 0;
            downWatts[i] = 0;
        }
    }

    private static int index(long atMicros) {
        return Math.floorMod(atMicros / Fleet.SAMPLE_MICROS, OPEN_SAMPLES);
    }
}
