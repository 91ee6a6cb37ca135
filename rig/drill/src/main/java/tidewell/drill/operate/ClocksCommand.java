package tidewell.drill.operate;

import java.io.StringWriter;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidewell.drill.client.ClockReadings;
import tidewell.drill.client.ClusterWatch;
import tidewell.drill.support.LongCommand;
import tidewell.drill.support.Progress;

@Command(name = "clocks", description = "Prints how far each node's wall clock is ahead of this machine's.")
final class ClocksCommand extends LongCommand {
    private static final int ROUNDS = 50;

    @Mixin
    private NodeList nodes = new NodeList();

    @Override
    protected boolean run(Progress progress) throws InterruptedException {
        try (var watch = new ClusterWatch(nodes.clients())) {
            watch.awaitAllNodes();
            for (int round = 0; round < ROUNDS; round++) {
                watch.refresh(Set.copyOf(watch.allNodes()), Duration.ofSeconds(1));
            }
            var table = new StringWriter();
            ClockReadings.write(table, watch, Map.of());
            progress.say(table.toString().strip());
            return true;
        }
    }
}
