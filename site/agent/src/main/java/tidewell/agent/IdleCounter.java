package tidewell.agent;

/** Watches the energy counter while no record counts, since a battery may give power that nobody has asked for. */
final class IdleCounter {
    /** A meter's noise sums to less than its blur for so long. */
    private static final int NOISE_SECONDS = 10;

    private static final int PERIOD_MILLIS = 5_000;

    private double count = Double.NaN;
    private long countedMillis;

    /** It is kept from one rest to the next, so that a small steady power is stated in the end. */
    private double unstatedJoules;

    private boolean moves;

    boolean isDue(long nowMillis) {
        return nowMillis - countedMillis >= PERIOD_MILLIS;
    }

    /**
     * Gives the energy that is newly known to be more than noise, with its sign.
     *
     * @param counter NaN if it could not be read
     */
    double see(double counter, boolean idle, double spanWatts, long nowMillis) {
        double mostJoules = EnergyTally.MARGIN * spanWatts * (double) (nowMillis - countedMillis) / 1_000
                + EnergyTally.COARSEST_JOULES;
        double movedJoules = counter - count;
        count = counter;
        countedMillis = nowMillis;
        if (!idle || !Double.isFinite(movedJoules)) {
            moves = false;
            return 0;
        }
        unstatedJoules += Math.clamp(movedJoules, -mostJoules, mostJoules);
        double noiseJoules = Math.max(EnergyTally.STEP_JOULES, LateCounter.BLUR_SHARE * spanWatts * NOISE_SECONDS);
        if (Math.abs(unstatedJoules) <= noiseJoules) {
            return 0;
        }
        moves = true;
        return takeRest();
    }

    /** As a record begins: what is left of a power that was stated in this rest. */
    double takeRest() {
        double joules = moves ? unstatedJoules : 0;
        unstatedJoules -= joules;
        return joules;
    }
}
