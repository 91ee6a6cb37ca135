package tidewell.modbus;

/**
 * Learns whether a register shows noise under load, and how long it has kept one value there. A freeze of such a one
 * stops being claimed before it is certain. One without noise may stand for as long as the probe takes.
 */
final class Stillness {
    private static final int TELLING_WIGGLES = 10;

    private final long quietMillis;
    private long longestMillis;
    private long stoodMillis;
    private double lastChangeWatts;
    private int wiggles;

    /** A value that counts as delivery is nudged after {@code quietMillis}. */
    Stillness(long quietMillis) {
        this.quietMillis = quietMillis;
        longestMillis = quietMillis;
    }

    void stood(long millis) {
        stoodMillis += millis;
    }

    /** Noise is quick, turns back, and is smaller than any nudge. */
    void changedUnderLoad(double byWatts, double nudgeWatts) {
        if (stoodMillis >= quietMillis) {
            wiggles = 0;
        } else if (byWatts * lastChangeWatts < 0
                && Math.max(Math.abs(byWatts), Math.abs(lastChangeWatts)) < nudgeWatts) {
            wiggles = Math.min(wiggles + 1, TELLING_WIGGLES);
        }
        longestMillis = Math.max(longestMillis, stoodMillis);
        lastChangeWatts = byWatts;
        changed();
    }

    void changed() {
        stoodMillis = 0;
    }

    boolean isUnheardOf() {
        return wiggles == TELLING_WIGGLES && stoodMillis > longestMillis + Delivery.FRESH_MILLIS;
    }
}
