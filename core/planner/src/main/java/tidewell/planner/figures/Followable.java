package tidewell.planner.figures;

/**
 * The highest target that some units reach from rest by the deadline, while their setpoints pass it by no
 * more than steering allows. A slow unit gets there only by being asked for more, so the quickest are taken first, and
 * the others as far as those leave room.
 */
final class Followable {
    /** Units are summed in classes of so much overdrive. */
    private static final double CLASS_SHARE = 0.02;

    private static final int CLASSES = 100;

    private final double[] watts = new double[CLASSES];
    private final double[] beyondWatts = new double[CLASSES];

    /** A unit reaches this power, if so many times as much may be on its way. */
    void add(double reachedWatts, double times) {
        if (reachedWatts > 0) {
            int place = (int) Math.clamp((times - 1) / CLASS_SHARE, 0, CLASSES - 1);
            watts[place] += reachedWatts;
            beyondWatts[place] += (times - 1) * reachedWatts;
        }
    }

    /** @param allowedShare of a target, by which what is on its way may pass what has come */
    double watts(double allowedShare) {
        double sumWatts = 0;
        double spareWatts = 0;
        for (int place = 0; place < CLASSES; place++) {
            double neededWatts = beyondWatts[place] - allowedShare * watts[place];
            if (neededWatts > spareWatts) {
                return sumWatts + watts[place] * spareWatts / neededWatts;
            }
            sumWatts += watts[place];
            spareWatts -= neededWatts;
        }
        return sumWatts;
    }
}
