package tidewell.catalog.hosting;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.placement.NodeLoads;
import tidewell.protocol.Clock;

/**
 * Says which replica should lead each log if its leader is lost, so that the survivors are done with their takeovers together.
 *
 * <p>Logs with the same voters are shared out among themselves. Each of those voters sees just the same logs, so all
 * name the same heirs, and need no message for it.
 */
public final class Heirs {
    private static final long EVERY_MILLIS = 1_000;

    /** While a log is taken over it costs this many times what it does afterwards. See journal/decisions/heirs.md. */
    private static final int TAKEOVER_COST = 3;

    /** A node is slow beside another if its ticks are twice as late, and this much more. */
    private static final int SLOW_MARGIN_MILLIS = 5;

    /** A slow node would take several targets' time to take such a log over. */
    private static final long LARGE_WEIGHT = 10_000;

    private record Survivors(List<Integer> all, List<Integer> quick) {}

    record Log(String name, Set<Integer> voters, int leader, long weight) {}

    private final Clock clock;
    private final PoolHost host;
    private long dueMillis = Long.MIN_VALUE;

    public Heirs(Clock clock, PoolHost host) {
        this.clock = clock;
        this.host = host;
    }

    public void tick(Directory directory) {
        if (clock.nowMillis() >= dueMillis) {
            dueMillis = clock.nowMillis() + EVERY_MILLIS;
            host.nameHeirs(of(logs(directory, host.replicas()), host::lateMillisOf));
        }
    }

    /** One that has no leader is left out, and so keeps the heir that it had. */
    private static List<Log> logs(Directory directory, List<ReplicaView> replicas) {
        return replicas.stream()
                .filter(view -> view.voters().contains(view.coordinator()))
                .flatMap(view -> directory.poolRow(view.pool()).stream()
                        .map(row -> new Log(
                                view.pool(), Set.copyOf(view.voters()), view.coordinator(), NodeLoads.weight(row))))
                .toList();
    }

    /** By log. */
    static Map<String, Integer> of(List<Log> logs, IntUnaryOperator lateMillisOfNode) {
        Map<String, Integer> heirs = new HashMap<>();
        for (List<Log> fellows : logs.stream().collect(groupingBy(Log::voters)).values()) {
            Map<Integer, Long> loads = new HashMap<>();
            fellows.forEach(log -> loads.merge(log.leader(), log.weight(), Long::sum));
            for (List<Log> lost :
                    fellows.stream().collect(groupingBy(Log::leader)).values()) {
                shareOut(lost, survivors(lost.getFirst(), lateMillisOfNode), loads, heirs);
            }
        }
        return heirs;
    }

    private static Survivors survivors(Log log, IntUnaryOperator lateMillisOfNode) {
        Map<Integer, Integer> lateMillis = log.voters().stream()
                .filter(node -> node != log.leader())
                .collect(toMap(node -> node, lateMillisOfNode::applyAsInt));
        int leastMillis = lateMillis.values().stream().min(Integer::compare).orElse(0);
        return new Survivors(
                List.copyOf(lateMillis.keySet()),
                lateMillis.entrySet().stream()
                        .filter(node -> node.getValue() <= 2 * leastMillis + SLOW_MARGIN_MILLIS)
                        .map(Map.Entry::getKey)
                        .toList());
    }

    /**
     * The heaviest first, each to the lightest survivor. A slow one leads little, since it has been relieved, and gets no
     * more for that. Its large logs go to a quick one, and it keeps its small ones, since all of them would swamp that too.
     */
    private static void shareOut(
            List<Log> lost, Survivors survivors, Map<Integer, Long> ledWeights, Map<String, Integer> heirs) {
        long heaviest = survivors.all().stream()
                .mapToLong(node -> ledWeights.getOrDefault(node, 0L))
                .reduce(0, Math::max);
        Map<Integer, Long> loads = survivors.all().stream()
                .collect(toMap(
                        node -> node,
                        node -> survivors.quick().contains(node) ? ledWeights.getOrDefault(node, 0L) : heaviest));
        lost.stream()
                .sorted(Comparator.comparingLong(Log::weight).reversed().thenComparing(Log::name))
                .forEachOrdered(log -> lightest(survivors.all(), loads, log).ifPresent(first -> {
                    List<Integer> able = log.weight() >= LARGE_WEIGHT ? survivors.quick() : survivors.all();
                    heirs.put(log.name(), lightest(able, loads, log).orElseThrow());
                    loads.merge(first, TAKEOVER_COST * log.weight(), Long::sum);
                }));
    }

    /** Ties go by the log's name, or the lowest node would win all. */
    private static Optional<Integer> lightest(List<Integer> nodes, Map<Integer, Long> loads, Log log) {
        return nodes.stream()
                .min(Comparator.comparingLong((Integer node) -> loads.getOrDefault(node, 0L))
                        .thenComparingLong(node -> lot(log, node)));
    }

    private static long lot(Log log, int node) {
        return new SplittableRandom((long) log.name().hashCode() << Integer.SIZE | node).nextLong();
    }
}
