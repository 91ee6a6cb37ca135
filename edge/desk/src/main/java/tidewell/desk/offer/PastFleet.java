package tidewell.desk.offer;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.protocol.Award;

/** Sets the fleet and the limits of each past moment against today's, for one direction. */
final class PastFleet {
    /** A change reaches the figures within this time, and so do the reports of units that are back. */
    private static final int SETTLING_SECONDS = 15;

    /** With less of its ratings than this, before and now, a pool had been taken out of service. */
    private static final double IN_SERVICE_SHARE = 0.5;

    private final PastConditions conditions;
    private final double todayKw;

    /** The figures themselves show what was lost before that. */
    private final double mostLatelyKw;

    /** From each of these seconds on. */
    private final NavigableMap<Long, Double> ratedKw = new TreeMap<>();

    private final NavigableMap<Long, Double> mostRatedKwSoFar = new TreeMap<>();
    private final Map<Long, Double> withheldKwByQuarter = new HashMap<>();

    PastFleet(PastConditions conditions, Way way, double todayKw) {
        this.conditions = conditions;
        this.todayKw = todayKw;
        double kw = todayKw
                - conditions.added().stream().mapToDouble(step -> step.kw(way)).sum();
        double mostKw = kw;
        ratedKw.put(Long.MIN_VALUE, kw);
        mostRatedKwSoFar.put(Long.MIN_VALUE, kw);
        for (PastConditions.Step step : conditions.added()) {
            kw += step.kw(way);
            mostKw = Math.max(mostKw, kw);
            ratedKw.put(step.second(), kw);
            mostRatedKwSoFar.put(step.second(), mostKw);
        }
        mostLatelyKw = ratedKw.tailMap(conditions.latelySecond()).values().stream()
                .reduce(at(ratedKw, conditions.latelySecond()), Math::max);
        conditions.withheld().forEach(step -> withheldKwByQuarter.put(step.second(), step.kw(way)));
    }

    /** The desk itself had taken the units away, so the figures of that time say nothing of the pool. */
    boolean wasAway(long second) {
        double leastKw = Math.min(at(ratedKw, second - SETTLING_SECONDS), at(ratedKw, second + SETTLING_SECONDS));
        return leastKw < IN_SERVICE_SHARE * Math.min(todayKw, at(mostRatedKwSoFar, second))
                || conditions.tests().stream()
                        .anyMatch(test -> second > test.fromSecond() - SETTLING_SECONDS
                                && second < test.untilSecond() + SETTLING_SECONDS);
    }

    /** The units that have left since may have been the best, so all their ratings go. */
    Power withoutThoseThatLeft(Power had, long second) {
        double leftKw = Math.min(at(ratedKw, second), mostLatelyKw) - todayKw;
        return leftKw < 0.001 ? had : new Power(had.kw() - leftKw, Power.Cause.RATINGS);
    }

    /** Of the ratings, by the grid's limits of that time. */
    double allowedShare(long second) {
        double withheldKw =
                withheldKwByQuarter.getOrDefault(second - Math.floorMod(second, Award.QUARTER_SECONDS), 0.0);
        return withheldKw == 0 ? 1 : Math.clamp(1 - withheldKw / Math.max(withheldKw, at(ratedKw, second)), 0, 1);
    }

    private static double at(NavigableMap<Long, Double> steps, long second) {
        return Optional.ofNullable(steps.floorEntry(second)).orElseThrow().getValue();
    }
}
