package tidewell.desk.offer;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.protocol.Award;

/** Sets the fleet and the limits of each past moment against today's, for one direction. */
final class PastFleet {
    /** A change reaches the figures within this time, and so do the reports of units that are back. */
    private static final int SETTLING_SECONDS = 15;

    /** With less of its ratings than this, before and now, a pool had been taken out of service. */
    private static final double IN_SERVICE_SHARE = 0.5;

    private final PastConditions conditions;
    private final double todayKw;

    /** From each of these seconds on. */
    private final NavigableMap<Long, Double> ratedKw;

    /** What has left since each of these seconds, and is not back. New units make up for none of it. */
    private final NavigableMap<Long, Double> leftKw;

    /** The figures themselves show what had left before that. */
    private final double mostLeftLatelyKw;

    private final NavigableMap<Long, Double> mostRatedKwSoFar = new TreeMap<>();
    private final Map<Long, Double> withheldKwByQuarter = new HashMap<>();

    PastFleet(PastConditions conditions, Way way, double todayKw) {
        this.conditions = conditions;
        this.todayKw = todayKw;
        ratedKw = before(Stream.concat(conditions.changed().stream(), conditions.joined().stream()), way, todayKw);
        leftKw = before(conditions.changed().stream(), way, 0);
        mostLeftLatelyKw = leftKw.tailMap(conditions.latelySecond()).values().stream()
                .reduce(at(leftKw, conditions.latelySecond()), Math::max);
        double mostKw = 0;
        for (var step : ratedKw.entrySet()) {
            mostKw = Math.max(mostKw, step.getValue());
            mostRatedKwSoFar.put(step.getKey(), mostKw);
        }
        conditions.withheld().forEach(step -> withheldKwByQuarter.put(step.second(), step.kw(way)));
    }

    /** The desk itself had taken the units away, so the figures of that time say nothing of the pool. */
    boolean wasAway(long second) {
        return isOutOfService(second - SETTLING_SECONDS)
                || isOutOfService(second + SETTLING_SECONDS)
                || conditions.tests().stream()
                        .anyMatch(test -> second > test.fromSecond() - SETTLING_SECONDS
                                && second < test.untilSecond() + SETTLING_SECONDS);
    }

    /** A pool that has yet to get its units has not lost them. */
    private boolean isOutOfService(long second) {
        return at(ratedKw, second) < IN_SERVICE_SHARE * Math.min(todayKw, at(mostRatedKwSoFar, second));
    }

    /** The units that have left since may have been the best, so all their ratings go. */
    Power withoutThoseThatLeft(Power had, long second) {
        double kw = Math.min(at(leftKw, second), mostLeftLatelyKw);
        return kw < 0.001 ? had : new Power(had.kw() - kw, Power.Cause.RATINGS);
    }

    /** Of the ratings, by the grid's limits of that time. */
    double allowedShare(long second) {
        double withheldKw =
                withheldKwByQuarter.getOrDefault(second - Math.floorMod(second, Award.QUARTER_SECONDS), 0.0);
        return withheldKw == 0 ? 1 : Math.clamp(1 - withheldKw / Math.max(withheldKw, at(ratedKw, second)), 0, 1);
    }

    /** The values that these steps took to today's. */
    private static NavigableMap<Long, Double> before(Stream<PastConditions.Step> steps, Way way, double todayKw) {
        var values = new TreeMap<Long, Double>();
        double kw = todayKw;
        for (PastConditions.Step step : steps.sorted(Comparator.comparingLong(PastConditions.Step::second))
                .toList()
                .reversed()) {
            values.putIfAbsent(step.second(), kw);
            kw -= step.kw(way);
        }
        values.put(Long.MIN_VALUE, kw);
        return values;
    }

    private static double at(NavigableMap<Long, Double> steps, long second) {
        return Optional.ofNullable(steps.floorEntry(second)).orElseThrow().getValue();
    }
}
