package tidewell.verification.world;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tidewell.protocol.Wire;
import tidewell.replication.RaftLog;
import tidewell.replication.SharedLogServices;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.model.LogLimits;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.storage.SharedSyncs;

/** Nodes that run the production log over virtual disks and a virtual network. */
public final class Cluster<T extends Tenant> {
    /** A running process. */
    public static final class Replica<T> {
        public final int node;
        public final Life life;
        public final RaftLog log;
        public final T tenant;
        private final Chronicle.Witness witness;

        private Replica(int node, Life life, RaftLog log, T tenant, Chronicle.Witness witness) {
            this.node = node;
            this.life = life;
            this.log = log;
            this.tenant = tenant;
            this.witness = witness;
        }

        /** How many entries it has applied. */
        public int position() {
            return witness.position();
        }
    }

    /** A message of the log's. It takes the way of one of {@code wayBytes}. */
    public record Packet(int from, int to, ByteString bytes, int wayBytes) {}

    /** Nothing that {@code side} sends reaches the rest, nor the reverse unless it is one way. */
    public record Cut(Set<Integer> side, boolean oneWay, long sinceMicros) {
        boolean blocks(int from, int to) {
            return side.contains(from) != side.contains(to) && (side.contains(from) || !oneWay);
        }
    }

    private static final long REFUSAL_GAP_MILLIS = 500;
    private static final int LEAST_SHARE_BYTES = 200;
    private static final int MOST_SHARE_BYTES = 16 << 10;

    public final Timeline timeline;
    public final Chronicle chronicle;

    private final List<Integer> founders;
    private final LogLimits limits;
    private final Tenant.Factory<T> tenants;
    private final Map<Integer, Volume> volumes = new TreeMap<>();
    private final Map<Integer, Replica<T>> running = new TreeMap<>();
    private final Map<Integer, Integer> refusals = new TreeMap<>();
    private final Set<Integer> joined = new HashSet<>();
    private final Set<Integer> keptDown = new HashSet<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final List<List<Integer>> cutLinks = new ArrayList<>();
    private List<Integer> wanted;
    private int shareBytes;
    private Weather weather = Weather.LAN;
    private Predicate<Packet> passes = _ -> true;

    /** What replicas are told as they start: see {@link RaftGroup#era}. */
    public long era;

    public Cluster(Timeline timeline, int replicas, LogLimits limits, Tenant.Factory<T> tenants) {
        this.timeline = timeline;
        this.limits = limits;
        this.tenants = tenants;
        chronicle = new Chronicle(timeline, replicas);
        founders = IntStream.range(0, replicas).boxed().toList();
        wanted = founders;
        // Small limits make shared files fill up, and appends go both ways, within a short run.
        shareBytes = Math.clamp(limits.bytes(), LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
    }

    /** Logs that start from now on write to their own files alone, as the catalog's does, and any with large entries. */
    public void shareNoSyncs() {
        shareBytes = 0;
    }

    void keepDown(int node, boolean down) {
        if (down) {
            keptDown.add(node);
        } else {
            keptDown.remove(node);
        }
    }

    /** Does nothing if the node runs, or is kept down. */
    public void start(int node) {
        if (running.containsKey(node) || keptDown.contains(node)) {
            return;
        }
        timeline.tell("node " + node + " starts");
        refusals.merge(node, 1, Integer::sum);
        var life = new Life(timeline);
        T tenant = tenants.create(
                node, life, (to, bytes) -> carry(life, node, to, peer -> peer.tenant.receive(node, bytes)));
        var witness = chronicle.new Witness(node, tenant);
        var syncs = new SharedSyncs(
                volume(node).mount(life), _ -> volume(node).mount(life), List.of("pool"), life, life, shareBytes);
        var log = RaftLog.open(
                new RaftGroup("pool", node, founders, joined.contains(node), limits).inEra(era),
                volume(node).mount(life),
                new SharedLogServices(
                        shareBytes == 0 ? null : syncs, FailureDetector.start(life, life, wire(node, life))),
                life,
                life,
                wire(node, life),
                witness,
                timeline.random().split());
        log.listenBeforeFounding();
        log.reconcileMembers(wanted);
        tenant.start(log);
        running.put(node, new Replica<>(node, life, log, tenant, witness));
    }

    private Wire wire(int node, Life life) {
        return new Wire() {
            @Override
            public void send(int to, ByteString bytes) {
                sendBehind(to, bytes, bytes.size());
            }

            @Override
            public void sendBehind(int to, ByteString bytes, int earlierBytes) {
                Cluster.this.send(life, new Packet(node, to, bytes, earlierBytes));
            }
        };
    }

    /** Only the process dies. Its machine closes its connections and refuses new ones, until it starts again. */
    public void crash(int node) {
        if (running.containsKey(node)) {
            kill(node);
            refuse(node, refusals.merge(node, 1, Integer::sum));
        }
    }

    private void refuse(int node, int spell) {
        if (!running.containsKey(node) && refusals.getOrDefault(node, 0) == spell) {
            for (int peer : running.keySet()) {
                if (cuts.stream().noneMatch(cut -> cut.blocks(node, peer) || cut.blocks(peer, node))) {
                    weather.carry(
                            timeline,
                            timeline.nowMicros(),
                            () -> onLoop(peer, replica -> replica.log.disconnected(node)));
                }
            }
            timeline.after(REFUSAL_GAP_MILLIS, () -> refuse(node, spell));
        }
    }

    /** The others get no sign of it. Writes that were not synced stay in the cache. */
    public void kill(int node) {
        Replica<T> replica = running.remove(node);
        if (replica != null) {
            timeline.tell("node " + node + " dies");
            replica.life.die();
            volume(node).interruptJobs();
        }
    }

    public void cutPower(int node) {
        kill(node);
        volume(node).losePower();
    }

    /** Tells every replica which voters to aim for. The caller starts the new ones. */
    public void want(List<Integer> voters) {
        timeline.tell("the voters should be " + voters);
        voters.stream().filter(node -> !wanted.contains(node)).forEach(joined::add);
        wanted = List.copyOf(voters);
        running.values().forEach(replica -> replica.life.execute(() -> replica.log.reconcileMembers(wanted)));
    }

    public Cut cut(Set<Integer> side, boolean oneWay) {
        timeline.tell("nodes " + side.stream().sorted().toList() + (oneWay ? " cannot be heard" : " are cut off"));
        cuts.add(new Cut(side, oneWay, timeline.nowMicros()));
        return cuts.getLast();
    }

    public void mend(Cut cut) {
        timeline.tell("the cut from " + cut.sinceMicros / 1_000 + " ms is mended");
        cuts.remove(cut);
    }

    /** Nothing that the one sends reaches the other, until the result is run. */
    public Runnable cutLink(int from, int to) {
        cutLinks.add(List.of(from, to));
        return () -> cutLinks.remove(List.of(from, to));
    }

    /** Whether a cut link stops what the one sends to the other. */
    public boolean isLinkCut(int from, int to) {
        return !cutLinks.isEmpty() && cutLinks.contains(List.of(from, to));
    }

    /** The node has been on the minority's side of one cut from that time until now. */
    public boolean cutOffSince(int node, long trueMicros) {
        return cuts.stream()
                .anyMatch(cut -> cut.side.contains(node)
                        && cut.side.size() <= founders.size() / 2
                        && cut.sinceMicros < trueMicros);
    }

    public void weather(Weather next) {
        timeline.tell(next.toString());
        weather = next;
    }

    /** Only the log's packets that pass this test are sent. */
    public void filter(Predicate<Packet> test) {
        passes = test;
    }

    /** Hands over a packet now, past every cut and filter. */
    public void deliver(Packet packet) {
        onLoop(packet.to, peer -> receive(peer, packet));
    }

    /** Does nothing if the node is down. */
    public void onLoop(int node, Consumer<Replica<T>> task) {
        Replica<T> replica = running.get(node);
        if (replica != null) {
            replica.life.execute(() -> task.accept(replica));
        }
    }

    public Volume volume(int node) {
        return volumes.computeIfAbsent(
                node, _ -> new Volume(timeline, (file, added) -> chronicle.synced(node, file, added)));
    }

    public List<Integer> wanted() {
        return wanted;
    }

    public List<Replica<T>> running() {
        return List.copyOf(running.values());
    }

    public Optional<Replica<T>> find(int node) {
        return Optional.ofNullable(running.get(node));
    }

    public Replica<T> replica(int node) {
        return find(node).orElseThrow();
    }

    /** The replica that leads in the highest term. */
    public Optional<Replica<T>> leader() {
        return running.values().stream()
                .filter(replica -> replica.log.leads())
                .reduce((a, b) -> a.log.term() > b.log.term() ? a : b);
    }

    /** The wanted nodes are the voters, one of them leads, and all have applied every committed entry. */
    public boolean settled() {
        return leader().filter(leader -> wanted.contains(leader.node)).isPresent()
                && wanted.stream()
                        .allMatch(node -> find(node).filter(this::settled).isPresent());
    }

    private boolean settled(Replica<T> replica) {
        return replica.position() == chronicle.sequence().size()
                && replica.log.caughtUp()
                && Set.copyOf(replica.log.members()).equals(Set.copyOf(wanted))
                && replica.log.voters().size() == wanted.size();
    }

    private void send(Life sender, Packet packet) {
        if (passes.test(packet)) {
            carry(sender, packet.from, packet.to, peer -> receive(peer, packet));
        }
    }

    private void receive(Replica<T> replica, Packet packet) {
        replica.log.receive(packet.from, packet.bytes);
        if (replica.log.leader() == replica.node) {
            chronicle.leads(replica.node, replica.log.term());
        }
    }

    /** A message goes to whichever process runs on the node when it arrives, so it can outlive both ends. */
    private void carry(Life sender, int from, int to, Consumer<Replica<T>> arrival) {
        long sentMicros = sender.step();
        Runnable leave = () -> {
            if (!isLinkCut(from, to) && cuts.stream().noneMatch(cut -> cut.blocks(from, to))) {
                weather.carry(timeline, sentMicros, () -> onLoop(to, arrival));
            }
        };
        if (sentMicros > timeline.nowMicros()) {
            timeline.at(sentMicros, leave);
        } else {
            leave.run();
        }
    }
}
