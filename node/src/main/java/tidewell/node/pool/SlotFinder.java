package tidewell.node.pool;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tidewell.catalog.directory.Placement;
import tidewell.node.peer.Calls;
import tidewell.node.pool.UnitIndex.Listing;
import tidewell.node.runtime.Machine;
import tidewell.protocol.Background;
import tidewell.protocol.Shards;

/**
 * Finds the slots of units whose shards are on other nodes. No node lists a whole pool, so the names of many Hellos are
 * gathered, and put to one replica of every shard. What does not fit is left out, and its client asks again.
 */
final class SlotFinder {
    private static final int MAX_NAMES_A_ROUND = 2_048;
    private static final int MAX_NAMES_A_PIECE = MAX_NAMES_A_ROUND / 2;
    private static final Duration GATHERING = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /**
     * @param serving those that a ready replica has in service
     * @param complete a ready replica of every shard has answered, so a name that is not listed is not enrolled
     */
    record Found(Map<String, Listing> listings, Set<Listing> serving, boolean complete) {
        /** A retired slot is left out while a shard that has not answered may have a later one. */
        Optional<Listing> of(String name) {
            return Optional.ofNullable(listings.get(name)).filter(listing -> complete || !listing.retired());
        }

        boolean isSure(Listing listing) {
            return complete || serving.contains(listing);
        }
    }

    private record Question(String pool, List<String> names) {}

    /** @param shards those of which the node is ready, and has the whole roster */
    private record Reply(List<Listing> listings, List<Integer> shards) {}

    private record Round(List<String> names, List<Consumer<Found>> askers) {}

    private static final Calls.Kind<Question, Reply> FIND = new Calls.Kind<>("slots", Question.class, Reply.class);

    private final Calls calls;
    private final Machine machine;
    private final Function<String, List<Placement>> shardsOf;
    private final Map<String, Round> gathering = new HashMap<>();
    /** The pools whose round has a piece of a larger Hello. */
    private final Set<String> withAPiece = new HashSet<>();
    /** By pool: how many rounds were not complete. A replica can be in reach and yet be cut off from its leader. */
    private final Map<String, Integer> turns = new ConcurrentHashMap<>();

    SlotFinder(HostedPools pools, Calls calls, Machine machine, Function<String, List<Placement>> shardsOf) {
        this.calls = calls;
        this.machine = machine;
        this.shardsOf = shardsOf;
        calls.answer(FIND, question -> {
            // Readiness is read first, so that it vouches for no more than the listings hold.
            List<Integer> shards = pools.shardsWithWholeRosters(question.pool());
            UnitIndex index = pools.index(question.pool());
            var listings = question.names().stream().flatMap(name -> index.find(name).stream());
            return CompletableFuture.completedFuture(new Reply(listings.toList(), shards));
        });
    }

    /**
     * The asker is called on another thread with the names that were looked up, or never. Of very many it is a piece by
     * chance, so a client that goes on asking learns of all.
     */
    synchronized void find(String pool, List<String> all, BiConsumer<List<String>, Found> asker) {
        int pieces = Math.ceilDiv(all.size(), MAX_NAMES_A_PIECE);
        // Clouds' names must not crowd out the units that can ask only for themselves.
        if (pieces > 1 && !withAPiece.add(pool)) {
            return;
        }
        int from = pieces > 1 ? machine.random().nextInt(pieces) * MAX_NAMES_A_PIECE : 0;
        List<String> names = List.copyOf(all.subList(from, Math.min(all.size(), from + MAX_NAMES_A_PIECE)));
        Round round = gathering.computeIfAbsent(pool, _ -> {
            machine.after(GATHERING, Background.task("finding slots", () -> ask(pool)));
            return new Round(new ArrayList<>(), new ArrayList<>());
        });
        if (round.names().size() + names.size() <= MAX_NAMES_A_ROUND) {
            round.names().addAll(names);
            round.askers().add(found -> asker.accept(names, found));
        }
    }

    private synchronized Round close(String pool) {
        withAPiece.remove(pool);
        return Objects.requireNonNull(gathering.remove(pool));
    }

    private void ask(String pool) {
        Round round = close(pool);
        List<Placement> shards = shardsOf.apply(pool);
        var replies = nodesCovering(
                        shards.stream().map(Placement::replicas).toList(),
                        turns.getOrDefault(pool, 0),
                        calls::nearestFirst)
                .stream()
                .map(node -> calls.ask(node, FIND, new Question(pool, round.names()), PATIENCE)
                        .exceptionally(_ -> new Reply(List.of(), List.of())))
                .toList();
        Background.watch(
                "finding slots",
                CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                        .thenRun(() -> {
                            Found found = merge(
                                    replies.stream()
                                            .map(CompletableFuture::join)
                                            .toList(),
                                    shards);
                            if (!found.complete()) {
                                turns.merge(pool, 1, Integer::sum);
                            }
                            round.askers().forEach(asker -> asker.accept(found));
                        }));
    }

    /** Each turn begins with the next replica of each shard. */
    static Set<Integer> nodesCovering(
            List<List<Integer>> replicasByShard, int turn, UnaryOperator<List<Integer>> nearestFirst) {
        var nodes = new HashSet<Integer>();
        for (List<Integer> replicas : replicasByShard) {
            if (replicas.stream().noneMatch(nodes::contains)) {
                var inTurn = new ArrayList<>(replicas);
                Collections.rotate(inTurn, -turn);
                nodes.add(nearestFirst.apply(inTurn).getFirst());
            }
        }
        return nodes;
    }

    private static Found merge(List<Reply> replies, List<Placement> shards) {
        var listings = new HashMap<String, Listing>();
        var serving = new HashSet<Listing>();
        var answered = new HashSet<Integer>();
        for (Reply reply : replies) {
            reply.listings().forEach(listing -> listings.merge(listing.name(), listing, Listing::orNewer));
            reply.listings().stream()
                    .filter(listing -> !listing.retired() && reply.shards().contains(listing.shard()))
                    .forEach(serving::add);
            answered.addAll(reply.shards());
        }
        return new Found(
                listings, serving, shards.stream().allMatch(shard -> answered.contains(Shards.numberOf(shard.pool()))));
    }
}
