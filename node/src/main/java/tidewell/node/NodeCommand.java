package tidewell.node;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tidewell.common.Subcommand;
import tidewell.node.oncall.Release;
import tidewell.node.runtime.HeapGrowth;

/** {@code tidewell node}. */
@Command(name = "node", description = "Runs one node of a cluster until it is stopped.")
public final class NodeCommand implements Subcommand, Callable<Integer> {
    @Parameters(paramLabel = "CONFIG.yaml", description = "The node's config file.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException {
        NodeConfig config;
        Node node;
        try (var _ = StartWatch.ofThisProcess()) {
            config = NodeConfig.read(file);
        }
        NativeLibraries.load(config.data());
        FirstStart.awaitOtherNodes(config, LoggerFactory.getLogger(Node.class)::warn);
        boolean warm = WarmUp.before(config);
        try (var _ = StartWatch.ofThisProcess()) {
            node = Node.start(config);
        }
        if (!warm) {
            node.expectColdCode();
        }
        var stopped = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            node.close();
            stopped.countDown();
        }));
        LoggerFactory.getLogger(Node.class)
                .info(
                        "node {} is up: operators at {}, units at {}, version {}",
                        config.self().id(),
                        config.httpAddress(config.self()),
                        config.self().mqtt(),
                        Release.VERSION);
        HeapGrowth.govern();
        TakeoverWarmUp.start(node.pools());
        stopped.await();
        return 0;
    }
}
