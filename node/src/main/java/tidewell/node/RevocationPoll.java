package tidewell.node;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import tidewell.node.RevokedLines.Piece;
import tidewell.node.RevokedLines.Wanted;
import tidewell.node.peer.Calls;
import tidewell.protocol.Loop;
import tidewell.web.identity.Distrust;

/**
 * Learns from a few other nodes what is revoked, so that a node that was away, is new or lost its disk revives nobody. A
 * starting node is <i>informed</i> once it has the list of a peer that is, or those of all of one of its {@linkplain
 * RevocationSources#circles circles}. This runs on the threads of peers, so no step of it grows with the list.
 */
final class RevocationPoll {
    /** @param version of the node's {@link RevokedLines} */
    record Summary(long version, Set<String> confined, boolean informed) {}

    /** It costs the same however much is revoked, so it may be asked again before it is answered. */
    private static final Calls.Kind<Boolean, Summary> SUMMARY =
            new Calls.Kind<>("revoked-summary", Boolean.class, Summary.class);

    private static final Calls.Kind<Wanted, Piece> PIECE = new Calls.Kind<>("revoked-piece", Wanted.class, Piece.class);

    private static final int NEIGHBOURS = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final long GAP_MILLIS = 1_000;
    private static final long UNINFORMED_GAP_MILLIS = 100;

    private final CredentialsWatch watch;
    private final Calls calls;
    private final RevocationSources sources;
    private final Set<Integer> heard = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> informed = new CompletableFuture<>();

    /** The peers that are being asked for pieces, each for one at a time. */
    private final Set<Integer> fetching = ConcurrentHashMap.newKeySet();

    /** The last version of each peer that was taken in whole. */
    private final Map<Integer, Long> taken = new ConcurrentHashMap<>();

    RevocationPoll(CredentialsWatch watch, Calls calls, RevocationSources sources) {
        this.watch = watch;
        this.calls = calls;
        this.sources = sources;
        heard.add(calls.self());
        calls.answer(SUMMARY, _ -> {
            // Read before the list, so that it speaks for no less than that.
            boolean whole = informed.isDone();
            return CompletableFuture.completedFuture(
                    new Summary(watch.lines().version(), watch.distrust().confined(), whole));
        });
        calls.answer(
                PIECE, wanted -> CompletableFuture.completedFuture(watch.lines().piece(wanted)));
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
        var _ = calls.ask(node, SUMMARY, true, PATIENCE).thenAccept(theirs -> {
            if (has(node, theirs)) {
                noteHeard(node, theirs);
            } else if (fetching.add(node)) {
                var _ = takeIn(node, theirs).whenComplete((_, _) -> fetching.remove(node));
            }
        });
    }

    private boolean has(int node, Summary theirs) {
        return hasLinesOf(node, theirs) && watch.rulesOut(Distrust.confining(theirs.confined()));
    }

    private boolean hasLinesOf(int node, Summary theirs) {
        return theirs.version() == watch.lines().version() || Objects.equals(taken.get(node), theirs.version());
    }

    /** All at once, since a part of a list's holds would lift the others. */
    private CompletableFuture<?> takeIn(int node, Summary theirs) {
        List<String> lines = Distrust.confining(theirs.confined()).lines().collect(toCollection(ArrayList::new));
        CompletableFuture<?> fetched = hasLinesOf(node, theirs)
                ? CompletableFuture.completedFuture(true)
                : fetch(node, theirs.version(), watch.lines().lacking(), lines);
        return fetched.thenCompose(_ -> watch.ruleOut(() -> Distrust.parse(lines)))
                .thenRun(() -> {
                    taken.put(node, theirs.version());
                    if (has(node, theirs)) {
                        noteHeard(node, theirs);
                    }
                });
    }

    private CompletableFuture<Boolean> fetch(int node, long version, Wanted wanted, List<String> lines) {
        return calls.ask(node, PIECE, wanted, PATIENCE).thenCompose(piece -> {
            if (piece.version() != version) {
                return CompletableFuture.failedFuture(new ConcurrentModificationException("its list has changed"));
            }
            lines.addAll(piece.lines());
            return piece.last()
                    ? CompletableFuture.completedFuture(true)
                    : fetch(node, version, wanted.after(piece), lines);
        });
    }

    private void noteHeard(int node, Summary theirs) {
        heard.add(node);
        if (theirs.informed()) {
            informed.complete(true);
        }
    }
}
