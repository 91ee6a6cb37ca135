package tidewell.modbus;

import java.util.DoubleSummaryStatistics;

/**
 * A hybrid whose AC power is at a ceiling turns its sun down, and its battery then only trades places with the sun. Under
 * load that looks like a cloud, and a sun that is kept from rising looks like a steady one. Only a rest tells them apart.
 */
final class Curtailment {
    /** Less is the registers' noise. */
    static final double NOISE_WATTS = 20;

    /** A limit on feeding in moves with the house, and no register shows it. */
    private static final long CEILING_MILLIS = 300_000;

    private double slackWatts;
    private double capWatts = Double.POSITIVE_INFINITY;
    private double foundCeilingWatts = Double.POSITIVE_INFINITY;
    private long foundMillis;

    /** By the load before. A cloud can pass for a ceiling once, but hardly for the same one in the next load too. */
    private double suspectedWatts = Double.NaN;

    private DoubleSummaryStatistics loadedAc = new DoubleSummaryStatistics();

    private double restAcWatts;
    private double restBatteryWatts;
    private double tradedWatts;
    private double hiddenWatts;
    private boolean acIsHeld;

    // The last reading under a load, which the next rest is compared with.
    private double lastLoadWatts;
    private double lastAcWatts;
    private double lastSunWatts;
    private boolean lastWasTraded;

    // Since the sun last rose under a discharge, which it cannot do at a ceiling.
    private double risenSunWatts;
    private double unrisenJoules;
    private long unrisenMillis;

    private double beliedJoules;
    private long seenMillis;

    /** @param capWatts the most AC power by its registers */
    void limited(double capWatts, double slackWatts) {
        this.capWatts = capWatts;
        this.slackWatts = slackWatts;
    }

    /** A setpoint is for the AC terminals, so a rising sun displaces the battery, and that shows. */
    void acIsHeld(boolean held) {
        acIsHeld = held;
    }

    void rested(double acWatts, double batteryWatts, long nowMillis) {
        restAcWatts = acWatts;
        restBatteryWatts = batteryWatts;
        double returnedWatts = Math.signum(lastLoadWatts) * (restSunWatts() - lastSunWatts);
        if (returnedWatts > slackWatts) {
            beliedJoules += Math.min(unrisenJoules, returnedWatts * unrisenMillis / 1_000);
        }
        if (lastLoadWatts != 0) {
            boolean suspect = returnedWatts > slackWatts && wasStopped();
            double ceilingWatts = suspect ? Math.max(lastAcWatts, acWatts) : Double.NaN;
            if (Math.abs(ceilingWatts - suspectedWatts) < slackWatts) {
                foundCeilingWatts = ceilingWatts;
                foundMillis = nowMillis;
            }
            suspectedWatts = ceilingWatts;
        }
        loadedAc = new DoubleSummaryStatistics();
        if (nowMillis - foundMillis > CEILING_MILLIS || acWatts > foundCeilingWatts + slackWatts) {
            foundCeilingWatts = Double.POSITIVE_INFINITY;
        }
        lastLoadWatts = 0;
        rose(restSunWatts());
    }

    /**
     * @param loadWatts the battery's power less its baseline, or 0 if that is not what counts as delivery
     * @param sunChangeWatts since the last rest
     * @param lossesWatts how much of that change may be losses
     */
    void see(
            double acWatts,
            double batteryWatts,
            double loadWatts,
            double sunChangeWatts,
            double lossesWatts,
            long nowMillis) {
        double againstWatts = Math.min(-Math.signum(loadWatts) * sunChangeWatts, Math.abs(loadWatts));
        tradedWatts = againstWatts > lossesWatts + NOISE_WATTS ? againstWatts : 0;
        double sunWatts = acWatts - batteryWatts;
        boolean mayHide = !acIsHeld && loadWatts > NOISE_WATTS;
        boolean mayBeAtACeiling = sunChangeWatts > Math.max(slackWatts, lossesWatts)
                || (restSunWatts() > slackWatts && sunWatts < slackWatts / 2 + lossesWatts && tradedWatts > 0)
                || (sunWatts > slackWatts && acWatts > ceilingWatts() - slackWatts / 2);
        hiddenWatts = mayHide && mayBeAtACeiling ? loadWatts : 0;

        long millis = Math.min(nowMillis - seenMillis, Delivery.FRESH_MILLIS);
        seenMillis = nowMillis;
        // A sun that rises as the load falls was held down.
        if (sunWatts > risenSunWatts + NOISE_WATTS && loadWatts > lastLoadWatts - NOISE_WATTS) {
            rose(sunWatts);
        } else if (mayHide) {
            risenSunWatts = Math.max(risenSunWatts, sunWatts - NOISE_WATTS);
            unrisenJoules += (loadWatts - doubtWatts()) * millis / 1_000;
            unrisenMillis += millis;
        }
        if (Math.abs(loadWatts) > NOISE_WATTS) {
            lastLoadWatts = loadWatts;
        }
    }

    /** The AC power never got further than where the load ended. Before a cloud it does. */
    private boolean wasStopped() {
        double furthestWatts = lastLoadWatts > 0 ? loadedAc.getMax() : loadedAc.getMin();
        return (lastWasTraded || unrisenMillis > Delivery.FRESH_MILLIS)
                && Math.abs(furthestWatts - lastAcWatts) < slackWatts;
    }

    private void rose(double sunWatts) {
        risenSunWatts = sunWatts;
        unrisenJoules = 0;
        unrisenMillis = 0;
    }

    /** A setpoint was in force at that reading. */
    void loaded(double acWatts, double batteryWatts) {
        lastAcWatts = acWatts;
        loadedAc.accept(acWatts);
        lastSunWatts = acWatts - batteryWatts;
        lastWasTraded = tradedWatts > 0;
    }

    /** The part of the load that the AC power does not show. It has no sign. */
    double tradedWatts() {
        return tradedWatts;
    }

    double doubtWatts() {
        return Math.max(tradedWatts, hiddenWatts);
    }

    /** The sun may have stopped rising only because the battery is in its way. */
    boolean mayHideTheSun() {
        return hiddenWatts > 0;
    }

    /** What was claimed while the sun was held down, by what the rest after it showed. It is given once. */
    double takeBeliedJoules() {
        double joules = beliedJoules;
        beliedJoules = 0;
        return joules;
    }

    /** The nearest power of the battery that would not trade places with the sun. */
    double within(double batteryWatts) {
        double ceilingWatts = restSunWatts() > slackWatts ? ceilingWatts() : foundCeilingWatts;
        if (batteryWatts < 0) {
            boolean curtails = restAcWatts > ceilingWatts - slackWatts && restBatteryWatts < slackWatts;
            return curtails ? Math.max(batteryWatts, Math.min(0, restBatteryWatts)) : batteryWatts;
        }
        // The room that is left lets a rising sun show.
        double roomWatts = (acIsHeld ? foundCeilingWatts : ceilingWatts) - slackWatts - restAcWatts;
        return Math.min(batteryWatts, Math.max(0, restBatteryWatts + Math.max(0, roomWatts)));
    }

    double capWatts() {
        return capWatts;
    }

    boolean restedInTheSun() {
        return restSunWatts() > slackWatts;
    }

    private double ceilingWatts() {
        return Math.min(capWatts, foundCeilingWatts);
    }

    private double restSunWatts() {
        return restAcWatts - restBatteryWatts;
    }
}
