package tidewell.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import tidewell.drill.local.LocalNode;
import tidewell.drill.support.Timetable;
import tidewell.drill.support.WallClock;
import tidewell.input.TableWriter;

/** What the nodes used: {@code nodes.csv}. */
final class NodeCosts {
    private static final List<String> COLUMNS = List.of("node", "pools", "cpu_s", "peak_rss_mb", "disk_bytes");

    private final Rig rig;
    private List<Duration> cpuAtFirstTarget;
    private List<Duration> cpuAtLastTarget;

    NodeCosts(Rig rig) {
        this.rig = rig;
        cpuAtFirstTarget = cpuTimes();
        cpuAtLastTarget = cpuAtFirstTarget;
    }

    void measure(Timetable times) throws InterruptedException {
        WallClock.sleepUntil(times.at(times.scenario().firstTargetSeconds()));
        cpuAtFirstTarget = cpuTimes();
        WallClock.sleepUntil(times.at(times.scenario().lastTargetSeconds()));
        cpuAtLastTarget = cpuTimes();
    }

    private List<Duration> cpuTimes() {
        return rig.local().nodes().stream().map(LocalNode::cpuTime).toList();
    }

    void write(Path folder) throws IOException {
        try (var table = TableWriter.create(folder.resolve("nodes.csv"), COLUMNS)) {
            for (LocalNode node : rig.local().nodes()) {
                String pools = rig.remote().pools().stream()
                        .filter(pool -> rig.remote().watch().replicas(pool).contains(node.id()))
                        .collect(Collectors.joining(" "));
                Duration cpu = cpuAtLastTarget.get(node.id()).minus(cpuAtFirstTarget.get(node.id()));
                table.whole(node.id())
                        .text(pools)
                        .number(cpu.toMillis() / 1e3)
                        .whole(node.peakResidentKib() / 1_024)
                        .whole(node.diskBytes())
                        .endRow();
            }
        }
    }
}
