package tidewell.checker;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tidewell.checker.Judged.Outcome;
import tidewell.scenario.Event;
import tidewell.scenario.SimulatorRun;

/** Adds the pools' outcomes up into the scores of the whole drill. */
final class Scores {
    private final List<Judged> pools;
    private final List<Outcome> scored;

    Scores(List<Judged> pools) {
        this.pools = pools;
        scored = pools.stream()
                .flatMap(pool -> pool.scored().stream())
                .sorted(Comparator.comparingDouble(outcome -> outcome.offered().dueMicros()))
                .toList();
    }

    Result result(Drill drill, Journals journals, Summary summary) {
        Map<String, Double> byPool = byPool(this::deliveryRate);
        AlarmScore alarms = pools.stream().map(Judged::alarms).reduce(AlarmScore.NONE, AlarmScore::plus);
        double simulatorCores =
                summary.simulators.stream().mapToDouble(SimulatorRun::busyCores).sum();
        return new Result(
                Result.VERSION,
                drill.scenario.name(),
                summary.findings.verdicts(),
                AreaCheck.run(drill, summary),
                deliveryRate(_ -> true),
                byPool.values().stream().min(Double::compare).orElse(null),
                byPool,
                deliveryRate(Outcome::inFault),
                deliveryRate(target -> !target.verdict().impossible()),
                drill.scenario.events().stream()
                        .filter(Event.OnNodes.class::isInstance)
                        .map(this::cost)
                        .toList(),
                count(target -> target.verdict().impossible()),
                count(target -> target.verdict().impossible()
                        && target.offered().accepted()
                        && !target.offered().warned("short")),
                ratio(
                        each(PoolScore::errorKwSeconds).sum(),
                        each(PoolScore::wantedKwSeconds).sum()),
                each(PoolScore::overshoot).max().orElse(0),
                each(PoolScore::unaskedShare).max().orElse(0),
                each(PoolScore::outsideSeconds).max().orElse(0),
                ratio(
                        each(PoolScore::allOutsideSeconds).sum(),
                        each(PoolScore::scoredSeconds).sum()),
                strayShare(),
                latencyMillis(50, _ -> true),
                latencyMillis(99, _ -> true),
                latencyMillis(99, target -> !target.inFault()),
                latencyMillis(99, Outcome::inFault),
                byPool(among -> latencyMillis(99, among)),
                count(Outcome::silentMiss),
                count(target -> target.offered().notices().stream()
                        .anyMatch(notice -> notice.kind().equals("short"))),
                share(Outcome::delivered, target -> target.offered().alarmed() && !target.noticeOwed()),
                share(Outcome::delivered, target -> !target.offered().notices().isEmpty()),
                ratio(alarms.falseAlarms(), alarms.soundTargets()),
                alarms.plainMisses(),
                alarms.unalarmedMisses(),
                ratio(
                        drill.units.size() * drill.targetsSeconds(),
                        journals.nodes().stream()
                                .mapToDouble(Journals.Node::cpuSeconds)
                                .sum()),
                ratio(
                        drill.units.size() * (drill.scenario.lastTargetSeconds() - drill.scenario.warmSeconds()),
                        journals.nodes().stream()
                                .mapToDouble(Journals.Node::warmCpuSeconds)
                                .sum()),
                latencyMillis(
                        99,
                        target -> !target.inFault()
                                && target.verdict().target().atSeconds() >= drill.scenario.warmSeconds()),
                simulatorCores > 0 ? simulatorCores * 1e9 / drill.units.size() : null,
                ratio((double) summary.sentCommands, drill.units.size() * drill.targetsSeconds()),
                Result.Simulators.of(summary.simulators),
                drill.clocks.nodes().offsets(),
                drill.clocks.simulators().offsets(),
                scored.stream().map(Scores::describe).toList(),
                summary.findings.sanity());
    }

    private Result.FaultCost cost(Event fault) {
        List<Long> missed = pools.stream()
                .map(pool -> pool.scored().stream()
                        .filter(target ->
                                !target.delivered() && target.suspects().contains(fault))
                        .count())
                .toList();
        return new Result.FaultCost(
                fault.action(),
                fault.atSeconds(),
                missed.size(),
                Collections.frequency(missed, 0L),
                Collections.frequency(missed, 1L),
                missed.stream().reduce(0L, Math::max));
    }

    private static Result.ScoredTarget describe(Outcome outcome) {
        PoolScore.Verdict verdict = outcome.verdict();
        return new Result.ScoredTarget(
                verdict.target().pool(),
                verdict.target().atSeconds(),
                outcome.offered().accepted(),
                verdict.reached(),
                outcome.delivered(),
                verdict.impossible(),
                outcome.latencyMillis());
    }

    /** Leaves out a pool with nothing to measure. */
    private Map<String, Double> byPool(Function<Predicate<Outcome>, @Nullable Double> score) {
        Map<String, Double> scores = new TreeMap<>();
        for (Judged pool : pools) {
            Double value =
                    score.apply(target -> target.verdict().target().pool().equals(pool.pool()));
            if (value != null) {
                scores.put(pool.pool(), value);
            }
        }
        return scores;
    }

    /** Unknown if any pool's is, since that one may be the worst. */
    private @Nullable Double strayShare() {
        double worst = each(score -> Objects.requireNonNullElse(score.strayShare(), Double.NaN))
                .max()
                .orElse(0);
        return Double.isNaN(worst) ? null : worst;
    }

    private @Nullable Double deliveryRate(Predicate<Outcome> among) {
        return share(among, Outcome::delivered);
    }

    private @Nullable Double share(Predicate<Outcome> among, Predicate<Outcome> which) {
        return ratio((double) count(among.and(which)), (double) count(among));
    }

    private @Nullable Double latencyMillis(int percentile, Predicate<Outcome> among) {
        double[] sorted = scored.stream()
                .filter(among)
                .mapToDouble(Outcome::latencyMillis)
                .sorted()
                .toArray();
        return sorted.length == 0 ? null : Rules.percentile(sorted, percentile);
    }

    private long count(Predicate<Outcome> which) {
        return scored.stream().filter(which).count();
    }

    private DoubleStream each(ToDoubleFunction<PoolScore> figure) {
        return pools.stream().map(Judged::score).mapToDouble(figure);
    }

    private static @Nullable Double ratio(double part, double whole) {
        return whole > 0 ? part / whole : null;
    }
}
