package tidewell.scenario;

import java.util.List;
import java.util.Random;
import tidewell.common.FleetRow;

/**
 * Gives a generated fleet hardware as it is found on sites. Each maker has one home system, and the few commercial
 * units are quick and well metered whoever made them. The makers are invented, within the ranges seen in the field.
 */
final class RealHardware {
    private static final int LARGEST_HOME_WATTS = 10_000;
    private static final int CYCLE_MILLIS = 1_000;
    /** Of the homes whose inverter can sleep, those with no load or sun for it, which therefore start asleep. */
    private static final double IDLE_SHARE = 1.0 / 3;

    /** It settles to within 5% in its dead time and three times its tau: from 2.7 to 14 s. */
    private record Motion(int deadMillis, int tauMillis, int rampPctPerSecond, int overshootPct) {}

    private record Limits(int minWatts, int stepWatts, int reverseMillis, int wakeMillis, int commandGapMillis) {}

    /** The lag is the data sheet's, and the true one is that times {@code trueLagShare}. */
    private record Meter(int periodMillis, int lagMillis, double trueLagShare, int stepWatts, double gain) {}

    private record HomeSystem(int reportMillis, Motion motion, Limits limits, Meter meter) {}

    /** For m1 to m8, and then over again. At the default shares half report every 2 s or slower, and a fifth have a gap. */
    private static final List<HomeSystem> SYSTEMS = List.of(
            new HomeSystem(
                    1000,
                    new Motion(600, 700, 100, 10),
                    new Limits(0, 1, 0, 0, 0),
                    new Meter(1000, 300, 1.1, 10, 1.002)),
            new HomeSystem(
                    2000,
                    new Motion(900, 900, 80, 0),
                    new Limits(100, 10, 0, 0, 0),
                    new Meter(1000, 500, 0.9, 1, 0.998)),
            new HomeSystem(
                    1000,
                    new Motion(700, 800, 100, 20),
                    new Limits(0, 100, 2000, 0, 0),
                    new Meter(2000, 500, 1.15, 10, 1.003)),
            new HomeSystem(
                    2000,
                    new Motion(1200, 1500, 50, 0),
                    new Limits(200, 1, 0, 0, 5000),
                    new Meter(1000, 1000, 1.0, 50, 0.997)),
            new HomeSystem(
                    3000,
                    new Motion(1000, 1200, 50, 0),
                    new Limits(500, 100, 0, 20_000, 0),
                    new Meter(3000, 1000, 0.85, 100, 1.0)),
            new HomeSystem(
                    1000,
                    new Motion(1400, 2500, 30, 0),
                    new Limits(0, 100, 0, 20_000, 10_000),
                    new Meter(2000, 1500, 1.1, 100, 0.996)),
            new HomeSystem(
                    5000,
                    new Motion(1600, 4100, 20, 0),
                    new Limits(300, 200, 20_000, 30_000, 0),
                    new Meter(3000, 1500, 1.15, 200, 1.005)),
            new HomeSystem(
                    500,
                    new Motion(800, 1000, 100, 30),
                    new Limits(300, 200, 1000, 0, 0),
                    new Meter(1000, 200, 0.9, 1, 1.0)));

    private final Random random;

    RealHardware(long seed) {
        random = new Random(Seeds.derive(seed, "hardware"));
    }

    /** The maker counts from 0. Ratings, charge, link and gain stay as they were drawn. */
    SimUnit fit(SimUnit unit, int maker) {
        return unit.nameplate().dischargeWatts() > LARGEST_HOME_WATTS
                ? commercial(unit)
                : home(unit, SYSTEMS.get(maker % SYSTEMS.size()));
    }

    private SimUnit commercial(SimUnit unit) {
        var motion = new Motion(random.nextInt(100, 501), random.nextInt(100, 401), random.nextInt(80, 201), 0);
        var hardware = new Hardware(
                500,
                0,
                0,
                1,
                meterGain(1, 0.002),
                100,
                0,
                0,
                1,
                1,
                0,
                0,
                Hardware.Counter.PROMPT,
                Hardware.Revert.WITH_HOLD);
        return fitted(unit, unit.nameplate(), motion, unit.houseKw(), hardware);
    }

    private SimUnit home(SimUnit unit, HomeSystem system) {
        Limits limits = system.limits;
        Meter meter = system.meter;
        var motion = new Motion(
                Math.clamp(around(system.motion.deadMillis, 0.1), 600, 1600),
                Math.clamp(around(system.motion.tauMillis, 0.2), 700, 4100),
                system.motion.rampPctPerSecond,
                system.motion.overshootPct);
        var hardware = new Hardware(
                system.reportMillis,
                meter.periodMillis,
                around(meter.lagMillis * meter.trueLagShare, 0.08),
                meter.stepWatts,
                meterGain(meter.gain, 0.01),
                CYCLE_MILLIS,
                motion.overshootPct,
                limits.minWatts,
                limits.stepWatts,
                1,
                limits.reverseMillis,
                limits.wakeMillis,
                Hardware.Counter.PROMPT,
                Hardware.Revert.WITH_HOLD);
        FleetRow row = unit.nameplate();
        var told = new FleetRow(
                row.unit(),
                row.pool(),
                row.maker(),
                row.link(),
                row.dischargeWatts(),
                row.chargeWatts(),
                row.capacityWattHours(),
                meter.lagMillis,
                limits.commandGapMillis,
                row.meterErrorPermille(),
                row.revert(),
                row.slow(),
                row.area());
        boolean idle = limits.wakeMillis > 0 && random.nextDouble() < IDLE_SHARE;
        return fitted(unit, told, motion, idle ? 0 : unit.houseKw(), hardware);
    }

    private static SimUnit fitted(SimUnit unit, FleetRow told, Motion motion, double houseKw, Hardware hardware) {
        return new SimUnit(
                told,
                unit.socPct(),
                unit.latencyMillis(),
                motion.deadMillis,
                motion.rampPctPerSecond,
                motion.tauMillis,
                unit.gain(),
                houseKw,
                unit.dropsPerHour(),
                unit.dropSeconds(),
                hardware);
    }

    private double meterGain(double mean, double spread) {
        return around(mean * 10_000, spread) / 10_000.0;
    }

    private int around(double mean, double spread) {
        return (int) Math.round(mean * random.nextDouble(1 - spread, 1 + spread));
    }
}
