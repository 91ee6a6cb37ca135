package tidewell.lab;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import tidewell.input.Words;

/**
 * Holds runs against a baseline's of the same seeds. Any change to the planner draws each seed's luck anew, so a
 * measure is worse only if it has moved by more than that luck explains. Safety is absolute.
 */
record Gate(List<Pair> pairs) {
    /** In standard errors of the paired differences. A family's is the wider, since there are hundreds of those. */
    private static final double FAMILY_ERRORS = 4;

    private static final double OVERALL_ERRORS = 3;

    /** One wild run widens the error as much as it moves the mean, so a family's worst overshoot has a ceiling too. */
    private static final double WILD_TIMES = 2;

    private static final double WILD_POINTS = 10;

    record Pair(GateRun before, GateRun now) {}

    /** What got worse. The gate is passed if there is nothing. */
    List<String> failures() {
        List<String> failures = new ArrayList<>();
        pairs.stream()
                .map(Pair::now)
                .filter(run -> run.breaches() > 0)
                .forEach(run -> failures.add(
                        run.family() + ", seed " + run.seed() + ": " + run.breaches() + " silent misses or false met"));
        var byFamily = pairs.stream().collect(groupingBy(pair -> pair.now.family(), LinkedHashMap::new, toList()));
        byFamily.forEach((family, runs) -> {
            var gate = new Gate(runs);
            for (Measure measure : Measure.values()) {
                if (gate.isWorse(measure, measure.familyFloor, FAMILY_ERRORS)) {
                    failures.add(family + ": " + gate.change(measure));
                }
            }
            double before = gate.worstOvershoot(Pair::before);
            double now = gate.worstOvershoot(Pair::now);
            if (now > WILD_TIMES * before + WILD_POINTS) {
                failures.add(family + ": the worst " + change(Measure.OVERSHOOT_PCT, before, now));
            }
        });
        for (Measure measure : Measure.values()) {
            if (byFamily.size() > 1 && isWorse(measure, measure.overallFloor, OVERALL_ERRORS)) {
                failures.add("all: " + change(measure));
            }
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

    private double worstOvershoot(Function<Pair, GateRun> side) {
        return values(side, Measure.OVERSHOOT_PCT).max().orElse(0);
    }

    private String change(Measure measure) {
        return change(
                measure,
                values(Pair::before, measure).average().orElse(0),
                values(Pair::now, measure).average().orElse(0));
    }

    private static String change(Measure measure, double before, double now) {
        return String.format(Locale.ROOT, "%s was %.3f, and is %.3f", Words.of(measure), before, now);
    }

    private DoubleStream values(Function<Pair, GateRun> side, Measure measure) {
        return pairs.stream().map(side).mapToDouble(run -> run.value(measure));
    }
}
