package tidewell.planner.estimate;

/** How often a kind's units have lately stayed at zero when they were expected to get going. Until seen, all may. */
final class Starts {
    /** So many failures are presumed before the first start is seen. */
    private static final double PRESUMED_FAILURES = 2;

    private static final double REMEMBERED_STARTS = 100;

    /** Fewer failures than this share are slow units, which the error of the response covers. */
    private static final double LEAST_SHARE = 0.05;

    private double failures = PRESUMED_FAILURES;
    private double starts = PRESUMED_FAILURES;

    void count(boolean started) {
        double kept = 1 - 1 / REMEMBERED_STARTS;
        failures = kept * failures + (started ? 0 : 1);
        starts = kept * starts + 1;
    }

    /** The next may fail twice as often. */
    double failedShare() {
        return Math.clamp(2 * (failures / starts - LEAST_SHARE), 0, 1);
    }
}
