package tidewell.node.api;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tidewell.catalog.Catalog;
import tidewell.catalog.Placement;
import tidewell.dispatch.Repeats;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.Premises;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Notice;

/**
 * Warns of each pool that no replica may be watching, since a stream with only heartbeats looks like good news. It counts
 * its own looks and not the time, so that a pause of this node makes nobody else seem silent.
 */
public final class Lookout {
    private static final int LOOK_EVERY_MILLIS = 500;

    /** As long as an operator waits for a stream's heartbeat. */
    private static final int SILENT_LOOKS = 6;

    /** A replica that runs is sighted every second. */
    private static final int SIGHTING_GOOD_MILLIS = 2_000;

    /**
     * What a node knows of the pools.
     *
     * @param runsHere whether this node's replica of a pool is at work
     * @param ping completes when a node answers
     */
    record View(
            int self,
            Supplier<List<Placement>> pools,
            Predicate<String> runsHere,
            IntFunction<CompletableFuture<?>> ping) {}

    private final View view;
    private final Clock clock;
    private final BiConsumer<String, Notice> board;
    private final Set<Integer> answered = ConcurrentHashMap.newKeySet();
    private Map<String, Integer> silentLooksByPool = Map.of();

    Lookout(View view, Clock clock, BiConsumer<String, Notice> board) {
        this.view = view;
        this.clock = clock;
        this.board = board;
    }

    public static Lookout of(Premises premises, Catalog catalog, HostedPools pools, Calls calls) {
        Clock clock = premises.clock();
        var view = new View(
                premises.node(),
                () -> catalog.directory().pools(),
                pool -> pools.find(pool)
                        .flatMap(HostedPool::sighting)
                        .filter(seen -> clock.nowMillis() - seen.takenMillis() < SIGHTING_GOOD_MILLIS)
                        .isPresent(),
                node -> ReplicaClocks.read(calls, node));
        return new Lookout(view, clock, premises.notices()::post);
    }

    public void keepLooking(Loop loop) {
        loop.schedule(() -> keepLooking(loop), LOOK_EVERY_MILLIS);
        Set<Integer> heard = Set.copyOf(answered);
        answered.removeAll(heard);
        var relied = new HashSet<Integer>();
        var silent = new HashMap<String, Integer>();
        for (Placement pool : view.pools().get()) {
            if (view.runsHere().test(pool.pool())) {
                continue;
            }
            // Others take a node that answers to speak for its own replicas.
            boolean own = pool.replicas().contains(view.self());
            List<Integer> speakers = own ? List.of() : pool.replicas();
            relied.addAll(speakers);
            if (speakers.stream().noneMatch(heard::contains)) {
                int looks = silentLooksByPool.getOrDefault(pool.pool(), 0) + 1;
                silent.put(pool.pool(), looks);
                warnIfDue(pool, looks, own ? "this node has no running replica" : "this node hears no replica");
            }
        }
        silentLooksByPool = silent;
        for (int node : relied) {
            var _ = view.ping().apply(node).thenRun(() -> answered.add(node));
        }
    }

    private void warnIfDue(Placement pool, int silentLooks, String cause) {
        int looksApart = Math.max(1, pool.settings().getDeadlineMs() / LOOK_EVERY_MILLIS - 1);
        if (silentLooks >= SILENT_LOOKS && (silentLooks - SILENT_LOOKS) % looksApart == 0) {
            board.accept(
                    pool.pool(),
                    Notice.newBuilder()
                            .setKind(Notice.Kind.UNCONFIRMED)
                            .setRepeat(Repeats.undated(clock))
                            .setCause(cause + ", and cannot judge the pool")
                            .setNode(view.self())
                            .setRaisedUs(clock.wallMicros())
                            .build());
        }
    }
}
