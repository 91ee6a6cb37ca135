package tidewell.drill.client;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.Usage;
import tidewell.drill.support.WallClock;
import tidewell.input.TableWriter;

/** What the nodes used: {@code nodes.csv}. CPU counts from the first target to the last. */
public final class NodeCosts {
    private static final List<String> COLUMNS = List.of("node", "pools", "cpu_s", "peak_rss_mb", "disk_bytes");

    private final RemoteCluster cluster;
    private final IntFunction<Usage> meter;
    private final Map<String, List<Integer>> replicasAtFirstTarget = new ConcurrentHashMap<>();
    private List<Usage> atFirstTarget;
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
        WallClock.sleepUntil(times.at(times.scenario().lastTargetSeconds()));
        atLastTarget = read();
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
                var cpu = atLastTarget
                        .get(node)
                        .cpuTime()
                        .minus(atFirstTarget.get(node).cpuTime());
                table.whole(node)
                        .text(pools)
                        .number(cpu.toMillis() / 1e3)
                        .whole(now.get(node).peakResidentMib())
                        .whole(now.get(node).diskBytes())
                        .endRow();
            }
        }
    }
}
