package tidewell.node.peer;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.runtime.QuietLog;
import tidewell.protocol.Clock;
import tidewell.protocol.Wire;

/**
 * This node's connections to the others. They are simplex: a message travels only on a connection that its sender
 * dialled. Any thread may send, and none ever waits.
 */
public abstract class NodePeers {
    /** A node that is away for less is starting or restarting, which is not worth a line in the log. */
    private static final long QUIET_ABSENCE_MILLIS = 5_000;

    /** A node that is turned away dials again many times a second. */
    private static final long TURNED_AWAY_MILLIS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(NodePeers.class);

    /** Called on an I/O thread, so it only hands the message on. */
    @FunctionalInterface
    public interface Receiver {
        void receive(int from, Message message);
    }

    private record Absence(long sinceMillis, boolean logged) {}

    final int self;

    final Clock clock;

    final QuietLog log;
    final StrangerFilter strangers;

    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();

    private final Map<Integer, Absence> absences = new ConcurrentHashMap<>();
    private final Map<Integer, Long> turnedAwayMillis = new ConcurrentHashMap<>();
    private final Map<Part, Receiver> receivers = new ConcurrentHashMap<>();
    private final List<IntConsumer> disconnectListeners = new CopyOnWriteArrayList<>();

    protected NodePeers(int self, Clock clock) {
        this.self = self;

        this.clock = clock;

        this.log = new QuietLog(NodePeers.class, clock);
        strangers = new StrangerFilter(clock, log);
    }

    /** Sends on a lane, and dials first if need be. What waits for a connection that fails is dropped. */
    protected abstract void carry(int node, Lane lane, Message message);

    /** The lane has a connection, whose other end has given a sign of life in the last 1.75 s. */
    protected abstract boolean isLive(int node, Lane lane);

    /** What a connection must name before its first message, and again when it changes. */
    protected ClusterOrigin origin() {
        return strangers.own();
    }

    /** Says which founding of the cluster this node belongs to. Call it before the first message is sent or served. */
    public void identify(Supplier<ClusterOrigin> origin) {
        strangers.identify(origin);
    }

    /** The nodes of another founding that have lately been heard. They are ignored, and told nothing but this node's origin. */
    public List<Integer> strangers() {
        return strangers.nodes();
    }

    /** The nodes that have lately been turned away, since their release cannot run beside this one. */
    public List<Integer> ofOtherReleases() {
        return turnedAwayMillis.entrySet().stream()
                .filter(last -> clock.nowMillis() - last.getValue() < TURNED_AWAY_MILLIS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    void turnedAway(int node, Versions theirs) {
        turnedAwayMillis.put(node, clock.nowMillis());
        log.warn("node %d speaks %s of the peer protocol, and this node %s. Run one release on all nodes"
                .formatted(node, theirs, Versions.OWN));
    }

    public void on(Part part, Receiver receiver) {
        receivers.put(part, receiver);
    }

    /**
     * Tells of each node that closes or refuses a connection, as its machine does once the process is gone. While it goes on refusing, that is said again about twice a second. The listener runs on an I/O thread.
     */
    public void onDisconnect(IntConsumer listener) {
        disconnectListeners.add(listener);
    }

    /** Says where to dial a node from now on. Messages to a node without an address are dropped. */
    public void locate(int node, InetSocketAddress address) {
        addresses.put(node, address);
    }

    public Wire wire(Part part, String group) {
        return new Wire() {
            @Override
            public void send(int node, ByteString payload) {
                NodePeers.this.send(node, new Message(part, group, payload));
            }

            @Override
            public void sendBehind(int node, ByteString payload, int earlierBytes) {
                NodePeers.this.send(node, new Message(part, group, payload), Lane.of(part, earlierBytes));
            }
        };
    }

    public void send(int node, Message message) {
        send(node, message, Lane.of(message));
    }

    private void send(int node, Message message, Lane lane) {
        if (message.payload().size() > Message.MAX_PAYLOAD_BYTES) {
            log.warn("dropped a " + message.part() + " message of " + message.group() + " that is too large, at "
                    + message.payload().size() + " bytes");
        } else if (node == self) {
            deliver(self, message);
        } else if (addresses.containsKey(node)) {
            carry(node, lane, strangers.contains(node) ? StrangerFilter.introduction(strangers.own()) : message);
        }
    }

    /** The last attempt to reach this node failed. */
    public boolean absent(int node) {
        return absences.containsKey(node);
    }

    /** On this node's own clock. Empty unless it is {@link #absent}. */
    public Optional<Long> absentSinceMillis(int node) {
        return Optional.ofNullable(absences.get(node)).map(Absence::sinceMillis);
    }

    /** A small message would leave at once. */
    boolean linked(int node) {

        return node == self || (isLive(node, Lane.URGENT) && !strangers.contains(node));
    }

    /** Takes a message from a connection, on which its sender last named this origin. */
    protected void arrived(int from, @Nullable ClusterOrigin origin, Message message) {
        if (strangers.admits(from, origin) && StrangerFilter.introduced(message).isEmpty()) {
            deliver(from, message);
        }
    }

    InetSocketAddress addressOf(int node) {
        return Objects.requireNonNull(addresses.get(node));
    }

    private void deliver(int from, Message message) {
        Receiver receiver = receivers.get(message.part());
        if (receiver != null) {
            receiver.receive(from, message);
        }
    }

    protected void lost(int node, String cause) {
        long nowMillis = clock.nowMillis();
        Absence absence = absences.computeIfAbsent(node, _ -> new Absence(nowMillis, false));
        if (!absence.logged() && nowMillis - absence.sinceMillis() >= QUIET_ABSENCE_MILLIS) {
            absences.put(node, new Absence(absence.sinceMillis(), true));
            LOG.warn("node {} cannot be reached: {}", node, cause);
        }
    }

    protected void disconnected(int node) {
        disconnectListeners.forEach(each -> each.accept(node));
    }

    protected void reached(int node) {
        Absence absence = absences.remove(node);
        if (absence != null && absence.logged()) {
            LOG.info("node {} is back after {} s", node, (clock.nowMillis() - absence.sinceMillis()) / 1_000);
        }
    }
}
