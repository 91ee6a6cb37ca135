package tidewell.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import tidewell.node.peer.Calls;
import tidewell.protocol.Loop;
import tidewell.web.identity.Distrust;
import tidewell.web.identity.Revocation;
import tidewell.web.identity.Serials;

/**
 * Learns from a few other nodes what is revoked, so that a node that was away, is new or lost its disk revives nobody. A
 * starting node is <i>informed</i> once it has the list of a peer that is, or those of all of one of its {@linkplain
 * RevocationSources#circles circles}.
 */
final class RevocationPoll {
    /** @param revoked empty if the asker has the same */
    record Answer(Serials revoked, Set<String> confined, boolean informed) {}

    /** The question is a digest of what the asker has. */
    private static final Calls.Kind<String, Answer> REVOKED = new Calls.Kind<>("revoked", String.class, Answer.class);

    private static final int NEIGHBOURS = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long GAP_MILLIS = 1_000;
    private static final long UNINFORMED_GAP_MILLIS = 100;

    private record Digest(Set<Revocation> of, String text) {}

    private final CredentialsWatch watch;
    private final Calls calls;
    private final RevocationSources sources;
    private final Set<Integer> heard = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> informed = new CompletableFuture<>();
    private volatile Digest digest = new Digest(Set.of(), "");

    RevocationPoll(CredentialsWatch watch, Calls calls, RevocationSources sources) {
        this.watch = watch;
        this.calls = calls;
        this.sources = sources;
        heard.add(calls.self());
        calls.answer(REVOKED, theirs -> {
            // Read before the list, so that it speaks for no less than that.
            boolean whole = informed.isDone();
            Set<Revocation> own =
                    theirs.equals(digest()) ? Set.of() : watch.distrust().revoked();
            return CompletableFuture.completedFuture(
                    new Answer(Serials.of(own), watch.distrust().confined(), whole));
        });
    }

    CompletableFuture<Boolean> informed() {
        return informed;
    }

    /** A person's word that this node's disk has lost nothing. */
    void vouch() {
        informed.complete(true);
    }

    /** Returns once the node is informed, or has had the time that this usually takes. The asking goes on. */
    void catchUp(Loop loop) {
        loop.execute(() -> keepAsking(loop));
        var _ = informed.copy()
                .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void keepAsking(Loop loop) {
        var asked = new TreeSet<>(calls.neighbours(sources.nodes(), NEIGHBOURS));
        if (!informed.isDone()) {
            List<List<Integer>> circles = sources.circles();
            if (circles.stream().anyMatch(heard::containsAll)) {
                informed.complete(true);
            }
            asked.addAll(sources.members());
            circles.stream()
                    .flatMap(List::stream)
                    .filter(node -> !heard.contains(node))
                    .forEach(asked::add);
            asked.remove(calls.self());
        }
        loop.schedule(() -> keepAsking(loop), informed.isDone() ? GAP_MILLIS : UNINFORMED_GAP_MILLIS);
        asked.forEach(this::ask);
    }

    private void ask(int node) {
        var _ = calls.ask(node, REVOKED, digest(), PATIENCE).thenCompose(answer -> {
            var theirs = new Distrust(answer.revoked().revocations(), answer.confined());
            var taken = watch.rulesOut(theirs) ? CompletableFuture.completedFuture(true) : watch.ruleOut(theirs);
            return taken.thenRun(() -> {
                if (watch.rulesOut(theirs)) {
                    heard.add(node);
                    if (answer.informed()) {
                        informed.complete(true);
                    }
                }
            });
        });
    }

    private String digest() {
        Set<Revocation> revoked = watch.distrust().revoked();
        Digest known = digest;
        if (!known.of().equals(revoked)) {
            byte[] listed = Serials.of(revoked).toString().getBytes(US_ASCII);
            known = new Digest(revoked, UUID.nameUUIDFromBytes(listed).toString());
            digest = known;
        }
        return known.text();
    }
}
