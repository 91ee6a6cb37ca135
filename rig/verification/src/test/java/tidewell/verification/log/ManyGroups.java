package tidewell.verification.log;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.protocol.Loop;
import tidewell.replication.RaftLog;
import tidewell.replication.SharedLogServices;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.RaftGroup;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Volume;

/** Six nodes with many groups of three, each replica on a loop of its own. Nodes n and n + 3 share a site, and no group. */
final class ManyGroups {
    static final int NODES = 6;
    static final int GROUPS = 60;

    final Timeline time;
    final List<Node> nodes = new ArrayList<>();
    int messages;
    int beats;
    int tasks;

    /** Group g is led by node g mod 6, and all have been running long enough to expect each other on time. */
    ManyGroups(long seed) {
        time = new Timeline(seed);
        IntStream.range(0, NODES).forEach(id -> nodes.add(new Node(id)));
        for (int group = 0; group < GROUPS; group++) {
            List<Integer> members = List.of(group % NODES, (group + 1) % NODES, (group + 2) % NODES);
            for (int member : members) {
                nodes.get(member).replicas.put(group, new Replica(nodes.get(member), group, members));
            }
        }
        time.run(10_000 + time.random().nextLong(100));
    }

    Stream<Replica> replicas(int group) {
        return nodes.stream()
                .filter(node -> node.life.alive())
                .flatMap(node -> Stream.ofNullable(node.replicas.get(group)));
    }

    Optional<Replica> leader(int group, int term) {
        return replicas(group)
                .filter(it -> it.log.leads() && it.log.term() == term)
                .findFirst();
    }

    List<Integer> terms() {
        return IntStream.range(0, GROUPS)
                .mapToObj(group -> replicas(group)
                        .mapToInt(it -> (int) it.log.term())
                        .max()
                        .orElseThrow())
                .toList();
    }

    void writeEvery(long millis) {
        time.every(
                millis,
                () -> nodes.stream()
                        .flatMap(node -> node.replicas.values().stream())
                        .forEach(it -> it.execute(() -> it.log.propose(ByteString.copyFromUtf8("entry")))));
    }

    void countFromNow() {
        messages = 0;
        beats = 0;
        tasks = 0;
    }

    final class Node {
        final Life life = new Life(time);
        final Map<Integer, Replica> replicas = new TreeMap<>();
        final int id;
        private final FailureDetector detector;

        /** How long each of its loops waits for a thread. */
        long queueMillis;

        private Node(int id) {
            this.id = id;
            detector = FailureDetector.start(life, life, (to, beat) -> {
                beats++;
                Node peer = nodes.get(to);
                time.after(1, () -> peer.life.execute(() -> peer.detector.receive(id, beat)));
            });
        }
    }

    final class Replica implements Loop, Stateless {
        final RaftLog log;
        private final Node node;
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private long waitingSinceMillis;
        private long hungSinceMillis = Long.MAX_VALUE;

        private Replica(Node node, int group, List<Integer> members) {
            this.node = node;
            log = RaftLog.open(
                    new RaftGroup("p" + group, node.id, members),
                    new Volume(time, (_, _) -> {}).mount(node.life),
                    new SharedLogServices(null, node.detector),
                    node.life,
                    this,
                    (to, message) -> {
                        messages++;
                        time.after(
                                1,
                                () -> Optional.ofNullable(nodes.get(to).replicas.get(group))
                                        .ifPresent(peer -> peer.execute(() -> peer.log.receive(node.id, message))));
                    },
                    this,
                    time.random().split());
            log.reconcileMembers(members);
        }

        void hang() {
            hungSinceMillis = time.nowMillis();
        }

        @Override
        public void start(RaftLog started) {}

        @Override
        public void execute(Runnable task) {
            if (waiting.isEmpty()) {
                waitingSinceMillis = time.nowMillis();
                node.life.schedule(this::takeTurn, node.queueMillis);
            }
            waiting.add(task);
        }

        private void takeTurn() {
            while (!waiting.isEmpty() && hungSinceMillis > time.nowMillis()) {
                tasks++;
                waiting.element().run();
                waiting.remove();
            }
        }

        @Override
        public void schedule(Runnable task, long delayMillis) {
            node.life.after(delayMillis, () -> execute(task));
        }

        @Override
        public long busyMillis() {
            return Math.max(0, time.nowMillis() - hungSinceMillis);
        }

        @Override
        public long waitingMillis() {
            return waiting.isEmpty() || busyMillis() > 0 ? 0 : time.nowMillis() - waitingSinceMillis;
        }
    }
}
