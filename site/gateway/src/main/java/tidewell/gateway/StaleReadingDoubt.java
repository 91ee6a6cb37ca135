package tidewell.gateway;

import tidewell.gateway.api.MakerFile;

/**
 * How far the energy of a slow API's battery can be from the sum of its readings. A reading stands for minutes, and so for
 * many records, each of which must state its own part.
 */
final class StaleReadingDoubt {
    private final MakerFile maker;

    /** The offset in force, and the range of those since a reading last showed only that one. Zero is always within it. */
    private int offsetWatts;

    private int lowWatts;
    private int highWatts;
    private long changedMillis = Long.MIN_VALUE / 2;
    private boolean settled = true;
    private double lateJoules;

    StaleReadingDoubt(MakerFile maker) {
        this.maker = maker;
    }

    void steered(int watts, long nowMillis) {
        if (watts == offsetWatts) {
            return;
        }
        offsetWatts = watts;
        lowWatts = Math.min(lowWatts, watts);
        highWatts = Math.max(highWatts, watts);
        changedMillis = nowMillis;
        settled = false;
    }

    /** A reading has replaced one that had stood for so long. Either may have been old when it came. */
    void read(double formerWatts, double watts, long stoodMillis, long requestMillis) {
        int ageMillis = maker.readingAgeMillis();
        if (settled && offsetWatts != 0) {
            lateJoules += Math.abs(watts - formerWatts) * (double) (stoodMillis + ageMillis) / 1_000;
        }
        if (requestMillis > changedMillis + maker.commandDelayMillis() + maker.settleMillis()) {
            settled = true;
            lowWatts = Math.min(0, offsetWatts);
            highWatts = Math.max(0, offsetWatts);
        }
    }

    /** How far the present power can be from this reading. */
    double watts(double readWatts) {
        return settled ? 0 : Math.max(highWatts - readWatts, readWatts - lowWatts);
    }

    /** What has come into doubt of earlier records since the last call. */
    double takeLateJoules() {
        double joules = lateJoules;
        lateJoules = 0;
        return joules;
    }
}
