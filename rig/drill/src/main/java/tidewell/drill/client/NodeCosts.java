package tidewell.drill.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.common.TableWriter;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.Usage;
import tidewell.drill.support.WallClock;

/** What the nodes used: {@code nodes.csv}. CPU counts up to the last target, from the first and from the end of the cold start. */
public final class NodeCosts {
    private static final List<String> COLUMNS =
            List.of("node", "pools", "cpu_s", "peak_rss_mb", "disk_bytes", "warm_cpu_s");

    private final RemoteCluster cluster;
    private final IntFunction<Usage> meter;
    private final Map<String, List<Integer>> replicasAtFirstTarget = new ConcurrentHashMap<>();
    private List<Usage> atFirstTarget;
    private @Nullable List<Usage> whenWarm;
    private List<Usage> atLastTarget;

    public NodeCosts(RemoteCluster cluster, IntFunction<Usage> meter) {
        this.cluster = cluster;
        this.meter = meter;
        atFirstTarget = read();
        atLastTarget = atFirstTarget;
    }

    public void measure(Timetable times) throws InterruptedException {
        WallClock.sleepUntil(times.at(times.scenario().firstTargetSeconds()));
        atFirstTarget = read();
        cluster.groups()
                .forEach(group ->
                        replicasAtFirstTarget.put(group, cluster.watch().replicas(group)));
        List<Usage> warm = null;
        if (times.scenario().warmSeconds() < times.scenario().lastTargetSeconds()) {
            WallClock.sleepUntil(times.at(times.scenario().warmSeconds()));
            warm = read();
        }
        WallClock.sleepUntil(times.at(times.scenario().lastTargetSeconds()));
        atLastTarget = read();
        whenWarm = warm;
    }

    private double cpuSecondsSince(List<Usage> start, int node) {
        return atLastTarget.get(node).cpuTime().minus(start.get(node).cpuTime()).toMillis() / 1e3;
    }

    private List<Usage> read() {
        return cluster.watch().allNodes().stream().map(meter::apply).toList();
    }

    public void write(Path folder) {
        List<Usage> now = read();
        try (var table = TableWriter.create(folder.resolve("nodes.csv"), COLUMNS)) {
            for (int node : cluster.watch().allNodes()) {
                String pools = cluster.groups().stream()
                        .filter(group -> replicasAtFirstTarget
                                .getOrDefault(group, cluster.watch().replicas(group))
                                .contains(node))
                        .map(group -> group.replace(ClusterWatch.SHARD_MARK, '/'))
                        .collect(Collectors.joining(" "));
                table.whole(node)
                        .text(pools)
                        .number(cpuSecondsSince(atFirstTarget, node))
                        .whole(now.get(node).peakResidentMib())
                        .whole(now.get(node).diskBytes())
                        .number(whenWarm == null ? Double.NaN : cpuSecondsSince(whenWarm, node))
                        .endRow();
            }
        }
    }
}
