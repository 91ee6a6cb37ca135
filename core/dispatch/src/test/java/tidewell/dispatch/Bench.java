package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.status.LastTarget;
import tidewell.dispatch.status.PoolStatus;
import tidewell.protocol.Clock;
import tidewell.protocol.Layout;
import tidewell.protocol.Loop;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.Pools;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.testkit.NoLedger;
import tidewell.testkit.VirtualTime;

/** Three replicas of a two-unit pool, on one thread, with a log and a network that the test steers. */
public final class Bench {
    public static final PoolSettings POOL = Pools.defaults("north", 100_000);
    public static final List<Unit> UNITS = List.of(unit(0, "acme"), unit(1, "volta"));

    private record Logged(long term, ByteString bytes) {}

    private final List<Logged> entries = new ArrayList<>();
    public final List<Node> nodes = new ArrayList<>();
    /** By a client that listens to every node, and drops repeats. */
    public final List<Notice> heard = new ArrayList<>();

    private final Set<List<Object>> keys = new HashSet<>();
    public final VirtualTime time = new VirtualTime(0);
    public boolean committing = true;
    long tokenBase;
    List<Integer> members = List.of(0, 1, 2);
    /** How long a message between replicas takes. */
    public int delayMillis = 1;
    /** How long the log takes to prove that a replica is current. */
    public int readMillis;

    private final PoolSettings pool;
    private long processes;
    private long term = 1;
    private int leader;

    public Bench() {
        this(POOL);
    }

    public Bench(PoolSettings pool) {
        this.pool = pool;
        IntStream.range(0, 3).forEach(id -> nodes.add(new Node(id)));
        nodes.forEach(Node::start);
        run(300);
    }

    private static Unit unit(int slot, String maker) {
        return Unit.newBuilder()
                .setSlot(slot)
                .setName("u" + slot)
                .setMaker(maker)
                .build();
    }

    public Node node(int id) {
        return nodes.get(id);
    }

    public void elect(int node) {
        leader = node;
        term++;
    }

    /** The entries that no replica has applied are lost, as they are when a node that lacks them is elected. */
    public void loseUncommitted() {
        int kept = nodes.stream().mapToInt(node -> node.applied).max().orElseThrow();
        entries.subList(kept, entries.size()).clear();
        nodes.forEach(node -> node.appended = Math.min(node.appended, kept));
    }

    /** A new process with a clock of its own, which reads the log back from its disk. */
    public Node restart(int id) {
        node(id).cutOff = true;
        node(id).replica.stop();
        var node = new Node(id);
        node.appended = entries.size();
        nodes.set(id, node);
        node.start();
        return node;
    }

    /** The same, for one whose log begins with a snapshot of all that it had. */
    public void restartFromSnapshot(int id) {
        List<ByteString> snapshot = node(id).replica.snapshot();
        Node node = restart(id);
        node.applied = node.appended;
        node.replica.restore(snapshot);
    }

    /** The same, on an empty disk. Its log is held up. */
    Node restartEmpty(int id) {
        Node node = restart(id);
        node.appended = 0;
        node.logHeldUp = true;
        return node;
    }

    /** The same, for one whose disk lacks the entries that it has missed. */
    Node restartBehind(int id) {
        int stored = node(id).appended;
        Node node = restart(id);
        node.appended = stored;
        return node;
    }

    public void run(long millis) {
        for (long passed = 0; passed < millis; passed++) {
            nodes.forEach(Node::runOverdue);
            time.pass(0);
            nodes.forEach(Node::followLog);
            time.skip(1);
        }
    }

    /** Offers a target, and gives its answer once there is one. */
    public Answer answer(int node, long seq, long watts) {
        List<Answer> answers = node(node).offer(seq, watts, 0);
        while (answers.isEmpty()) {
            run(1);
        }
        return answers.getFirst();
    }

    public LastTarget lastTarget(int node) {
        var answers = new ArrayList<LastTarget>();
        node(node).replica.lastTarget(last -> answers.add(last.orElseThrow()));
        run(1);
        return answers.getFirst();
    }

    public List<Entry> log() {
        return entries.stream()
                .map(logged -> ZeroCopyParser.trusted(Entry.parser(), logged.bytes()))
                .toList();
    }

    public List<Allocation> allocations() {
        return log().stream()
                .filter(Entry::hasAllocation)
                .map(Entry::getAllocation)
                .toList();
    }

    /** A replica, and its clock, loop and log. */
    public final class Node implements Clock, Loop, ReplicatedLog {
        final int id;
        public final ScriptedPlanner planner = new ScriptedPlanner();
        public final List<Notice> notices = new ArrayList<>();
        public final List<Notice> verdicts = new ArrayList<>();
        public final PoolReplica replica;
        public final List<ByteString> received = new ArrayList<>();
        public boolean paused;
        public boolean cutOff;
        /** It hears its peers, and they do not hear it. */
        boolean mute;

        /** It hears its peers, and gets no entry. */
        boolean logHeldUp;

        public boolean caughtUp = true;
        final long originMillis = (++processes % 2 == 0 ? 1 : -1) * processes * 1_000_003;
        private final Queue<Runnable> overdue = new ArrayDeque<>();
        private int appended;
        private int applied;

        Node(int id) {
            this.id = id;
            replica = new PoolReplica(
                    new ReplicaEnvironment(id, originMillis, this, this, this::send, this::tell),
                    planner::anew,
                    new NoLedger(() -> tokenBase),
                    pool.hasShard() ? pool.getShard().getNumber() : Shards.NONE,
                    (_, _, _) -> {});
        }

        void start() {
            replica.layout(new Layout(
                    1,
                    IntStream.range(0, 3)
                            .mapToObj(n -> new Layout.Holder(n, "host" + n + ":1883"))
                            .toList()));
            replica.define(1, pool, UNITS);
            replica.start(this);
        }

        public List<Answer> offer(long seq, long watts, long ageMillis) {
            List<Answer> answers = new ArrayList<>();
            replica.offer(new Offer(seq, watts, ageMillis), answers::add);
            return answers;
        }

        /** It leads for no time at all, which shows what it would start from. */
        public ScriptedPlanner plannerIfElected() {
            int trueLeader = leader;
            for (int seeming : new int[] {id, trueLeader}) {
                leader = seeming;
                replica.receive(id, ByteString.EMPTY);
            }
            return planner;
        }

        public PoolStatus status() {
            return replica.status().orElseThrow();
        }

        private void tell(Notice notice) {
            if (!notice.getReplayed() && keys.add(List.of(notice.getEpoch(), notice.getKind(), notice.getRepeat()))) {
                heard.add(notice);
            }
            verdicts.add(notice);
            if (!NoticeKinds.isGoodNews(notice.getKind())) {
                notices.add(notice);
            }
        }

        private void send(int to, ByteString message) {
            Node peer = node(to);
            if (!cutOff && !mute && !peer.cutOff) {
                peer.received.add(message);
                peer.schedule(() -> peer.replica.receive(id, message), delayMillis);
            }
        }

        private void runUnlessPaused(Runnable task) {
            overdue.add(task);
            runOverdue();
        }

        private void runOverdue() {
            while (!paused && !overdue.isEmpty()) {
                overdue.remove().run();
            }
        }

        void followLog() {
            for (; !paused && !cutOff && !logHeldUp && appended < entries.size(); appended++) {
                replica.appended(
                        entries.get(appended).term(), entries.get(appended).bytes());
            }
            for (; !paused && !cutOff && committing && applied < appended; applied++) {
                replica.apply(entries.get(applied).term(), entries.get(applied).bytes());
            }
        }

        @Override
        public long nowMillis() {
            return originMillis + time.nowMillis();
        }

        @Override
        public long wallMicros() {
            return time.wallMicros();
        }

        @Override
        public void execute(Runnable task) {
            schedule(task, 0);
        }

        @Override
        public void schedule(Runnable task, long delayMillis) {
            time.schedule(() -> runUnlessPaused(task), delayMillis);
        }

        @Override
        public long term() {
            return term;
        }

        @Override
        public int leader() {
            return leader;
        }

        @Override
        public boolean leads() {
            return leader == id && entries.stream().skip(applied).allMatch(logged -> logged.term() == term);
        }

        @Override
        public boolean caughtUp() {
            return caughtUp;
        }

        @Override
        public List<Integer> members() {
            return members;
        }

        @Override
        public boolean propose(ByteString entry) {
            return leads() && entries.add(new Logged(term, entry));
        }

        @Override
        public void whenCurrent(Consumer<Boolean> then) {
            schedule(() -> then.accept(!cutOff), readMillis);
        }

        @Override
        public void handOver(int node) {
            elect(node);
        }
    }
}
