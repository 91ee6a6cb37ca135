package tidewell.simulator;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.scenario.Hardware;
import tidewell.scenario.HouseDay;
import tidewell.scenario.SimUnit;

/**
 * The physics of one unit. Delivery is true power less the baseline. It is solved exactly between steps, with the
 * limits held for each step, so callers step at least every 100 ms. Its own timer, if it has one, counts from the last write.
 */
final class Battery {
    private static final double EFFICIENCY = 0.95;
    private static final double TAPER_SHARE = 0.05;
    private static final double JOULES_PER_WH = 3600;
    /** The baseline's standard deviation, as a share of its mean, and how long it remembers. */
    private static final double WANDER_SHARE = 0.3;

    private static final double WANDER_SECONDS = 60;

    private final double dischargeWatts;
    private final double chargeWatts;
    private final double capacityJoules;
    private final double gain;
    private final double meanHouseWatts;
    private final double minWatts;
    private final double stepWatts;
    private final int setpointStepWatts;
    private final SetpointPath path;
    private final PowerStage stage;
    private final @Nullable Reversal reversal;

    private final Hardware.Revert revert;
    private final RandomGenerator random;
    private final @Nullable Daylight daylight;
    private long writtenMicros = Long.MIN_VALUE;
    private long revertsMicros = Long.MAX_VALUE;

    private Condition condition = Condition.HEALTHY;
    private long nowMicros;
    private int setpointWatts;
    private double storedShare;
    private double houseWatts;
    private double dayWatts;
    private double dischargeLimitWatts;
    private double chargeLimitWatts;
    private double baselineWatts;
    private double deliveredJoules;

    Battery(SimUnit unit, long startMicros, RandomGenerator random) {
        dischargeWatts = unit.nameplate().dischargeWatts();
        chargeWatts = unit.nameplate().chargeWatts();
        capacityJoules = unit.nameplate().capacityWattHours() * JOULES_PER_WH;
        gain = unit.gain();
        meanHouseWatts = unit.houseKw() * 1000;
        minWatts = unit.hardware().minWatts();
        stepWatts = unit.hardware().stepWatts();
        setpointStepWatts = (int) unit.hardware().setpointStepWatts();
        path = new SetpointPath(unit, startMicros, random);
        revert = unit.hardware().revert();
        this.random = random;
        stage = new PowerStage(unit, nameplateWatts());
        reversal = unit.hardware().reverseMillis() > 0
                ? new Reversal(unit.hardware().reverseMillis())
                : null;
        storedShare = unit.socPct() / 100;
        houseWatts = meanHouseWatts;
        daylight = unit.day().equals(HouseDay.NONE)
                ? null
                : new Daylight(unit.day(), unit.nameplate().unit(), startMicros);
        dayWatts = daylight == null ? 0 : daylight.wattsAt(startMicros);
        nowMicros = startMicros;
        applyLimits();
    }

    void steer(int watts) {
        steer(watts, 0);
    }

    /** A delayed write takes from half of the longest delay to all of it, and passes no other. */
    void steer(int watts, long holdMillis) {
        if (!condition.inverterOff) {
            double delayMillis =
                    revert.commandDelayMillis() > 0 ? random.nextDouble(0.5, 1) * revert.commandDelayMillis() : 0;
            writtenMicros = Math.max(writtenMicros, nowMicros + Math.round(delayMillis * Timeline.MILLISECOND));
            path.add(watts - watts % setpointStepWatts, writtenMicros);
            boolean timed = watts != 0 && revert.timerMillis() > 0 && Double.isFinite(revert.timerMillis());
            revertsMicros = timed
                    ? writtenMicros
                            + Math.round(Math.max((double) holdMillis, revert.timerMillis()) * Timeline.MILLISECOND)
                    : Long.MAX_VALUE;
        }
    }

    /** Its agent has died under a hold that ends at this time. */
    void orphan(long holdEndsMicros) {
        if (revert.timerMillis() == 0 && holdEndsMicros != Long.MAX_VALUE) {
            revertsMicros = Math.max(writtenMicros, holdEndsMicros);
        }
    }

    void advanceTo(long micros) {
        if (revertsMicros <= micros) {
            path.add(0, revertsMicros);
            revertsMicros = Long.MAX_VALUE;
        }
        while (path.nextMicros() <= micros) {
            step(path.nextMicros());
            setpointWatts = path.take();
        }
        step(micros);
    }

    void suffer(Condition next) {
        condition = next;
        if (next.inverterOff) {
            path.cutPower();
            revertsMicros = Long.MAX_VALUE;
            setpointWatts = 0;
        }
        applyLimits();
    }

    void setCharge(double percent) {
        storedShare = percent / 100;
        applyLimits();
    }

    /** One step of a random walk that is pulled back to the mean, on top of what the time of day adds. */
    void wander(double seconds, RandomGenerator random) {
        if (daylight != null) {
            dayWatts = daylight.wattsAt(nowMicros);
            applyLimits();
        }
        if (meanHouseWatts != 0) {
            double pull = seconds / WANDER_SECONDS;
            double kickWatts = WANDER_SHARE * meanHouseWatts * Math.sqrt(2 * pull) * random.nextGaussian();
            houseWatts += (meanHouseWatts - houseWatts) * pull + kickWatts;
            applyLimits();
        }
    }

    long readAhead() {
        return nowMicros + (long) (dischargeWatts + deliveredJoules);
    }

    long readPartsAhead() {
        return (long) (stage.readAhead() + (reversal == null ? 0 : reversal.readAhead())) + path.readAhead();
    }

    double nameplateWatts() {
        return Math.max(dischargeWatts, chargeWatts);
    }

    long nowMicros() {
        return nowMicros;
    }

    double deliveredWatts() {
        return stage.watts();
    }

    double deliveredJoules() {
        return deliveredJoules;
    }

    double baselineWatts() {
        return baselineWatts;
    }

    double chargePercent() {
        return storedShare * 100;
    }

    double dischargeLimitWatts() {
        return dischargeLimitWatts;
    }

    double chargeLimitWatts() {
        return chargeLimitWatts;
    }

    double upWatts() {
        return dischargeLimitWatts - baselineWatts;
    }

    double downWatts() {
        return chargeLimitWatts + baselineWatts;
    }

    private void step(long untilMicros) {
        if (untilMicros <= nowMicros) {
            return;
        }
        double seconds = (double) (untilMicros - nowMicros) / Timeline.SECOND;
        nowMicros = untilMicros;
        double joules = reversal == null
                ? stage.approach(goalWatts(), seconds)
                : reversal.approach(stage, goalWatts(), -baselineWatts, seconds);
        deliveredJoules += joules;
        double outJoules = joules + baselineWatts * seconds;
        double drawnJoules = outJoules > 0 ? outJoules / EFFICIENCY : outJoules * EFFICIENCY;
        storedShare = between(0, storedShare - drawnJoules / capacityJoules, 1);
        applyLimits();
        path.sawTotal(baselineWatts + stage.watts(), nowMicros);
    }

    /** Where delivery is heading. The minimum and the rounding act on total power, and only while it is steered. */
    private double goalWatts() {
        if (condition.ownPower != null) {
            return within(condition.ownPower.toPct() / 100 * nameplateWatts());
        }
        if (!condition.follows || setpointWatts == 0) {
            return within(0 - condition.standbyShare * nameplateWatts());
        }
        double goalWatts = within(gain * setpointWatts);
        double totalWatts = baselineWatts + goalWatts;
        if (Math.abs(totalWatts) < minWatts) {
            return -baselineWatts;
        }
        return stepWatts > 1 ? within(Math.round(totalWatts / stepWatts) * stepWatts - baselineWatts) : goalWatts;
    }

    private void applyLimits() {
        boolean atBackup = chargePercent() <= condition.backupPct;
        dischargeLimitWatts = atBackup ? 0 : dischargeWatts * tapered(storedShare);
        chargeLimitWatts = chargeWatts * tapered(1 - storedShare);
        baselineWatts = between(-chargeLimitWatts, houseWatts + dayWatts, dischargeLimitWatts);
        double allowedWatts = within(stage.watts());
        if (allowedWatts != stage.watts()) {
            stage.stopAt(allowedWatts);
        }
    }

    private double within(double offsetWatts) {
        return between(-downWatts(), offsetWatts, upWatts());
    }

    /** The share of the nameplate that is allowed, with this share of the capacity left before the end. */
    private double tapered(double leftShare) {
        return leftShare > TAPER_SHARE ? condition.powerShare : Math.min(condition.powerShare, leftShare / TAPER_SHARE);
    }

    /** Limits seldom bind. With branches, unlike with {@link Math#clamp}, the next step need not wait for them. */
    private static double between(double least, double value, double most) {
        return value < least ? least : value > most ? most : value;
    }
}
