package tidewell.modbus;

import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.Standing;

/**
 * Tells a quiet power register from a frozen one, which no second register can be relied on to do. While a value that
 * counts as delivery stands still, the battery is asked for a little less, until the value moves. So it is if the value
 * has not moved since a rest, for the baseline is then in doubt. A hybrid's value is made of an AC and a DC register,
 * and has moved only once each of them has.
 */
final class MeterProbe {
    private static final long QUIET_MILLIS = 2_000;

    /** Both are of the rating. The second is for coarse registers, and for a battery that cannot reach its setpoint. */
    private static final double SMALL_SHARE = 0.005;

    private static final double LARGE_SHARE = 0.04;

    /** How long a step of power may take to show. */
    private final long patienceMillis;

    private final boolean mayNudge;
    private final Stillness stillness = new Stillness(QUIET_MILLIS);
    private final Unanswered unanswered = new Unanswered();
    private final Standing ac = new Standing();
    private final Standing dc = new Standing();

    private long movedMillis = Long.MIN_VALUE;
    private double askedWatts;
    private double shownWatts = Double.NaN;
    private double deliveredWatts;
    private double ratedWatts;
    private boolean hasSetpointInIt;
    private boolean hasMovedSinceRest;
    private long stillMillis;
    private long seenMillis;
    private boolean steered;

    /** Without nudges a release is the only probe, which a still value gets as soon as it is taken for frozen. */
    MeterProbe(long settleMillis, boolean mayNudge) {
        this.mayNudge = mayNudge;
        patienceMillis = Math.max(settleMillis, QUIET_MILLIS);
    }

    /** @param claimedWatts what of the reading counts as delivery */
    void see(BatteryReading reading, double totalWatts, double claimedWatts, boolean following, long nowMillis) {
        ac.see(reading.acWatts(), nowMillis);
        dc.see(reading.dcWatts(), nowMillis);
        boolean moved = totalWatts != shownWatts && ac.hasMovedAfter(movedMillis) && dc.hasMovedAfter(movedMillis);
        hasSetpointInIt =
                (following && Math.abs(claimedWatts) > LARGE_SHARE * ratedWatts) || (hasSetpointInIt && !moved);
        steered = following;
        hasMovedSinceRest = following && (hasMovedSinceRest || moved);
        long millis = Math.min(nowMillis - seenMillis, Delivery.FRESH_MILLIS);
        if (moved) {
            changed(totalWatts - shownWatts);
            unanswered.moved();
            shownWatts = totalWatts;
            // The value is a median, so this look's registers show in it only at the next.
            movedMillis = seenMillis;
        } else {
            stood(millis, claimedWatts);
        }
        if (following && !hasMovedSinceRest) {
            unanswered.stood(askedWatts - shownWatts, millis, nowMillis);
        } else {
            unanswered.rested(nowMillis);
        }
        deliveredWatts = claimedWatts;
        seenMillis = nowMillis;
    }

    private void changed(double byWatts) {
        if (steered && deliveredWatts != 0 && !isFrozen() && !isAtStandstill()) {
            stillness.changedUnderLoad(byWatts, SMALL_SHARE * ratedWatts);
        } else {
            stillness.changed();
        }
        // The end of a nudge takes as long to show as its start did.
        stillMillis = isFrozen() ? 0 : -Math.clamp(stillMillis - QUIET_MILLIS, 0, patienceMillis);
    }

    private void stood(long millis, double claimedWatts) {
        stillness.stood(millis);
        if (claimedWatts != 0 || (mayNudge && steered && !hasMovedSinceRest)) {
            stillMillis += millis;
        } else if (!steered && stage() > 0) {
            // A nudge that a rest cut short shows nothing of a slow battery.
            stillMillis = QUIET_MILLIS + stage() * patienceMillis;
        }
    }

    /** Negative before the small nudge, 0 during it, and from 1 on during the large ones. */
    private long stage() {
        return Math.floorDiv(stillMillis - QUIET_MILLIS, patienceMillis);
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
        return (stage() >= 2 && !isAtStandstill()) || unanswered.isFrozen();
    }

    /** One of the registers has stood for longer than a sound one does under load. */
    boolean isStill() {
        return ac.isStill(seenMillis) || dc.isStill(seenMillis);
    }

    boolean hasMovedSinceRest() {
        return hasMovedSinceRest;
    }

    /** Such a load has not moved the value, and is not to be tried again for now. It includes the baseline. */
    boolean isInVain(double totalWatts) {
        return unanswered.isInVain(totalWatts - shownWatts);
    }

    /** It is frozen, or has noise and has never stood still for so long. */
    boolean isInDoubt() {
        return isFrozen() || (stillness.isUnheardOf() && !isAtStandstill());
    }

    /** A battery that is full or empty rightly answers no nudge in that direction. */
    private boolean isAtStandstill() {
        return Math.abs(shownWatts) <= LARGE_SHARE * ratedWatts;
    }

    /** What to ask of the battery in place of this. Both include the baseline. */
    double nudged(double askedWatts, double ratedWatts) {
        this.ratedWatts = ratedWatts;
        this.askedWatts = askedWatts;
        double way = Math.signum(deliveredWatts);
        if (!mayNudge) {
            return askedWatts;
        } else if (way == 0) {
            return stage() > 0 && !hasMovedSinceRest ? lessThanShown(untriedWay(askedWatts), askedWatts) : askedWatts;
        } else if (stage() < 0) {
            return askedWatts;
        }
        return stage() == 0 || isAtStandstill()
                ? askedWatts - way * SMALL_SHARE * ratedWatts
                : lessThanShown(way, askedWatts);
    }

    /** Any battery can do less. One that stands still may be waking, so only a load that is too small to show changes. */
    private double untriedWay(double askedWatts) {
        return Math.signum(isAtStandstill() ? shownWatts - askedWatts : shownWatts);
    }

    private double lessThanShown(double way, double askedWatts) {
        return way * Math.min(way * askedWatts, way * shownWatts - LARGE_SHARE * ratedWatts);
    }
}
