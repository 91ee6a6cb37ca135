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
import tidewell.catalog.Directory;
import tidewell.catalog.NodeAddress;
import tidewell.web.NodeClient;

/** The nodes with which one that has not started makes majorities. They are asked as any client would ask them. */
final class Partners implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Fewer have no majority without one of them. */
    private static final int LEAST_REPLICAS = 3;

    private enum Answer {
        READY,
        NOT_READY,
        NONE
    }

    private final boolean knowsNoPool;
    private final boolean indispensable;
    private final List<URI> addresses;
    private final HttpClient client;

    Partners(NodeConfig config, Directory stored) {
        int self = config.self().id();
        List<List<Integer>> groups = stored.poolRows().stream()
                .map(Directory::hosts)
                .filter(hosts -> hosts.contains(self))
                .toList();
        knowsNoPool = stored.poolRows().isEmpty();
        indispensable = groups.stream().anyMatch(hosts -> hosts.size() < LEAST_REPLICAS);
        List<Integer> partners = Stream.concat(groups.stream().flatMap(List::stream), stored.seats().stream())
                .distinct()
                .toList();
        addresses = stored.nodes().stream()
                .filter(node -> node.id() != self && (knowsNoPool || partners.contains(node.id())))
                .map(node -> readiness(config, node))
                .toList();
        client = NodeClient.httpClient(
                Node.credentials(config, new RevokedSerials(config.data())).orElse(null));
    }

    private static URI readiness(NodeConfig config, NodeAddress node) {
        return config.httpAddress(node).resolve("/v1/ready");
    }

    /** They can while all of them are ready, and in a new cluster until the first of them is up. */
    boolean canDoWithout() {
        if (indispensable) {
            return false;
        }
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
