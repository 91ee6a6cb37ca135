package tidewell.drill;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.common.PoolRow;
import tidewell.drill.local.Jvms;
import tidewell.drill.local.LocalCluster;
import tidewell.drill.local.LocalNode;
import tidewell.drill.local.Ports;
import tidewell.drill.local.Sizing;
import tidewell.drill.local.Supervisor;
import tidewell.drill.support.DrillFailure;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;
import tidewell.drill.support.WallClock;
import tidewell.scenario.Recipe;
import tidewell.scenario.Scenario;

@Command(
        name = "local",
        description = "Starts a fresh cluster with a simulated fleet on this machine, and keeps it up until Ctrl-C.")
public final class LocalCommand extends LongCommand {
    /** A person types more slowly than a grid operator sends. */
    private static final Duration KEEP_TARGET = Duration.ofMinutes(5);

    /** A much smaller pool may have no quick commercial unit, and home systems alone reach little by the deadline. */
    private static final int UNITS_PER_POOL = 500;

    private static final int FEWEST_POOLS = 3;
    private static final int MOST_POOLS = 12;

    /** Real hardware reaches about a third of its nameplate from rest by the deadline, so a pool sells less than that. */
    private static final double NAMEPLATE_RATIO = 4.5;

    @Option(names = "--units", paramLabel = "N", defaultValue = "6000", description = "Default: ${DEFAULT-VALUE}.")
    private int units;

    @Option(names = "--nodes", paramLabel = "N", defaultValue = "3", description = "Default: ${DEFAULT-VALUE}.")
    private int nodes;

    @Option(names = "--replicas", paramLabel = "N", defaultValue = "3", description = "Default: ${DEFAULT-VALUE}.")
    private int replicas;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            defaultValue = "out/local",
            description = "For configs, logs and data, which each start replaces (default: ${DEFAULT-VALUE}).")
    private Path dir;

    // Lets several clusters share a machine; there is no gain to measure. Off by default, since the manual's commands
    // expect the usual ports. Turn it on when those are taken. No journal entry.
    @Option(
            names = "--any-ports",
            description = "Pick free ports, in place of 7100, 7200, 7300 and up, and serve no IEC 104.")
    private boolean anyPorts;

    @Mixin
    private final HardwareOption hardware = new HardwareOption();

    @Override
    protected boolean run(Progress progress) throws IOException, InterruptedException {
        int pools = Math.clamp(units / UNITS_PER_POOL, Math.clamp(units, 1, FEWEST_POOLS), MOST_POOLS);
        Recipe recipe = hardware.named("calm")
                .with("units", units)
                .with("nodes", nodes)
                .with("replicas", replicas)
                .with("pools", pools)
                .with("largest_pool", Math.max(1, Math.ceilDiv(units, pools)))
                .with("nameplate_ratio", NAMEPLATE_RATIO);
        Scenario scenario = recipe.generate();
        Sizing sizing = Sizing.of(scenario);
        LocalCluster.PortSource ports = anyPorts ? _ -> Ports.anyFree() : Ports::usual;
        try (var folder = HistoryFolder.claim(dir);
                var rig = Rig.start(
                        new Rig.Plan(
                                recipe.writeTo(HistoryFolder.generated(dir)),
                                scenario,
                                new Jvms(sizing),
                                folder.cluster(),
                                ports,
                                List.of(),
                                false),
                        progress);
                var _ = new Supervisor(rig.local(), new EventLog(), progress::warn)) {
            rig.remote().enrolment().keepTargetsFor(KEEP_TARGET);
            rig.local().simulators().start(WallClock.nowMicros());
            progress.say(guide(rig.local(), scenario.pools().getFirst()));
            Optional<String> crash = Optional.empty();
            while (crash.isEmpty()) {
                Thread.sleep(Duration.ofSeconds(1));
                crash = rig.local().simulators().crash();
            }
            throw new DrillFailure(crash.get());
        }
    }

    private static String guide(LocalCluster cluster, PoolRow pool) {
        URI first = cluster.httpAddresses().getFirst();
        var nodes = new StringBuilder();
        for (LocalNode node : cluster.nodes()) {
            OptionalInt station = cluster.iec104Port(node.id());
            nodes.append("  node %s  %s  MQTT %s%s  process %s\n"
                    .formatted(
                            node.id(),
                            cluster.httpAddresses().get(node.id()),
                            cluster.mqttAddress(node.id()),
                            station.isPresent() ? "  IEC 104 " + Ports.HOST + ":" + station.getAsInt() : "",
                            node.pid()));
        }
        return """

                The cluster is up. Its dashboard is at %1$s/
                %2$s
                Send %3$s a target (raise seq for each new one). It is followed for %5$s minutes:
                  curl %1$s/v1/pools/%3$s/targets -H 'Content-Type: application/json' -d '{"seq": 1, "target_kw": %4$s}'
                See it delivered, follow notices, and read the epoch's record:
                  curl %1$s/v1/status
                  curl -N %1$s/v1/notices
                  curl %1$s/v1/pools/%3$s/epochs/1

                Kill or pause a node's process to see a failover. A killed node is restarted. Ctrl-C stops everything.\
                """.formatted(first, nodes, pool.name(), pool.soldWatts() / 2_000, KEEP_TARGET.toMinutes());
    }
}
