package tidewell.modbus;

import tidewell.modbus.driver.Driver;

/** Works out the power to write for a command: with the baseline, any nudge and the sun, and within every limit. */
final class Setpoint {
    /** A house is followed no more often than this, and only for changes of this share of the rating. */
    private static final long FOLLOW_MILLIS = 500;

    static final double FOLLOW_SHARE = 0.004;

    /** Of the rating. A setpoint that passes its site's limit by more, and cannot be changed, is ended. */
    private static final double EXCESS_SHARE = 0.02;

    private final Driver driver;
    private final Delivery delivery;
    private final Options options;

    /** As it was commanded. */
    private int followedWatts;

    /** That setpoint with the baseline, the same with any nudge, and what was last written for it. */
    private double askedWatts;

    private double nudgedWatts;
    private double writtenWatts;
    private long writtenMillis;

    Setpoint(Driver driver, Delivery delivery, Options options) {
        this.driver = driver;
        this.delivery = delivery;
        this.options = options;
    }

    /**
     * Gives what to write, or NaN if the battery cannot move that way.
     *
     * @param held the command before it is still in force
     */
    double follow(int commandedWatts, double baselineWatts, boolean held, long nowMillis) {
        boolean asBefore = options.hasCommandGap() && commandedWatts == followedWatts && held;
        askedWatts = asBefore ? askedWatts : withinLimits(baselineWatts + commandedWatts);
        followedWatts = commandedWatts;
        if (isInVain()) {
            return Double.NaN;
        }
        nudgedWatts = nudged();
        double watts = asBefore ? writtenWatts : toWrite(nudgedWatts);
        // Before the write, which may take effect even if it seems to fail.
        delivery.steered(followedWatts, nudgedWatts, nowMillis);
        return watts;
    }

    boolean isInVain() {
        return delivery.isInVain(askedWatts);
    }

    boolean passesItsSitesLimit() {
        return Math.abs(askedWatts - delivery.connection().within(askedWatts)) > EXCESS_SHARE * ratedWatts();
    }

    void written(double watts, long nowMillis) {
        writtenWatts = watts;
        writtenMillis = nowMillis;
    }

    double writtenWatts() {
        return writtenWatts;
    }

    /** What to write so that it delivers nothing. A battery whose baseline is not known stands still. */
    double restWatts() {
        return toWrite(delivery.lastBaselineWatts().orElse(0));
    }

    /** NaN if no write is due. */
    double adjustedWatts(long nowMillis) {
        boolean follows =
                delivery.ownControl().followsItsHouse() || delivery.connection().isLimited();
        if (follows) {
            delivery.baselineWatts(nowMillis).ifPresent(own -> askedWatts = withinLimits(own + followedWatts));
        }
        double batteryWatts = nudged();
        double watts = toWrite(batteryWatts);
        boolean due = follows
                ? nowMillis >= writtenMillis + FOLLOW_MILLIS
                        && Math.abs(watts - writtenWatts) > FOLLOW_SHARE * ratedWatts()
                : batteryWatts != nudgedWatts;
        if (due || follows) {
            delivery.steered(followedWatts, batteryWatts, nowMillis);
        }
        nudgedWatts = due ? batteryWatts : nudgedWatts;
        return due ? watts : Double.NaN;
    }

    private double ratedWatts() {
        return driver.limits().scaleWatts().orElse(Math.abs(askedWatts));
    }

    private double nudged() {
        double watts = delivery.nudged(askedWatts, ratedWatts());
        return watts == askedWatts ? watts : withinLimits(watts);
    }

    private double withinLimits(double watts) {
        return withinItsOwnLimits(delivery.within(watts));
    }

    double withinItsOwnLimits(double watts) {
        var limits = driver.limits();
        return Math.clamp(
                watts,
                -limits.chargeWatts(delivery.offGridWatts()).orElse(Integer.MAX_VALUE),
                limits.dischargeWatts(delivery.sunWatts()).orElse(Integer.MAX_VALUE));
    }

    private double toWrite(double batteryWatts) {
        return Math.min(
                batteryWatts + (driver.setpointHasSun() ? delivery.sunWatts() : 0),
                driver.limits().outputWatts().orElse(Integer.MAX_VALUE));
    }
}
