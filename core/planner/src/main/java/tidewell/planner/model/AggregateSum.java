package tidewell.planner.model;

import java.util.List;
import java.util.stream.IntStream;

/** Adds up the aggregates of two groups of units, such as shards. */
public final class AggregateSum {
    private AggregateSum() {}

    public static Aggregate of(Aggregate one, Aggregate other) {
        return new Aggregate(
                sum(one.up(), other.up()),
                sum(one.down(), other.down()),
                one.heldWatts() + other.heldWatts(),
                sum(one.forecastWatts(), other.forecastWatts()),
                sum(one.unexplainedWatts(), other.unexplainedWatts()),
                one.countedOffWatts() + other.countedOffWatts(),
                Math.max(one.wantedFenceMillis(), other.wantedFenceMillis()),
                Math.round(Math.hypot((double) one.doubtWatts(), (double) other.doubtWatts())),
                0,
                one.stray().plus(other.stray()));
    }

    private static Aggregate.Side sum(Aggregate.Side one, Aggregate.Side other) {
        return new Aggregate.Side(
                        one.usableWatts() + other.usableWatts(),
                        one.lastingWatts() + other.lastingWatts(),
                        one.availableWatts() + other.availableWatts(),
                        one.absentWatts() + other.absentWatts(),
                        one.doubtedWatts() + other.doubtedWatts(),
                        one.ratedWatts() + other.ratedWatts(),
                        one.reachableWatts() + other.reachableWatts())
                .with(one.withheld().plus(other.withheld()));
    }

    private static List<Long> sum(List<Long> one, List<Long> other) {
        return IntStream.range(0, Math.max(one.size(), other.size()))
                .mapToObj(step -> Aggregate.at(one, step) + Aggregate.at(other, step))
                .toList();
    }
}
