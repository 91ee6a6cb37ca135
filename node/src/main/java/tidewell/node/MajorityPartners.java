package tidewell.node;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.wire.PoolRow;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** The nodes with which one that has not started makes majorities. They are asked as any client would ask them. */
final class MajorityPartners implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** With these a pool can lose a second node meanwhile. After one fault, another is likely. */
    private static final int LEAST_REPLICAS = 5;

    private final boolean knowsNoPool;
    private final List<URI> addresses;
    private final HttpClient client;

    MajorityPartners(NodeConfig config, Directory stored) {
        int self = config.self().id();
        knowsNoPool = stored.poolRows().isEmpty();
        List<Integer> partners = Stream.concat(
                        groupsOf(self, stored).flatMap(pool -> Directory.hosts(pool).stream()), stored.seats().stream())
                .distinct()
                .toList();
        addresses = stored.nodes().stream()
                .filter(node -> node.id() != self && (knowsNoPool || partners.contains(node.id())))
                .map(config::httpAddress)
                .toList();
        client = NodeClient.httpClient(
                Node.credentials(config, new RevokedSerials(config.data())).orElse(null));
    }

    /** Whether the node's pools would have enough replicas without it, if all others were well. */
    static boolean areEnough(int self, Directory stored) {
        return groupsOf(self, stored).allMatch(pool -> pool.getReplicasCount() >= LEAST_REPLICAS);
    }

    private static Stream<PoolRow> groupsOf(int self, Directory stored) {
        return stored.poolRows().stream().filter(pool -> Directory.hosts(pool).contains(self));
    }

    /** They can while all of them are ready, and in a new cluster until one of them holds a pool. */
    boolean canDoWithout() {
        return all("/v1/ready", answer -> answer.statusCode() == 200, false)
                || (knowsNoPool && all("/v1/status", MajorityPartners::showsNoPool, true));
    }

    private static boolean showsNoPool(HttpResponse<byte[]> answer) {
        if (answer.statusCode() != 200) {
            return true;
        }
        JsonNode status = Json.MAPPER.readTree(answer.body());
        return status.path("pools").isEmpty() && status.path("shards").isEmpty();
    }

    /** The first answer to fail the test settles it. */
    private boolean all(String path, Predicate<HttpResponse<byte[]>> test, boolean silencePasses) {
        var verdict = new CompletableFuture<Boolean>();
        var judged = addresses.stream()
                .map(address -> HttpRequest.newBuilder(address.resolve(path)).build())
                .map(request -> client.sendAsync(request, BodyHandlers.ofByteArray())
                        .thenApply(test::test)
                        .exceptionally(_ -> silencePasses)
                        .completeOnTimeout(silencePasses, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .thenApply(passed -> passed || verdict.complete(false)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(judged).thenRun(() -> verdict.complete(true));
        return verdict.join();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
