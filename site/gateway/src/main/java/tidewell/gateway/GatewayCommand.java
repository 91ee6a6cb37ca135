package tidewell.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidewell.common.Address;
import tidewell.common.Durable;
import tidewell.common.FolderLock;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.common.Yaml;
import tidewell.gateway.api.HttpApi;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.FileStore;
import tidewell.gateway.journal.SharedJournal;
import tidewell.link.BootClock;
import tidewell.link.Complaints;
import tidewell.link.NodeLinks;
import tidewell.protocol.Background;
import tidewell.web.identity.Credentials;

/** {@code tidewell gateway}. */
@Command(name = "gateway", description = "Runs the agent for all the batteries behind a maker's web API.")
public final class GatewayCommand implements Subcommand, Callable<Integer> {
    /** How long a stop waits for the releases, beyond the API's delay. */
    private static final int LINGER_MILLIS = 10_000;

    @Parameters(paramLabel = "FILE", description = "The YAML file that describes the maker's API.")
    private Path file = Path.of("");

    @Option(
            names = "--nodes",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The MQTT addresses of any nodes, in place of the file's.")
    private List<String> nodes = List.of();

    @Option(names = "--journal", paramLabel = "DIR", description = "The journal's folder, in place of the file's.")
    private @Nullable Path journalFolder;

    @Override
    public Integer call() throws InterruptedException {
        MakerFile maker = MakerFile.read(file);
        List<UnitRow> rows = UnitRow.read(maker.beside(maker.settings().units()), maker.maker());
        nodes.forEach(Address::parse);
        List<String> firstNodes = nodes.isEmpty()
                ? maker.settings().nodes().stream().map(Yaml::text).toList()
                : nodes;
        if (firstNodes.isEmpty()) {
            throw new InputException(file + ": the key nodes is missing. Add it, or give --nodes.");
        }
        Path folder = journalFolder == null ? maker.beside(maker.settings().journal()) : journalFolder;
        try (var _ = FolderLock.take(Durable.createFolder(folder))
                .orElseThrow(() -> new InputException("another gateway is using " + folder + ". Stop it first."))) {
            serve(maker, rows, firstNodes, new FileStore(folder.resolve("journal")));
        } catch (IOException problem) {
            throw new InputException("the journal in " + folder + " cannot be opened: " + problem, problem);
        }
        return 0;
    }

    private static void serve(MakerFile maker, List<UnitRow> rows, List<String> nodes, FileStore store)
            throws IOException, InterruptedException {
        Logger log = LoggerFactory.getLogger(Gateway.class);
        LongSupplier clockMillis = BootClock.millis();
        var complaints = new Complaints(log, clockMillis);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("gateway").factory());
        Executor thread = task -> timer.execute(Background.task("the gateway", task));
        String tls = maker.settings().tls();
        Credentials credentials = NodeLinks.follow(tls == null ? null : maker.beside(tls), complaints);
        var api = new HttpApi(maker, thread, clockMillis, complaints);
        var journal = new SharedJournal(
                store, Executors.newSingleThreadExecutor(), thread, System::currentTimeMillis, complaints);
        var chance = new SecureRandom();
        // A maker may run several gateways, and a second connection would push the first out if it had the same id.
        String clientId = "gateway-" + Long.toHexString(chance.nextLong());
        var gateway = new Gateway(
                maker,
                rows,
                nodes,
                new Gateway.Parts(
                        api,
                        listener -> new NodeLinks(clientId, credentials, thread, listener, complaints),
                        journal,
                        clockMillis,
                        chance,
                        complaints));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (!stop(gateway, timer, LINGER_MILLIS + 2L * maker.commandDelayMillis())) {
                complaints.accept(
                        "stopping, though some batteries may still have a load. The next start releases them");
            }
        }));
        every(timer, Background.task("the gateway", gateway::tick));
        api.stream(gateway::streamed);
        log.info("serving {} units of {}", rows.size(), maker.maker());
        new CountDownLatch(1).await();
    }

    /** With a delay and not at a rate, so that a gateway which is short of time still hears its commands. */
    private static void every(ScheduledExecutorService timer, Runnable task) {
        var _ = timer.scheduleWithFixedDelay(task, 0, Gateway.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static boolean stop(Gateway gateway, ScheduledExecutorService timer, long patienceMillis) {
        var safe = new CompletableFuture<Boolean>();
        timer.execute(gateway::stop);
        every(timer, () -> {
            if (gateway.safeToExit()) {
                safe.complete(true);
            }
        });
        return safe.completeOnTimeout(false, patienceMillis, TimeUnit.MILLISECONDS)
                .join();
    }
}
