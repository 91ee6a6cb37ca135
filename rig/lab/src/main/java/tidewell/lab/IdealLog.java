package tidewell.lab;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.protocol.ReplicatedLog;

/** Raft, reduced to its delays: an entry takes a sync and a round trip to commit, and a lost leader an election. */
final class IdealLog {
    private static final int LONGEST_SYNC_MILLIS = 30;

    // Elections as drills have timed them. A dead process closes its connections, and any other loss is a silence.
    private static final int SHORTEST_AFTER_DEATH_MILLIS = 130;
    private static final int LONGEST_AFTER_DEATH_MILLIS = 170;
    private static final int SHORTEST_AFTER_SILENCE_MILLIS = 600;
    private static final int LONGEST_AFTER_SILENCE_MILLIS = 900;

    private static final long NEVER = Long.MAX_VALUE;

    private static final class Stored {
        final long term;
        ByteString bytes;
        long sentMillis;
        final int syncMillis;
        long committedMillis = NEVER;

        Stored(long term, ByteString bytes, long sentMillis, int syncMillis) {
            this.term = term;
            this.bytes = bytes;
            this.sentMillis = sentMillis;
            this.syncMillis = syncMillis;
        }
    }

    private final Cluster cluster;
    private final SplittableRandom random;
    private final Consumer<ByteString> whenCommitted;
    private final List<Stored> entries = new ArrayList<>();
    private final List<Integer> members;
    private final Map<Integer, View> views = new TreeMap<>();
    private int committed;
    private int forgotten;
    private long term = 1;
    private int leader;
    private long electionMillis = NEVER;

    IdealLog(Cluster cluster, List<Integer> members, SplittableRandom random, Consumer<ByteString> whenCommitted) {
        this.cluster = cluster;
        this.members = members;
        leader = members.getFirst();
        this.random = random;
        this.whenCommitted = whenCommitted;
    }

    int leader() {
        return leader;
    }

    /** Raft's leader steps down without a majority. */
    boolean isLed() {
        return hasMajority(leader);
    }

    /** Starts a new process. Whatever became of its disk, it catches up from the leader's snapshot. */
    void start(Node node) {
        View source = views.get(leader);
        var view = new View(node);
        if (source != null && source.applied > 0) {
            node.replica.restore(source.node.replica.snapshot());
            view.appended = view.applied = source.applied;
        }
        views.put(node.id, view);
        node.replica.start(view);
    }

    void advance() {
        long nowMillis = cluster.time.nowMillis();
        if (hasMajority(leader)) {
            electionMillis = NEVER;
        } else if (electionMillis == NEVER) {
            electionMillis = nowMillis + electionTakesMillis();
        } else if (nowMillis >= electionMillis) {
            members.stream()
                    .filter(this::hasMajority)
                    .max(Comparator.comparingInt(id -> view(id).appended))
                    .ifPresent(this::elect);
        }
        while (committed < entries.size() && isOnAMajority(committed, nowMillis)) {
            entries.get(committed).committedMillis = nowMillis;
            whenCommitted.accept(entries.get(committed++).bytes);
        }
        int appliedByAll = committed;
        for (View view : views.values()) {
            view.follow(nowMillis);
            appliedByAll = Math.min(appliedByAll, view.applied);
        }
        for (; forgotten < appliedByAll; forgotten++) {
            entries.get(forgotten).bytes = ByteString.EMPTY;
        }
    }

    private int electionTakesMillis() {
        return cluster.isDead(leader)
                ? random.nextInt(SHORTEST_AFTER_DEATH_MILLIS, LONGEST_AFTER_DEATH_MILLIS)
                : random.nextInt(SHORTEST_AFTER_SILENCE_MILLIS, LONGEST_AFTER_SILENCE_MILLIS);
    }

    private View view(int id) {
        return Objects.requireNonNull(views.get(id));
    }

    private boolean hasMajority(int id) {
        return members.stream().anyMatch(peer -> peer != id && cluster.connects(id, peer));
    }

    private boolean isOnAMajority(int index, long nowMillis) {
        Stored entry = entries.get(index);
        for (int peer : members) {
            if (peer != leader
                    && view(peer).appended > index
                    && cluster.connects(leader, peer)
                    && nowMillis >= entry.sentMillis + entry.syncMillis + 2 * cluster.delayMillis(leader, peer)) {
                return true;
            }
        }
        return false;
    }

    private void elect(int id) {
        leader = id;
        term++;
        entries.subList(Math.max(committed, view(id).appended), entries.size()).clear();
        entries.subList(committed, entries.size()).forEach(entry -> entry.sentMillis = cluster.time.nowMillis());
        for (View view : views.values()) {
            view.appended = Math.min(view.appended, entries.size());
        }
    }

    /** What one process knows of the log. A leader that is paused or cut off does not hear of its successor. */
    private final class View implements ReplicatedLog {
        final Node node;
        int appended;
        int applied;
        private long knownTerm = term;
        private int knownLeader = leader;

        View(Node node) {
            this.node = node;
        }

        void follow(long nowMillis) {
            if (!node.isRunning() || !cluster.connects(leader, node.id)) {
                return;
            }
            knownTerm = term;
            knownLeader = leader;
            long heardMillis = nowMillis - cluster.delayMillis(leader, node.id);
            while (appended < entries.size()
                    && (node.id == leader || entries.get(appended).sentMillis <= heardMillis)) {
                append();
            }
            while (applied < appended && entries.get(applied).committedMillis <= heardMillis) {
                Stored entry = entries.get(applied++);
                node.replica.apply(entry.term, entry.bytes);
            }
        }

        private void append() {
            Stored entry = entries.get(appended++);
            node.replica.appended(entry.term, entry.bytes);
        }

        @Override
        public long term() {
            return knownTerm;
        }

        @Override
        public int leader() {
            return knownLeader;
        }

        @Override
        public boolean leads() {
            return knownLeader == node.id && (applied == entries.size() || entries.get(applied).term >= knownTerm);
        }

        @Override
        public boolean caughtUp() {
            return true;
        }

        @Override
        public List<Integer> members() {
            return members;
        }

        @Override
        public boolean propose(ByteString entry) {
            if (!leads() || knownTerm != term) {
                return false;
            }
            entries.add(new Stored(term, entry, cluster.time.nowMillis(), random.nextInt(LONGEST_SYNC_MILLIS)));
            append();
            return true;
        }

        @Override
        public void whenCurrent(Consumer<Boolean> then) {
            node.execute(() -> then.accept(hasMajority(node.id)));
        }

        @Override
        public void handOver(int successor) {
            elect(successor);
        }
    }
}
