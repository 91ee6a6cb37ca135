package tidewell.drill.local;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.drill.support.EventLog;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;

/** Restarts nodes that end by themselves, and logs each time as a {@code crash}, so that a history is still made. Warns of a start that hangs. */
public final class Supervisor implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int MAX_RESTARTS = 5;

    private final Tasks tasks = Tasks.dedicated("supervisor");

    public Supervisor(LocalCluster cluster, EventLog log, Consumer<String> warnings) {
        cluster.nodes()
                .forEach(node -> tasks.start(() -> supervise(
                        node,
                        new StartCheck(node, () -> cluster.answers(node.id()), () -> cluster.warmsUp(node.id())),
                        log,
                        warnings)));
    }

    private static void supervise(LocalNode node, StartCheck start, EventLog log, Consumer<String> warnings)
            throws IOException, InterruptedException {
        for (int restarts = 0; restarts < MAX_RESTARTS; ) {
            Thread.sleep(PERIOD);
            node.measure();
            start.look().ifPresent(warnings);
            Optional<String> crash = node.recover();
            if (crash.isPresent()) {
                restarts++;
                log.onNode("crash", node.id(), "", WallClock.nowMicros(), WallClock.nowMicros(), "restarted");
                warnings.accept(crash.get());
            }
        }
        warnings.accept("node " + node.id() + " keeps crashing, and will not be restarted again");
    }

    @Override
    public void close() {
        tasks.close();
    }
}
