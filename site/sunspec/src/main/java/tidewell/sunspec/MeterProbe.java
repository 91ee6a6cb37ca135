package tidewell.sunspec;

/**
 * Tells a quiet power register from a frozen one, which no second register can be relied on to do. While a value that
 * counts as delivery stands still, the battery is asked for a little less, until the value moves.
 */
final class MeterProbe {
    private static final long QUIET_MILLIS = 2_000;

    /** Both are of the rating. The second is for coarse registers, and for a battery that cannot reach its setpoint. */
    private static final double SMALL_SHARE = 0.005;

    private static final double LARGE_SHARE = 0.04;

    /** How long a step of power may take to show. */
    private final long patienceMillis;

    private double shownWatts = Double.NaN;
    private double deliveredWatts;
    private double ratedWatts;
    private boolean hasSetpointInIt;
    private long stillMillis;
    private long seenMillis;

    MeterProbe(long settleMillis) {
        patienceMillis = Math.max(settleMillis, QUIET_MILLIS);
    }

    /** @param claimedWatts what of the reading counts as delivery */
    void see(double totalWatts, double claimedWatts, boolean following, long nowMillis) {
        hasSetpointInIt = (following && Math.abs(claimedWatts) > LARGE_SHARE * ratedWatts)
                || (hasSetpointInIt && totalWatts == shownWatts);
        if (totalWatts != shownWatts) {
            // The end of a nudge takes as long to show as its start did.
            stillMillis = isFrozen() ? 0 : -Math.clamp(stillMillis - QUIET_MILLIS, 0, patienceMillis);
        } else if (claimedWatts != 0) {
            stillMillis += Math.min(nowMillis - seenMillis, Delivery.FRESH_MILLIS);
        }
        shownWatts = totalWatts;
        deliveredWatts = claimedWatts;
        seenMillis = nowMillis;
    }

    /** The inverter has dropped its setpoint by itself, perhaps because its house wants as much. */
    void abandoned() {
        hasSetpointInIt = false;
    }

    /** A release has had time to show. A value that still has the setpoint in it has not answered that. */
    void settled() {
        if (hasSetpointInIt) {
            stillMillis = Math.max(stillMillis, QUIET_MILLIS + 2 * patienceMillis);
        }
    }

    /** It stays so until the value changes. */
    boolean isFrozen() {
        return stillMillis >= QUIET_MILLIS + 2 * patienceMillis && !isAtStandstill();
    }

    /** A battery that is full or empty rightly answers no nudge in that direction. */
    private boolean isAtStandstill() {
        return Math.abs(shownWatts) <= LARGE_SHARE * ratedWatts;
    }

    /** What to ask of the battery in place of this. Both include the baseline. */
    double nudged(double askedWatts, double ratedWatts) {
        this.ratedWatts = ratedWatts;
        double way = Math.signum(deliveredWatts);
        if (stillMillis < QUIET_MILLIS || way == 0) {
            return askedWatts;
        }
        return stillMillis < QUIET_MILLIS + patienceMillis || isAtStandstill()
                ? askedWatts - way * SMALL_SHARE * ratedWatts
                : way * Math.min(way * askedWatts, way * shownWatts - LARGE_SHARE * ratedWatts);
    }
}
