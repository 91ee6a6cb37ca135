package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tidewell.common.FleetRow;
import tidewell.common.PoolRow;
import tidewell.scenario.Event;
import tidewell.scenario.Scenario;
import tidewell.scenario.Seeds;
import tidewell.scenario.Share;
import tidewell.scenario.SimUnit;
import tidewell.scenario.Target;

/** A scenario tied to the wall clock of one run, and indexed for the checks. */
final class Drill {
    final Scenario scenario;
    /** The wall clock at the scenario's time 0. */
    final long zeroMicros;
    /** By pool and then by name. A unit's place here is its number. */
    final List<SimUnit> units;

    final SortedMap<String, List<Target>> targetsByPool;

    final Clocks clocks;
    final double lastDeadlineSeconds;

    private final int[] simulators;
    private final Map<String, Double> soldKw;
    private final Map<String, Integer> unitNumbers;

    Drill(Scenario scenario, long zeroMicros, int simulatorCount, Clocks clocks) {
        this.clocks = clocks;
        this.scenario = scenario;
        this.zeroMicros = zeroMicros;
        lastDeadlineSeconds = scenario.lastDeadlineSeconds();
        units = scenario.fleet().stream()
                .sorted(Comparator.comparing((SimUnit unit) -> unit.nameplate().pool())
                        .thenComparing(unit -> unit.nameplate().unit()))
                .toList();
        targetsByPool = scenario.targets().stream().collect(groupingBy(Target::pool, TreeMap::new, toList()));
        soldKw = scenario.pools().stream().collect(toMap(PoolRow::name, pool -> pool.soldWatts() / 1000.0));
        unitNumbers = HashMap.newHashMap(units.size());
        units.forEach(unit -> unitNumbers.put(unit.nameplate().unit(), unitNumbers.size()));
        simulators = new int[units.size()];
        int[] dealt = Share.deal(scenario.fleet(), simulatorCount);
        for (int i = 0; i < dealt.length; i++) {
            FleetRow row = scenario.fleet().get(i).nameplate();
            simulators[unitNumber(row.unit(), row.pool())] = dealt[i];
        }
    }

    /** The earliest due time that the operator logged is that of the first target. */
    static long zeroMicros(Scenario scenario, List<Journals.Attempt> attempts) {
        double firstDue = attempts.stream()
                .mapToDouble(Journals.Attempt::dueMicros)
                .filter(Double::isFinite)
                .min()
                .orElse(0);
        return Math.round(firstDue) - Rules.micros(scenario.firstTargetSeconds());
    }

    /** The wall clock at a scenario time, in microseconds. A double holds those exactly. */
    double clock(double seconds) {
        return (double) (zeroMicros + Rules.micros(seconds));
    }

    double seconds(double wallMicros) {
        return (wallMicros - (double) zeroMicros) / Rules.SECOND_MICROS;
    }

    /** The drill ends every event at the last deadline. */
    double endSeconds(Event event) {
        return Math.min(event.endSeconds(), lastDeadlineSeconds);
    }

    double targetsSeconds() {
        return scenario.lastTargetSeconds() - scenario.firstTargetSeconds();
    }

    boolean hasPool(String pool) {
        return soldKw.containsKey(pool);
    }

    double soldKw(String pool) {
        return soldKw.getOrDefault(pool, 0.0);
    }

    /** The number of this unit of this pool, or -1. */
    int unitNumber(String unit, String pool) {
        Integer number = unitNumbers.get(unit);
        return number != null && units.get(number).nameplate().pool().equals(pool) ? number : -1;
    }

    int simulatorOf(int unit) {
        return simulators[unit];
    }

    /** The operator's clock at a time that this unit's simulator logged. */
    double operatorMicros(int unit, double micros) {
        return clocks.simulators().operatorMicros(simulators[unit], micros);
    }

    /** Differs between runs, and between fleets whose units are numbered differently. */
    long fingerprint() {
        long hash = Seeds.mix(zeroMicros);
        for (SimUnit unit : units) {
            hash = Seeds.derive(hash, unit.nameplate().unit());
        }
        return hash;
    }
}
