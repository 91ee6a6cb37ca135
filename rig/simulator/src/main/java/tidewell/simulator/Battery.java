package tidewell.simulator;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import tidewell.scenario.SimUnit;

/**
 * The physics of one unit. Delivery is true power less the baseline. It is solved exactly between steps, with the
 * limits held for each step, so callers step at least every 100 ms. Like a stock inverter it has no timeout of its own.
 */
final class Battery {
    private static final double EFFICIENCY = 0.95;
    private static final double TAPER_SHARE = 0.05;
    private static final double JOULES_PER_WH = 3600;
    /** The baseline's standard deviation, as a share of its mean, and how long it remembers. */
    private static final double WANDER_SHARE = 0.3;

    private static final double WANDER_SECONDS = 60;
    private static final double SETTLED_WATTS = 0.01;

    private record Waiting(long fromMicros, int setpointWatts) {}

    private final double dischargeWatts;
    private final double chargeWatts;
    private final double capacityJoules;
    private final double rampWattsPerSecond;
    private final double tauSeconds;
    private final double gain;
    private final double meanHouseWatts;
    private final long deadMicros;
    private final ArrayDeque<Waiting> inDeadTime = new ArrayDeque<>(2);

    private Condition condition = Condition.HEALTHY;
    private long nowMicros;
    private long nextSetpointMicros = Long.MAX_VALUE;
    private int setpointWatts;
    private double storedShare;
    private double houseWatts;
    private double dischargeLimitWatts;
    private double chargeLimitWatts;
    private double baselineWatts;
    private double deliveredWatts;
    private double deliveredJoules;

    Battery(SimUnit unit, long startMicros) {
        dischargeWatts = unit.nameplate().dischargeWatts();
        chargeWatts = unit.nameplate().chargeWatts();
        capacityJoules = unit.nameplate().capacityWattHours() * JOULES_PER_WH;
        rampWattsPerSecond = nameplateWatts() * unit.rampPctPerSecond() / 100;
        tauSeconds = unit.tauMillis() / 1000;
        gain = unit.gain();
        meanHouseWatts = unit.houseKw() * 1000;
        deadMicros = Math.round(unit.deadMillis() * Timeline.MILLISECOND);
        storedShare = unit.socPct() / 100;
        houseWatts = meanHouseWatts;
        nowMicros = startMicros;
        applyLimits();
    }

    /** Power starts to move once the dead time has passed. */
    void steer(int watts) {
        inDeadTime.addLast(new Waiting(nowMicros + deadMicros, watts));
        nextSetpointMicros = inDeadTime.getFirst().fromMicros;
    }

    void advanceTo(long micros) {
        while (nextSetpointMicros <= micros) {
            step(nextSetpointMicros);
            setpointWatts = inDeadTime.removeFirst().setpointWatts;
            nextSetpointMicros = inDeadTime.isEmpty() ? Long.MAX_VALUE : inDeadTime.getFirst().fromMicros;
        }
        step(micros);
    }

    void suffer(Condition next) {
        condition = next;
        if (next.tripped) {
            inDeadTime.clear();
            nextSetpointMicros = Long.MAX_VALUE;
            setpointWatts = 0;
        }
        applyLimits();
    }

    void setCharge(double percent) {
        storedShare = percent / 100;
        applyLimits();
    }

    /** One step of a random walk that is pulled back to the mean. */
    void wander(double seconds, RandomGenerator random) {
        if (meanHouseWatts != 0) {
            double pull = seconds / WANDER_SECONDS;
            double kickWatts = WANDER_SHARE * meanHouseWatts * Math.sqrt(2 * pull) * random.nextGaussian();
            houseWatts += (meanHouseWatts - houseWatts) * pull + kickWatts;
            applyLimits();
        }
    }

    long readAhead() {
        return nowMicros + (long) (dischargeWatts + deliveredJoules) + inDeadTime.size();
    }

    double nameplateWatts() {
        return Math.max(dischargeWatts, chargeWatts);
    }

    long nowMicros() {
        return nowMicros;
    }

    double deliveredWatts() {
        return deliveredWatts;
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
        double joules = approach(condition.follows ? within(gain * setpointWatts) : 0, seconds);
        deliveredJoules += joules;
        double outJoules = joules + baselineWatts * seconds;
        double drawnJoules = outJoules > 0 ? outJoules / EFFICIENCY : outJoules * EFFICIENCY;
        storedShare = Math.clamp(storedShare - drawnJoules / capacityJoules, 0, 1);
        applyLimits();
    }

    /** Moves at the ramp limit while settling alone would be faster, and then settles. Returns the energy delivered. */
    private double approach(double goalWatts, double seconds) {
        double gapWatts = deliveredWatts - goalWatts;
        if (Math.abs(gapWatts) < SETTLED_WATTS) {
            deliveredWatts = goalWatts;
            return goalWatts * seconds;
        }
        double rampSeconds = Math.clamp(Math.abs(gapWatts) / rampWattsPerSecond - tauSeconds, 0, seconds);
        double rampedGapWatts = gapWatts - Math.copySign(rampWattsPerSecond * rampSeconds, gapWatts);
        double lastGapWatts = rampSeconds < seconds
                ? rampedGapWatts * Math.exp((rampSeconds - seconds) / tauSeconds)
                : rampedGapWatts;
        deliveredWatts = goalWatts + lastGapWatts;
        return goalWatts * seconds
                + (gapWatts + rampedGapWatts) / 2 * rampSeconds
                + (rampedGapWatts - lastGapWatts) * tauSeconds;
    }

    private void applyLimits() {
        double powerShare = condition.powerShare;
        boolean atBackup = chargePercent() <= condition.backupPct;
        dischargeLimitWatts = atBackup ? 0 : dischargeWatts * Math.min(powerShare, storedShare / TAPER_SHARE);
        chargeLimitWatts = chargeWatts * Math.min(powerShare, (1 - storedShare) / TAPER_SHARE);
        baselineWatts = Math.max(-chargeLimitWatts, Math.min(houseWatts, dischargeLimitWatts));
        deliveredWatts = within(deliveredWatts);
    }

    private double within(double offsetWatts) {
        return Math.max(-downWatts(), Math.min(offsetWatts, upWatts()));
    }
}
