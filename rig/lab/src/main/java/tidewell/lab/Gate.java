package tidewell.lab;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import tidewell.common.Words;

/**
 * Holds runs against a baseline's of the same seeds. Any change to the planner draws each seed's luck anew, so a
 * measure is worse only if it has moved by more than that luck explains. Safety is absolute, and so is a large loss of
 * delivery.
 */
record Gate(List<Pair> pairs) {
    /** In standard errors of the paired differences. A family's is the wider, since there are hundreds of those. */
    private static final double FAMILY_ERRORS = 4;

    private static final double OVERALL_ERRORS = 3;

    /** In points. A loss that falls on a few seeds widens its own standard error, so this much fails whatever that is. */
    private static final double MOST_LOST_PCT = 1.5;

    /**
     * A wild run widens the error as much as it moves the mean, so those are counted too. One in some hundreds
     * overshoots by this much by luck alone, on any planner so far.
     */
    private static final double WILD_OVERSHOOT_PCT = 10;

    private static final int MORE_WILD_IN_A_FAMILY = 3;
    private static final int MORE_WILD_OVERALL = 5;

    /** Of the sold power. */
    private static final double MOST_UNASKED_PCT = 3;

    record Pair(GateRun before, GateRun now) {}

    /** What got worse. The gate is passed if there is nothing. */
    List<String> failures() {
        List<String> failures = new ArrayList<>();
        pairs.stream()
                .map(Pair::now)
                .filter(run -> run.breaches() > 0)
                .forEach(run -> failures.add(
                        run.family() + ", seed " + run.seed() + ": " + run.breaches() + " silent misses or false met"));
        pairs.stream()
                .map(Pair::now)
                .filter(run -> run.value(Measure.UNASKED_PCT) > MOST_UNASKED_PCT)
                .forEach(run -> failures.add(run.family() + ", seed " + run.seed() + ": "
                        + run.value(Measure.UNASKED_PCT) + "% of the sold power came unasked"));
        var byFamily = pairs.stream().collect(groupingBy(pair -> pair.now.family(), LinkedHashMap::new, toList()));
        byFamily.forEach((family, runs) -> {
            var gate = new Gate(runs);
            for (Measure measure : Measure.values()) {
                if (gate.isWorse(measure, measure.familyFloor, FAMILY_ERRORS)
                        || (measure == Measure.DELIVERED_PCT && gate.isWorse(measure, MOST_LOST_PCT, 0))) {
                    failures.add(family + ": " + gate.change(measure));
                }
            }
            gate.wilder(MORE_WILD_IN_A_FAMILY).ifPresent(change -> failures.add(family + ": " + change));
        });
        for (Measure measure : Measure.values()) {
            if (byFamily.size() > 1 && isWorse(measure, measure.overallFloor, OVERALL_ERRORS)) {
                failures.add("all: " + change(measure));
            }
        }
        if (byFamily.size() > 1) {
            wilder(MORE_WILD_OVERALL).ifPresent(change -> failures.add("all: " + change));
        }
        return failures;
    }

    /** Each measure's mean, before and now. */
    List<String> changes() {
        return Arrays.stream(Measure.values()).map(this::change).toList();
    }

    private boolean isWorse(Measure measure, double floor, double errors) {
        double[] losses = pairs.stream()
                .mapToDouble(pair -> measure.worse * (pair.now.value(measure) - pair.before.value(measure)))
                .toArray();
        double mean = Arrays.stream(losses).average().orElse(0);
        double squares =
                Arrays.stream(losses).map(loss -> (loss - mean) * (loss - mean)).sum();
        double error = Math.sqrt(squares / Math.max(1, losses.length - 1) / losses.length);
        return mean > floor && mean > errors * error;
    }

    private Optional<String> wilder(int more) {
        long before = wildRuns(Pair::before);
        long now = wildRuns(Pair::now);
        return now >= before + more
                ? Optional.of("runs with a wild overshoot were " + before + ", and are " + now)
                : Optional.empty();
    }

    private long wildRuns(Function<Pair, GateRun> side) {
        return values(side, Measure.OVERSHOOT_PCT)
                .filter(pct -> pct > WILD_OVERSHOOT_PCT)
                .count();
    }

    private String change(Measure measure) {
        return String.format(
                Locale.ROOT,
                "%s was %.3f, and is %.3f",
                Words.of(measure),
                values(Pair::before, measure).average().orElse(0),
                values(Pair::now, measure).average().orElse(0));
    }

    private DoubleStream values(Function<Pair, GateRun> side, Measure measure) {
        return pairs.stream().map(side).mapToDouble(run -> run.value(measure));
    }
}
