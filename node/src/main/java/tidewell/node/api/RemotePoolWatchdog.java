package tidewell.node.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidewell.catalog.directory.Placement;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.SharedPoolServices;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.Notice;

/**
 * Stands in for the timer of each pool that has no running replica here, since a stream with only heartbeats looks like good news. It counts
 * its own looks and not the time, so that a pause of this node makes nobody else seem silent.
 */
public final class RemotePoolWatchdog {
    private static final int LOOK_EVERY_MILLIS = 100;

    /** Nodes are asked this often while no warning is near. */
    private static final int ASKED_EVERY_LOOKS = 5;

    /** The usual deadline. A pool that is assured for longer costs the nodes no question until then. */
    private static final int ASKED_WITHIN_LOOKS = 40;

    /** They are asked at each look from two round trips before the last such round. This is enough on the slowest links. */
    private static final int MOST_NEAR_LOOKS = 20;

    /** In the first so many of those, each is asked once. */
    private static final int LOOKS_IN_TURN = 3;

    /** A replica that has been heard within so many looks will give its own warning. */
    private static final int UNHEARD_LOOKS = 2;

    /** As long as an operator waits for a stream's heartbeat. */
    private static final int SILENT_LOOKS = 30;

    /** After a pause this long, the node's links may have to be made anew. */
    private static final int PAUSE_MILLIS = 1_000;

    /** A replica's word ends about this long before a target's deadline. */
    private static final int LEAD_MILLIS = 300;

    /** With less left of a target's deadline, the replicas cannot be asked again in time. */
    private static final int TIME_TO_ASK_MILLIS = 1_000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    /**
     * What a node knows of the pools.
     *
     * @param runsHere whether this node has a replica of a pool, whose own timer then speaks
     * @param ping completes when a node answers
     * @param assuredHere see {@link Assurances}
     */
    record View(
            int self,
            Supplier<List<Placement>> pools,
            Predicate<String> runsHere,
            IntFunction<CompletableFuture<?>> ping,
            Function<List<String>, Map<String, Long>> assuredHere,
            BiFunction<Integer, List<String>, CompletableFuture<Map<String, Long>>> assuredThere) {}

    private record Accepted(long atMillis, long owedByMillis) {}

    /** The counts of looks for one pool. */
    private static final class Post {
        /** The latest that has been heard since the last look, on any thread. */
        final AtomicLong assuredUntilMillis = new AtomicLong(UNKNOWN);

        /** Of the newest target that this node has accepted, on any thread. */
        volatile Accepted accepted = new Accepted(UNKNOWN, UNKNOWN);

        Accepted heeded = accepted;

        /** Until the deadline by which a replica owes its next proof or warning. */
        long left;

        long sinceAssured;
        long silent;
        long untilRepeat;
        int turn;

        /** A node may answer long before its replica speaks, so the first word is owed like any other. */
        Post(int deadlineLooks) {
            left = (long) deadlineLooks - UNHEARD_LOOKS;
        }

        boolean isOverdue() {
            return left <= 0 && sinceAssured >= UNHEARD_LOOKS;
        }
    }

    /** @param others the nodes of its replicas, but for this one */
    private record Watched(String pool, int deadlineLooks, boolean own, List<Integer> others, Post post) {}

    private final View view;
    private final Clock clock;
    private final BiConsumer<String, Notice> board;
    private final Set<Integer> answered = ConcurrentHashMap.newKeySet();
    private final Map<String, Post> posts = new ConcurrentHashMap<>();

    /** The longest that an answer has lately taken. */
    private final AtomicLong roundTripMillis = new AtomicLong((long) MOST_NEAR_LOOKS * LOOK_EVERY_MILLIS);

    private List<Placement> placements = List.of();
    private List<Watched> watched = List.of();
    private long looks;
    private long lookedMillis;
    private long wokeAtLook = -SILENT_LOOKS;

    RemotePoolWatchdog(View view, Clock clock, BiConsumer<String, Notice> board) {
        this.view = view;
        this.clock = clock;
        this.board = board;
        lookedMillis = clock.nowMillis();
    }

    public static RemotePoolWatchdog of(
            SharedPoolServices services,
            Supplier<List<Placement>> watched,
            HostedPools pools,
            Calls calls,
            Assurances assurances) {
        Clock clock = services.clock();
        var view = new View(
                services.node(),
                watched,
                pool -> pools.find(pool).flatMap(HostedPool::watchdog).isPresent(),
                node -> ReplicaClocks.read(calls, node),
                assurances::here,
                assurances::ask);
        return new RemotePoolWatchdog(view, clock, services.notices()::post);
    }

    /** This node has accepted a target. What a replica assured before it knew of that holds only until its deadline. On any thread. */
    public void accepted(String pool, long leftMillis) {
        Post post = posts.get(pool);
        if (post != null && leftMillis >= TIME_TO_ASK_MILLIS) {
            post.accepted = new Accepted(clock.nowMillis(), clock.nowMillis() + leftMillis - LEAD_MILLIS);
        }
    }

    /** Every look is on the loop, the first too, so that no two run at once. */
    public void keepLooking(Loop loop) {
        loop.execute(() -> look(loop));
    }

    private void look(Loop loop) {
        loop.schedule(() -> look(loop), LOOK_EVERY_MILLIS);
        boolean asking = looks++ % ASKED_EVERY_LOOKS == 0;
        wokeAtLook = clock.nowMillis() - lookedMillis > PAUSE_MILLIS ? looks : wokeAtLook;
        lookedMillis = clock.nowMillis();
        Set<Integer> heard = Set.copyOf(answered);
        answered.removeAll(heard);
        watch(view.pools().get());
        long tripMillis = roundTripMillis.updateAndGet(millis -> millis * 63 / 64);
        long nearLooks = Math.min(MOST_NEAR_LOOKS, ASKED_EVERY_LOOKS + 2 * tripMillis / LOOK_EVERY_MILLIS);
        Predicate<Watched> isAsked = pool -> asking
                ? pool.post().left <= ASKED_WITHIN_LOOKS
                : pool.post().left >= 0 && pool.post().left <= nearLooks;
        List<String> asked = watched.stream().filter(isAsked).map(Watched::pool).toList();
        if (!asked.isEmpty()) {
            assured(view.assuredHere().apply(asked), lookedMillis);
        }
        var relied = new HashSet<Integer>();
        var questions = new HashMap<Integer, List<String>>();
        for (Watched pool : watched) {
            if (view.runsHere().test(pool.pool())) {
                count(pool, true);
                continue;
            }
            // Others take a node that answers to speak for its own replicas.
            List<Integer> speakers = pool.own() ? List.of() : pool.others();
            relied.addAll(asking ? speakers : List.of());
            count(pool, !heard.isEmpty() && !Collections.disjoint(heard, speakers));
            Post post = pool.post();
            if (post.silent >= SILENT_LOOKS || (post.isOverdue() && looks - wokeAtLook >= SILENT_LOOKS)) {
                warnIfDue(pool, pool.own() ? "this node has no running replica" : "this node hears no replica");
            }
            for (int node : isAsked.test(pool) ? whomToAsk(pool, nearLooks) : List.<Integer>of()) {
                questions.computeIfAbsent(node, _ -> new ArrayList<>()).add(pool.pool());
            }
        }
        questions.forEach(this::ask);
        for (int node : relied) {
            var _ = view.ping().apply(node).thenRun(() -> answered.add(node));
        }
    }

    /** While they answer and there is time, they take turns. Fewer answers can only bring a warning forward. */
    private static List<Integer> whomToAsk(Watched pool, long nearLooks) {
        Post post = pool.post();
        List<Integer> others = pool.others();
        boolean inTurn =
                !others.isEmpty() && post.sinceAssured < ASKED_EVERY_LOOKS && post.left > nearLooks - LOOKS_IN_TURN;
        return inTurn ? List.of(others.get(Math.floorMod(post.turn++, others.size()))) : others;
    }

    /** The catalog gives the same list until it changes. */
    @SuppressWarnings("ReferenceEquality")
    private void watch(List<Placement> pools) {
        if (pools != placements) {
            placements = pools;
            watched = pools.stream().map(this::watched).toList();
            posts.keySet().retainAll(pools.stream().map(Placement::pool).collect(Collectors.toSet()));
        }
    }

    private Watched watched(Placement pool) {
        int deadlineLooks = pool.settings().getDeadlineMs() / LOOK_EVERY_MILLIS;
        return new Watched(
                pool.pool(),
                deadlineLooks,
                pool.replicas().contains(view.self()),
                pool.replicas().stream().filter(node -> node != view.self()).toList(),
                posts.computeIfAbsent(pool.pool(), _ -> new Post(deadlineLooks)));
    }

    private void count(Watched pool, boolean heard) {
        Post post = pool.post();
        long untilMillis = post.assuredUntilMillis.getAndSet(UNKNOWN);
        post.left--;
        if (untilMillis != UNKNOWN) {
            // A replica that is behind takes back no other's word.
            post.left = Math.max(post.left, (untilMillis - clock.nowMillis()) / LOOK_EVERY_MILLIS);
        }
        Accepted accepted = post.accepted;
        if (!accepted.equals(post.heeded)) {
            post.heeded = accepted;
            post.left = Math.min(post.left, (accepted.owedByMillis() - clock.nowMillis()) / LOOK_EVERY_MILLIS);
        }
        post.sinceAssured = untilMillis == UNKNOWN ? post.sinceAssured + 1 : 0;
        post.silent = heard ? 0 : post.silent + 1;
        // The deadline may have been lowered since.
        post.left = Math.min(post.left, pool.deadlineLooks());
        post.untilRepeat = Math.min(post.untilRepeat, pool.deadlineLooks()) - 1;
    }

    private void ask(int node, List<String> pools) {
        long askedMillis = clock.nowMillis();
        var _ = view.assuredThere().apply(node, pools).thenAccept(answer -> {
            roundTripMillis.accumulateAndGet(clock.nowMillis() - askedMillis, Math::max);
            assured(answer, askedMillis);
        });
    }

    /** On any thread. */
    private void assured(Map<String, Long> leftMillisByPool, long askedMillis) {
        long nowMillis = clock.nowMillis();
        leftMillisByPool.forEach((pool, millis) -> {
            Post post = posts.get(pool);
            if (post != null) {
                Accepted accepted = post.accepted;
                long mostMillis = askedMillis < accepted.atMillis() ? accepted.owedByMillis() : Long.MAX_VALUE;
                post.assuredUntilMillis.accumulateAndGet(Math.min(nowMillis + millis, mostMillis), Math::max);
            }
        });
    }

    private void warnIfDue(Watched pool, String cause) {
        Post post = pool.post();
        if (post.untilRepeat <= 0) {
            post.untilRepeat = Math.max(ASKED_EVERY_LOOKS, pool.deadlineLooks() - ASKED_EVERY_LOOKS);
            board.accept(
                    pool.pool(),
                    Notice.newBuilder()
                            .setKind(Notice.Kind.UNCONFIRMED)
                            .setRepeat(RepeatNumbers.ofRemoteWatchdog(clock))
                            .setCause(cause + ", and cannot judge the pool")
                            .setNode(view.self())
                            .setRaisedUs(clock.wallMicros())
                            .build());
        }
    }
}
