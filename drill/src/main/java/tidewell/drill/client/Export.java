package tidewell.drill.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidewell.drill.support.Folders;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.web.NodeClient;

/** Fetches {@code epochs.csv} and {@code settlement/} from a cluster. */
public final class Export {
    private static final int MAX_POOLS_AT_ONCE = 12;
    /** A node with a fresh disk refuses until it has the whole record. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);

    private static final Duration RETRY_GAP = Duration.ofMillis(200);
    private static final int MAX_ERROR_BYTES = 500;

    private final RemoteCluster cluster;
    private final Predicate<String> settled;
    private final Consumer<String> warnings;
    private final Semaphore downloads = new Semaphore(MAX_POOLS_AT_ONCE);

    private Export(RemoteCluster cluster, Predicate<String> settled, Consumer<String> warnings) {
        this.settled = settled;
        this.cluster = cluster;
        this.warnings = warnings;
    }

    /**
     * Fetches every pool's revisions, and the settlement of those that are {@code settled} here. A pool that no node
     * will export gets a warning and no rows, which the checker then counts against it.
     */
    public static void write(RemoteCluster cluster, Predicate<String> settled, Path folder, Consumer<String> warnings)
            throws IOException, InterruptedException {
        var export = new Export(cluster, settled, warnings);
        Path settlement = Files.createDirectories(folder.resolve("settlement"));
        Path revisions = Files.createTempDirectory(folder, "revisions");
        try (var tasks = Tasks.dedicated("export")) {
            for (String pool : cluster.pools()) {
                export.downloads.acquire();
                tasks.start(() -> export.fetchPool(pool, settlement, revisions));
            }
            tasks.finish();
            join(revisions, folder.resolve("epochs.csv"));
        } finally {
            Folders.delete(revisions);
        }
    }

    /** Revisions come second, so that they include every one that the settlement rows name. */
    private void fetchPool(String pool, Path settlement, Path revisions) throws IOException, InterruptedException {
        try {
            if (settled.test(pool)) {
                fetch(pool, "settlement.csv", settlement.resolve(pool + ".csv"));
            }
            fetch(pool, "revisions.csv", revisions.resolve(pool + ".csv"));
        } finally {
            downloads.release();
        }
    }

    private void fetch(String pool, String table, Path file) throws IOException, InterruptedException {
        String path = "/v1/pools/" + pool + "/" + table;
        long giveUpMicros = WallClock.after(RETRY_FOR);
        for (int tries = 0; ; tries++) {
            List<Integer> preferred = cluster.watch().preferredNodes(pool);
            Optional<String> problem =
                    download(cluster.nodes().get(preferred.get(tries % preferred.size())), path, file);
            if (problem.isEmpty()) {
                return;
            }
            Files.deleteIfExists(file);
            if (tries + 1 >= preferred.size() && WallClock.nowMicros() > giveUpMicros) {
                warnings.accept("no node exported " + path + ": " + problem.get());
                return;
            }
            Thread.sleep(RETRY_GAP);
        }
    }

    private static Optional<String> download(NodeClient node, String path, Path file) {
        try {
            HttpResponse<InputStream> response = node.send(node.request(path).build());
            try (InputStream body = response.body()) {
                if (response.statusCode() != 200) {
                    return Optional.of(
                            response.statusCode() + " " + new String(body.readNBytes(MAX_ERROR_BYTES), UTF_8));
                }
                Files.copy(body, file, REPLACE_EXISTING);
                return Optional.empty();
            }
        } catch (IOException problem) {
            return Optional.of(problem.toString());
        }
    }

    /** Joins a folder's tables under one header. */
    private static void join(Path tables, Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            boolean hasHeader = false;
            for (Path table : Folders.files(tables).keySet()) {
                try (BufferedReader in = Files.newBufferedReader(table)) {
                    if (hasHeader) {
                        var _ = in.readLine();
                    }
                    hasHeader |= in.transferTo(out) > 0;
                }
            }
        }
    }
}
