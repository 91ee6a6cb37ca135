package tidewell.checker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static tidewell.checker.Rules.SECOND_MICROS;
import static tidewell.checker.Rules.TICK_MICROS;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tidewell.checker.PowerSums.Sample;
import tidewell.scenario.Target;
import tidewell.scenario.UnitFault;

/** Whether the simulators' power is complete and physically possible, and whether the fleet really took part. */
final class PhysicsCheck {
    private static final double MIN_COMMANDED_SHARE = 0.25;

    private final Drill drill;
    private final Summary summary;
    private final Map<String, Double> rampKwPerSecond;
    /** What a pool's minimum powers and roundings may add to a move. */
    private final Map<String, Double> jumpKw;

    PhysicsCheck(Drill drill, Summary summary) {
        this.drill = drill;
        this.summary = summary;
        rampKwPerSecond = drill.units.stream()
                .collect(groupingBy(
                        unit -> unit.nameplate().pool(),
                        summingDouble(unit -> Math.max(
                                        unit.nameplate().dischargeWatts(),
                                        unit.nameplate().chargeWatts())
                                / 1000.0
                                * unit.rampPctPerSecond()
                                / 100)));
        jumpKw = drill.units.stream()
                .collect(groupingBy(
                        unit -> unit.nameplate().pool(),
                        summingDouble(unit -> (unit.hardware().minWatts()
                                        + Math.max(0, unit.hardware().stepWatts() - 1))
                                / 1000)));
    }

    void checkFleet() {
        if ((double) summary.commandedUnits < MIN_COMMANDED_SHARE * drill.units.size()) {
            summary.findings.doubt(
                    "units", "only " + summary.commandedUnits + " of " + drill.units.size() + " units got a command");
        }
        if (2 * summary.hastyCommands > summary.appliedCommands) {
            summary.findings.doubt("latency", "most commands were applied much sooner than sim_latency_ms allows");
        }
    }

    /** The pool's power at the ticks that all of its simulators wrote. */
    PowerTrace checkedPower(String pool, List<Target> targets) {
        NavigableMap<Long, Sample> samples = summary.pool(pool).power.byTick;
        long start = (long) drill.clock(targets.getFirst().atSeconds());
        long end = (long) drill.clock(targets.getLast().atSeconds() + Rules.DEADLINE_SECONDS);
        Map.Entry<Integer, Long> usual = samples.subMap(start, true, end, true).values().stream()
                .collect(groupingBy(Sample::writers, TreeMap::new, counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElse(Map.entry(0, 0L));
        long lacking = Math.floorDiv(end, TICK_MICROS) - Math.ceilDiv(start, TICK_MICROS) + 1 - usual.getValue();
        if (lacking > 1) {
            summary.findings.doubt(
                    "power", pool + " lacks " + lacking + " samples between its first target and 4 s after its last");
        }
        List<Map.Entry<Long, Sample>> whole = samples.entrySet().stream()
                .filter(tick -> tick.getValue().writers() == usual.getKey())
                .toList();
        PowerTrace power = new PowerTrace(
                whole.stream()
                        .mapToLong(tick -> tick.getKey() - drill.zeroMicros)
                        .toArray(),
                whole.stream()
                        .mapToDouble(tick -> tick.getValue().deliveredKw())
                        .toArray(),
                whole.stream().mapToDouble(tick -> tick.getValue().upKw()).toArray(),
                whole.stream().mapToDouble(tick -> tick.getValue().downKw()).toArray());
        checkEnergy(pool, power);
        checkRamp(pool, power);
        return power;
    }

    private void checkEnergy(String pool, PowerTrace power) {
        EnergyIntervals intervals = EnergyIntervals.of(drill);
        double[] trueKwSeconds = new double[intervals.count()];
        for (int i = 0; i < power.micros().length; i++) {
            int interval = intervals.indexOf((double) (drill.zeroMicros + power.micros()[i]));
            if (interval >= 0) {
                trueKwSeconds[interval] += power.deliveredKw()[i] * TICK_MICROS / SECOND_MICROS;
            }
        }
        double gap = 0;
        double total = 0;
        for (int i = 0; i < trueKwSeconds.length; i++) {
            gap += Math.abs(summary.pool(pool).recordedKwSeconds.getOrDefault(i, 0.0) - trueKwSeconds[i]);
            total += Math.abs(trueKwSeconds[i]);
        }
        if (gap > 0.08 * total + 0.005 * drill.soldKw(pool) * drill.targetsSeconds()) {
            summary.findings.doubt(
                    "energy",
                    String.format(
                            Locale.ROOT,
                            "%s: delivery records differ from power by %.1f of %.1f kWh",
                            pool,
                            gap / 3600,
                            total / 3600));
        }
    }

    private void checkRamp(String pool, PowerTrace power) {
        double fastest = 0;
        double atSeconds = 0;
        for (int i = 1; i < power.micros().length; i++) {
            double speed =
                    (Math.abs(power.deliveredKw()[i] - power.deliveredKw()[i - 1]) - jumpKw.getOrDefault(pool, 0.0))
                            / (double) (power.micros()[i] - power.micros()[i - 1])
                            * SECOND_MICROS;
            if (speed > fastest && !mayJump(pool, power.micros()[i])) {
                fastest = speed;
                atSeconds = (double) power.micros()[i] / SECOND_MICROS;
            }
        }
        double limit = rampKwPerSecond.getOrDefault(pool, 0.0);
        if (fastest > 1.05 * limit) {
            summary.findings.doubt(
                    "ramp",
                    String.format(
                            Locale.ROOT,
                            "%s moved %.0f kW/s at %.1f s; its fleet can do %.0f",
                            pool,
                            fastest,
                            atSeconds,
                            limit));
        }
    }

    /** A unit that loses its power, its limit or its charge does not ramp. */
    private boolean mayJump(String pool, long micros) {
        return drill.scenario.unitEvents().stream()
                .anyMatch(event -> (event.fault().cutsPower() || event.fault() instanceof UnitFault.Backup)
                        && event.units().coversPool(pool)
                        && Math.abs(micros - Rules.micros(event.atSeconds()))
                                <= Rules.micros(EventCheck.SLACK_SECONDS) + 2 * TICK_MICROS);
    }
}
