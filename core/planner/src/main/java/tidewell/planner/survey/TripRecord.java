package tidewell.planner.survey;

import tidewell.planner.estimate.Lesson;

/**
 * What the pool's recent silences turned out to be. Nothing tells a trip from a failed link while a unit is silent, but
 * a unit that tripped comes back with a new boot id.
 */
public final class TripRecord {
    /** An incident is so many units, and this share of the pool, that come back within a short time. */
    private static final int FEWEST_UNITS = 4;

    private static final double LEAST_SHARE = 0.01;
    private static final double INCIDENT_SECONDS = 6;

    /** A cause that has not struck for this long has been mended. */
    private static final double RECALLED_SECONDS = 600;

    private double countedFromSeconds = Double.NEGATIVE_INFINITY;
    private int rebooted;
    private int reconnected;
    private double trippedSeconds = Double.NEGATIVE_INFINITY;
    private boolean linksFailedSince;

    /** A unit of a pool of this size is heard again after a silence. */
    public void returned(boolean newBoot, int units, double nowSeconds) {
        if (nowSeconds > countedFromSeconds + INCIDENT_SECONDS) {
            countedFromSeconds = nowSeconds;
            rebooted = reconnected = 0;
        }
        double incidentUnits = Math.max(FEWEST_UNITS, LEAST_SHARE * units);
        if (newBoot && ++rebooted >= incidentUnits) {
            trippedSeconds = nowSeconds;
            linksFailedSince = false;
        } else if (!newBoot && ++reconnected >= incidentUnits) {
            linksFailedSince = true;
        }
    }

    /** The last incident was a trip. The next may still be a failed link, so this shortens holds and ends none early. */
    boolean isRecent(double nowSeconds) {
        return !linksFailedSince && hasAny(nowSeconds);
    }

    /** One of the recent incidents was a trip, if not the last. */
    public boolean hasAny(double nowSeconds) {
        return nowSeconds < trippedSeconds + RECALLED_SECONDS;
    }

    public void recall(Lesson lesson) {
        trippedSeconds = lesson.time(trippedSeconds);
        linksFailedSince = lesson.flag(linksFailedSince);
    }
}
