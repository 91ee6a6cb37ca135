package tidewell.node;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.NodeAddress;
import tidewell.catalog.wire.PoolRow;
import tidewell.web.NodeClient;

/** The nodes with which one that has not started makes majorities. They are asked as any client would ask them. */
final class MajorityPartners implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** With these a pool can lose a second node meanwhile. After one fault, another is likely. */
    private static final int LEAST_REPLICAS = 5;

    private enum Answer {
        READY,
        NOT_READY,
        NONE
    }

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
                .map(node -> readiness(config, node))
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

    private static URI readiness(NodeConfig config, NodeAddress node) {
        return config.httpAddress(node).resolve("/v1/ready");
    }

    /** They can while all of them are ready, and in a new cluster until the first of them is up. */
    boolean canDoWithout() {
        List<CompletableFuture<Answer>> answers =
                addresses.stream().map(this::ask).toList();
        return all(answers, Answer.READY) || (knowsNoPool && all(answers, Answer.NONE));
    }

    /** The first answer to differ settles it. */
    private static boolean all(List<CompletableFuture<Answer>> answers, Answer wanted) {
        var verdict = new CompletableFuture<Boolean>();
        var judged = answers.stream()
                .map(answer -> answer.thenApply(given -> given == wanted || verdict.complete(false)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(judged).thenRun(() -> verdict.complete(true));
        return verdict.join();
    }

    private CompletableFuture<Answer> ask(URI address) {
        return client.sendAsync(HttpRequest.newBuilder(address).build(), BodyHandlers.discarding())
                .thenApply(response -> response.statusCode() == 200 ? Answer.READY : Answer.NOT_READY)
                .exceptionally(_ -> Answer.NONE)
                .completeOnTimeout(Answer.NONE, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
