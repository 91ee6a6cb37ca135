package tidewell.checker;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleUnaryOperator;

/** What some of the large tables say about one pool. Summaries add up, in any order. */
final class PoolSummary {
    final PowerSums power = new PowerSums();
    /** By shard, with the pool's own under {@link LogSummary#NO_SHARD}. */
    final NavigableMap<Integer, LogSummary> logs = new TreeMap<>();
    /** What the delivery records add up to, by interval of the run. */
    final NavigableMap<Integer, Double> recordedKwSeconds = new TreeMap<>();
    /** The epochs whose revision 0 has commands in the settlement, whether or not any arrived. */
    final NavigableSet<Long> epochsWithFirstCommands = new TreeSet<>();

    LogSummary log(int shard) {
        return logs.computeIfAbsent(shard, _ -> new LogSummary());
    }

    /** Moves the times that are compared between machines to another clock. Power stays on its simulator's ticks. */
    void retime(DoubleUnaryOperator clock) {
        logs.values().forEach(log -> log.retime(clock));
    }

    void add(PoolSummary other) {
        other.power.byTick.forEach(power::add);
        other.logs.forEach((shard, log) -> log(shard).add(log));
        other.recordedKwSeconds.forEach((interval, energy) -> recordedKwSeconds.merge(interval, energy, Double::sum));
        epochsWithFirstCommands.addAll(other.epochsWithFirstCommands);
    }
}
