package tidewell.catalog.hosting;

import static java.util.stream.Collectors.groupingBy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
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
            host.nameHeirs(of(directory, host.replicas()));
        }
    }

    /** By log. One that has no leader is left out, and so keeps the heir that it had. */
    private static Map<String, Integer> of(Directory directory, List<ReplicaView> replicas) {
        return of(replicas.stream()
                .filter(view -> view.voters().contains(view.coordinator()))
                .flatMap(view -> directory.poolRow(view.pool()).stream()
                        .map(row -> new Log(
                                view.pool(), Set.copyOf(view.voters()), view.coordinator(), NodeLoads.weight(row))))
                .toList());
    }

    static Map<String, Integer> of(List<Log> logs) {
        Map<String, Integer> heirs = new HashMap<>();
        for (List<Log> fellows : logs.stream().collect(groupingBy(Log::voters)).values()) {
            Map<Integer, Long> loads = new HashMap<>();
            fellows.forEach(log -> loads.merge(log.leader(), log.weight(), Long::sum));
            for (List<Log> lost :
                    fellows.stream().collect(groupingBy(Log::leader)).values()) {
                shareOut(lost, new HashMap<>(loads), heirs);
            }
        }
        return heirs;
    }

    /** The heaviest first, each to the lightest survivor. Ties go by the log's name, or the lowest node would win all. */
    private static void shareOut(List<Log> lost, Map<Integer, Long> loads, Map<String, Integer> heirs) {
        lost.stream()
                .sorted(Comparator.comparingLong(Log::weight).reversed().thenComparing(Log::name))
                .forEachOrdered(log -> log.voters().stream()
                        .filter(node -> node != log.leader())
                        .min(Comparator.comparingLong((Integer node) -> loads.getOrDefault(node, 0L))
                                .thenComparingLong(node -> lot(log, node)))
                        .ifPresent(heir -> {
                            heirs.put(log.name(), heir);
                            loads.merge(heir, TAKEOVER_COST * log.weight(), Long::sum);
                        }));
    }

    private static long lot(Log log, int node) {
        return new SplittableRandom((long) log.name().hashCode() << Integer.SIZE | node).nextLong();
    }
}
