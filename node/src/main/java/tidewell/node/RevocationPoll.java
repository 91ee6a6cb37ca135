package tidewell.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tidewell.node.RevocationRoutes.Serials;
import tidewell.node.peer.Calls;
import tidewell.protocol.Loop;

/** Learns from a few other nodes what is revoked, so that a node that was away, is new or lost its disk revives nobody. */
final class RevocationPoll {
    /** The question is a digest of what the asker has. The answer is empty if that is the same. */
    private static final Calls.Kind<String, Serials> REVOKED = new Calls.Kind<>("revoked", String.class, Serials.class);

    private static final int WITNESSES = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long GAP_MILLIS = 1_000;
    private static final long UNHEARD_GAP_MILLIS = 100;

    private record Digest(Set<BigInteger> of, String text) {}

    private final CredentialsWatch watch;
    private final Calls calls;
    private final Supplier<List<Integer>> nodes;
    private final Set<Integer> heard = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    private volatile Digest digest = new Digest(Set.of(), "");

    /** {@code nodes} gives the cluster's nodes by rising number. */
    RevocationPoll(CredentialsWatch watch, Calls calls, Supplier<List<Integer>> nodes) {
        this.watch = watch;
        this.calls = calls;
        this.nodes = nodes;
        calls.answer(
                REVOKED,
                theirs -> CompletableFuture.completedFuture(
                        Serials.of(theirs.equals(digest()) ? Set.of() : watch.revoked())));
    }

    /** Returns once those that can be reached have answered, or have had their time. The asking goes on. */
    void catchUp(Loop loop) {
        loop.execute(() -> keepAsking(loop));
        var _ = caughtUp.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void keepAsking(Loop loop) {
        List<Integer> witnesses = calls.neighbours(nodes.get(), WITNESSES);
        // Those that it knows of may all be gone, or be none, until the cluster finds it.
        if (!heard.isEmpty() && witnesses.stream().allMatch(node -> heard.contains(node) || calls.absent(node))) {
            caughtUp.complete(true);
        }
        boolean informed = caughtUp.isDone() && !heard.isEmpty();
        loop.schedule(() -> keepAsking(loop), informed ? GAP_MILLIS : UNHEARD_GAP_MILLIS);
        witnesses.forEach(this::ask);
    }

    private void ask(int node) {
        var _ = calls.ask(node, REVOKED, digest(), PATIENCE)
                .thenApply(Serials::numbers)
                .thenCompose(theirs -> watch.revoked().containsAll(theirs)
                        ? CompletableFuture.completedFuture(true)
                        : watch.revoke(theirs))
                .thenRun(() -> heard.add(node));
    }

    private String digest() {
        Set<BigInteger> revoked = watch.revoked();
        Digest known = digest;
        if (!known.of().equals(revoked)) {
            byte[] listed = String.join(",", Serials.of(revoked).serials()).getBytes(US_ASCII);
            known = new Digest(revoked, UUID.nameUUIDFromBytes(listed).toString());
            digest = known;
        }
        return known.text();
    }
}
