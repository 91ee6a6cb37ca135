package tidewell.planner.control;

/**
 * What the pool's recent silences turned out to be. Nothing tells a trip from a failed link while a unit is silent, but
 * a unit that tripped comes back with a new boot id.
 */
public final class TripRecord {
    /** What is made of units that fall silent while their clouds stay up. */
    enum Trips {
        /** They are taken to deliver until their holds end. */
        UNLIKELY,
        /** The last such incident was a trip. Holds are short, and steering leans as far as the band allows. */
        POSSIBLE,
        /** So was the one before it. They are replaced at once, which overshoots if only their links have failed. */
        LIKELY
    }

    /** An incident is so many units, and this share of the pool, that come back within a short time. */
    private static final int FEWEST_UNITS = 4;

    private static final double LEAST_SHARE = 0.01;
    private static final double INCIDENT_SECONDS = 6;

    /** A cause that has not struck for this long has been mended. */
    private static final double RECALLED_SECONDS = 600;

    private double countedFromSeconds = Double.NEGATIVE_INFINITY;
    private int rebooted;
    private int reconnected;
    private Trips trips = Trips.UNLIKELY;
    private double trippedSeconds = Double.NEGATIVE_INFINITY;

    /** A unit of a pool of this size is heard again after a silence. */
    public void returned(boolean newBoot, int units, double nowSeconds) {
        if (nowSeconds > countedFromSeconds + INCIDENT_SECONDS) {
            countedFromSeconds = nowSeconds;
            rebooted = reconnected = 0;
        }
        double incidentUnits = Math.max(FEWEST_UNITS, LEAST_SHARE * units);
        if (newBoot && ++rebooted >= incidentUnits) {
            if (nowSeconds > trippedSeconds + INCIDENT_SECONDS) {
                trips = trips(nowSeconds) == Trips.UNLIKELY ? Trips.POSSIBLE : Trips.LIKELY;
            }
            trippedSeconds = nowSeconds;
        } else if (!newBoot && ++reconnected >= incidentUnits) {
            trips = Trips.UNLIKELY;
        }
    }

    Trips trips(double nowSeconds) {
        return nowSeconds < trippedSeconds + RECALLED_SECONDS ? trips : Trips.UNLIKELY;
    }
}
