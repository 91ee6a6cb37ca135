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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import tidewell.common.Folders;
import tidewell.drill.support.Tasks;
import tidewell.drill.support.WallClock;
import tidewell.web.NodeClient;

/** Fetches {@code epochs.csv} and {@code settlement/} from a cluster. */
public final class Export {
    private static final int MAX_TABLES_AT_ONCE = 12;
    /** A node with a fresh disk refuses until it has the whole record. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);

    /** A node serves few exports at once, and every simulator of a large pool wants the whole of it. */
    private static final Duration QUEUE_FOR = Duration.ofMinutes(10);

    private static final Duration STATUS_PATIENCE = Duration.ofSeconds(2);
    private static final Duration RETRY_GAP = Duration.ofMillis(200);
    private static final int MAX_ERROR_BYTES = 500;

    /** {@code group} is the pool or shard whose replicas have it. */
    private record Table(String pool, String group, String query) {}

    /** A node that is merely busy says when to come back. */
    private record Failure(String reason, boolean busy) {}

    private final RemoteCluster cluster;
    private final int firstChoice;
    private final Consumer<String> warnings;
    private final Semaphore downloads = new Semaphore(MAX_TABLES_AT_ONCE);

    /**
     * A pool that no node will export gets a warning and no rows, which the checker then counts against it.
     *
     * @param firstChoice which of a pool's replicas is asked first, counted from its coordinator. Machines that fetch
     *     the same pool spread their load by differing in it.
     */
    public Export(RemoteCluster cluster, int firstChoice, Consumer<String> warnings) {
        this.cluster = cluster;
        this.firstChoice = firstChoice;
        this.warnings = warnings;
    }

    /** Revisions come second, so that they include every one that the settlement rows name. */
    public void all(Path folder) throws IOException, InterruptedException {
        settlement(cluster.pools(), folder);
        epochs(folder);
    }

    /** A pool with shards gets a file for each log, so that many nodes write it, and many threads can read it. */
    public void settlement(List<String> pools, Path folder) throws IOException, InterruptedException {
        Path tables = Files.createDirectories(folder.resolve("settlement"));
        cluster.watch().refresh(Set.copyOf(cluster.watch().allNodes()), STATUS_PATIENCE);
        List<Table> wanted = new ArrayList<>();
        for (String pool : pools) {
            int shards = shardCount(pool);
            wanted.add(new Table(pool, pool, "settlement.csv" + (shards == 0 ? "" : "?shard=none")));
            for (int shard = 0; shard < shards; shard++) {
                wanted.add(new Table(pool, pool + ClusterWatch.SHARD_MARK + shard, "settlement.csv?shard=" + shard));
            }
        }
        Collections.rotate(wanted, firstChoice * MAX_TABLES_AT_ONCE);
        fetchEach(wanted, tables);
    }

    /** Shards are numbered without gaps. */
    private int shardCount(String pool) {
        String prefix = pool + ClusterWatch.SHARD_MARK;
        return cluster.watch().shards().stream()
                .filter(group -> group.startsWith(prefix))
                .mapToInt(group -> Integer.parseInt(group.substring(prefix.length())) + 1)
                .max()
                .orElse(0);
    }

    public void epochs(Path folder) throws IOException, InterruptedException {
        Path revisions = Files.createTempDirectory(Files.createDirectories(folder), "revisions");
        try {
            fetchEach(
                    cluster.pools().stream()
                            .map(pool -> new Table(pool, pool, "revisions.csv"))
                            .toList(),
                    revisions);
            join(revisions, folder.resolve("epochs.csv"));
        } finally {
            Folders.delete(revisions);
        }
    }

    /** Has each pool seal all of its record, so that the nodes' archives can be read once they have stopped. */
    public void seal(Path folder) throws IOException, InterruptedException {
        Path checkpoints = Files.createTempDirectory(folder, "checkpoints");
        try {
            fetchEach(
                    cluster.pools().stream()
                            .map(pool -> new Table(pool, pool, "checkpoint.txt?seal=true"))
                            .toList(),
                    checkpoints);
        } finally {
            Folders.delete(checkpoints);
        }
    }

    private void fetchEach(List<Table> tables, Path folder) throws IOException, InterruptedException {
        try (var tasks = Tasks.dedicated("export")) {
            for (Table table : tables) {
                downloads.acquire();
                tasks.start(() -> {
                    try {
                        fetch(
                                table.group,
                                "/v1/pools/" + table.pool + "/" + table.query,
                                folder.resolve(table.group + ".csv"));
                    } finally {
                        downloads.release();
                    }
                });
            }
            tasks.finish();
        }
    }

    private void fetch(String group, String path, Path file) throws IOException, InterruptedException {
        long giveUpMicros = WallClock.after(RETRY_FOR);
        long queueUntilMicros = WallClock.after(QUEUE_FOR);
        for (int tries = 0; ; tries++) {
            List<Integer> preferred = cluster.watch().preferredNodes(group);
            int node = preferred.get((firstChoice + tries) % preferred.size());
            Optional<Failure> problem = download(cluster.nodes().get(node), path, file);
            if (problem.isEmpty()) {
                return;
            }
            Files.deleteIfExists(file);
            // A pool with no coordinator is told to come back too, and no queue will end that.
            boolean queued = problem.get().busy
                    && cluster.watch()
                            .bestView(group)
                            .filter(view -> view.coordinator() >= 0)
                            .isPresent();
            if (queued && WallClock.nowMicros() < queueUntilMicros) {
                giveUpMicros = WallClock.after(RETRY_FOR);
            }
            if (tries + 1 >= preferred.size() && WallClock.nowMicros() > giveUpMicros) {
                warnings.accept("no node exported " + path + ": " + problem.get().reason);
                return;
            }
            Thread.sleep(RETRY_GAP);
        }
    }

    private static Optional<Failure> download(NodeClient node, String path, Path file) {
        try {
            HttpResponse<InputStream> response = node.send(node.request(path).build());
            try (InputStream body = response.body()) {
                if (response.statusCode() != 200) {
                    return Optional.of(new Failure(
                            response.statusCode() + " " + new String(body.readNBytes(MAX_ERROR_BYTES), UTF_8),
                            response.headers().firstValue("Retry-After").isPresent()));
                }
                Files.copy(body, file, REPLACE_EXISTING);
                return Optional.empty();
            }
        } catch (IOException problem) {
            return Optional.of(new Failure(problem.toString(), false));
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
