package tidewell.node;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.StoredNodes;
import tidewell.common.TextFiles;

/** Holds a node's start for a {@link Rehearsal}, where that is worth it, and only while no pool waits for the node. */
final class WarmUp {
    /** Cold code keeps up with a smaller fleet. */
    private static final int WORTHWHILE_UNITS = 30_000;

    private static final Duration LONGEST = Duration.ofSeconds(60);
    private static final Duration LONGEST_CLEARING = Duration.ofSeconds(2);
    private static final Duration ASKING_GAP = Duration.ofMillis(200);
    private static final String DONE = "is done";
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private WarmUp() {}

    /** Says whether a rehearsal was played to its end. */
    static boolean before(NodeConfig config) throws InterruptedException {
        return before(config, () -> ServiceLoader.load(Rehearsal.class).findFirst());
    }

    static boolean before(NodeConfig config, Supplier<Optional<Rehearsal>> source) throws InterruptedException {
        Directory stored = StoredNodes.directoryIn(config.data().resolve("catalog"), config.founders());
        if (!config.warmUp().orElse(units(stored) >= WORTHWHILE_UNITS)
                || !MajorityPartners.areEnough(config.self().id(), stored)) {
            return false;
        }
        // A node that has run may hold pools that its copy of the directory lacks.
        if (stored.poolRows().isEmpty() && DataFolder.isClaimed(config)) {
            return false;
        }
        // A start that will be refused its folder is refused now.
        try (var _ = DataFolder.hold(config);
                var partners = new MajorityPartners(config, stored)) {
            Optional<Rehearsal> rehearsal = source.get();
            if (rehearsal.isEmpty() || !partners.canDoWithout()) {
                return false;
            }
            LOG.info(
                    "node {} warms up for {} s at most, unless it is needed",
                    config.self().id(),
                    LONGEST.toSeconds());
            String how = play(rehearsal.get(), config, stored, partners);
            LOG.info("the warm-up {}", how);
            // Its remains would otherwise count as live, and the heap would grow past them.
            System.gc();
            return how.startsWith(DONE);
        } catch (IOException stuck) {
            throw TextFiles.unwritable(config.data(), stuck);
        }
    }

    private static long units(Directory stored) {
        return stored.poolRows().stream()
                .filter(Directory::isPool)
                .mapToLong(pool -> pool.getUnits())
                .sum();
    }

    /** Says how it ended. */
    private static String play(Rehearsal rehearsal, NodeConfig config, Directory stored, MajorityPartners partners)
            throws InterruptedException {
        var end = new CompletableFuture<String>()
                .completeOnTimeout("has used up its time", LONGEST.toMillis(), TimeUnit.MILLISECONDS);
        Thread.ofPlatform().name("warm-up").daemon().start(() -> watch(partners, end));
        PrintStream log = System.err;
        // What the throwaway nodes say would be taken for this one's words.
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        Thread stage = Thread.ofPlatform().name("rehearsal").daemon().start(() -> {
            try {
                rehearsal.play(config.tls().isPresent(), port -> isInUse(port, config, stored), end);
                end.complete(DONE);
            } catch (IOException | InterruptedException | RuntimeException | LinkageError failure) {
                end.complete("failed, so the first targets may be slow: " + failure);
            }
        });
        try {
            String how = end.join();
            return stage.join(LONGEST_CLEARING) ? how : how + ", and is slow to stop: the next lines may be its own";
        } finally {
            System.setErr(log);
        }
    }

    private static void watch(MajorityPartners partners, CompletableFuture<String> end) {
        while (!end.isDone() && partners.canDoWithout()) {
            LockSupport.parkNanos(ASKING_GAP.toNanos());
        }
        end.complete("ends early, since another node is not ready");
    }

    private static boolean isInUse(int port, NodeConfig config, Directory stored) {
        return config.iec104Port().equals(Optional.of(port))
                || Stream.concat(Stream.of(config.self()), stored.nodes().stream())
                        .anyMatch(
                                node -> port == node.peerPort() || port == node.httpPort() || port == node.mqttPort());
    }
}
