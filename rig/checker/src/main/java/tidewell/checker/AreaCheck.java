package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.common.FleetRow;
import tidewell.scenario.GridLimit;
import tidewell.scenario.SimUnit;

/** No area's true power passes its limit by over 3% for longer than the shortest deadline of its pools. */
final class AreaCheck {
    private AreaCheck() {}

    /** Null if the scenario has no limits. */
    static Result.@Nullable Areas run(Drill drill, Summary summary) {
        if (drill.scenario.limits().isEmpty()) {
            return null;
        }
        Map<String, Integer> deadlinesMillis = drill.units.stream()
                .map(SimUnit::nameplate)
                .collect(toMap(FleetRow::area, unit -> drill.scenario.deadlineMillis(unit.pool()), Math::min));
        List<AreaJudge> judges = new ArrayList<>();
        List<String> breaches = new ArrayList<>();
        drill.scenario.limits().stream()
                .collect(groupingBy(GridLimit::area, TreeMap::new, toList()))
                .forEach((area, limits) -> {
                    var judge = new AreaJudge(limits);
                    samples(drill, summary, area)
                            .forEach(
                                    (tick, sample) -> judge.sample(drill.seconds((double) tick), sample.deliveredKw()));
                    judges.add(judge);
                    if (judge.longestOverSeconds() > deadlinesMillis.getOrDefault(area, 0) / 1e3) {
                        breaches.add(String.format(
                                Locale.ROOT,
                                "%s was past its limit for %.1f s, until %.1f s",
                                area,
                                judge.longestOverSeconds(),
                                judge.longestEndSeconds()));
                    }
                });
        return new Result.Areas(
                judges.size(),
                judges.stream().mapToDouble(AreaJudge::longestOverSeconds).max().orElseThrow(),
                judges.stream().mapToDouble(AreaJudge::peakShare).max().orElseThrow(),
                new Result.Verdict(
                        breaches.isEmpty(),
                        breaches.size(),
                        breaches.stream().limit(Findings.MAX_EXAMPLES).toList()));
    }

    /** A sum that lacks a simulator's part would look like a limit that was kept. */
    private static NavigableMap<Long, PowerSums.Sample> samples(Drill drill, Summary summary, String area) {
        NavigableMap<Long, PowerSums.Sample> byTick = summary.area(area).byTick;
        long fromMicros = (long) drill.clock(drill.scenario.firstTargetSeconds());
        long toMicros = (long) drill.clock(drill.scenario.lastTargetSeconds());
        int writers = byTick.values().stream()
                .mapToInt(PowerSums.Sample::writers)
                .max()
                .orElse(0);
        long whole = byTick.subMap(fromMicros, toMicros).values().stream()
                .filter(sample -> sample.writers() == writers)
                .count();
        if (whole < (toMicros - fromMicros) / Rules.TICK_MICROS) {
            summary.findings.doubt("areas", "the power of " + area + " has gaps");
        }
        return byTick;
    }
}
