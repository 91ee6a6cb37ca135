package tidewell.node.peer;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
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
import tidewell.catalog.Origin;
import tidewell.node.runtime.AcceptLimiter;
import tidewell.node.runtime.Door;
import tidewell.node.runtime.QuietLog;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.protocol.Clock;
import tidewell.protocol.Wire;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/**
 * This node's connections to the others. They are simplex: a message travels only on a connection that its sender
 * dialled. Any thread may send, and none ever waits.
 */
public final class Peers {
    public static final int MAX_CONNECTIONS = 8_192;

    private static final int ADMITTED_PER_SECOND = 1_000;
    private static final int SILENT_INBOUND_SECONDS = 10;
    /** A node that is away for less is starting or restarting, which is not worth a line in the log. */
    private static final long QUIET_ABSENCE_MILLIS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

    /** Called on an I/O thread, so it only hands the message on. */
    @FunctionalInterface
    public interface Receiver {
        void receive(int from, Message message);
    }

    private record Route(int node, Lane lane) {}

    private record Absence(long sinceMillis, boolean logged) {}

    final int self;
    final Sockets sockets;
    final Clock clock;
    final Tally tally;
    final QuietLog log;
    final Strangers strangers;
    private final int cluster;
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final Map<Route, Outbound> lanes = new ConcurrentHashMap<>();
    private final Map<Integer, Absence> absences = new ConcurrentHashMap<>();
    private final Map<Part, Receiver> receivers = new ConcurrentHashMap<>();
    private final List<IntConsumer> disconnectListeners = new CopyOnWriteArrayList<>();
    private @Nullable Channel listener;

    public Peers(String cluster, int self, Sockets sockets, Clock clock, Tally tally) {
        this.cluster = cluster.hashCode();
        this.self = self;
        this.sockets = sockets;
        this.clock = clock;
        this.tally = tally;
        this.log = new QuietLog(Peers.class, clock);
        strangers = new Strangers(clock, log);
    }

    /** Says which founding of the cluster this node belongs to. Call it before the first message is sent or served. */
    public void identify(Supplier<Origin> origin) {
        strangers.identify(origin);
    }

    /** The nodes of another founding that have lately been heard. They are ignored, and told nothing but this node's origin. */
    public List<Integer> strangers() {
        return strangers.nodes();
    }

    /** Takes the port and returns its number. Nothing is read until {@link #serve}. */
    public int bind(InetSocketAddress address) throws IOException {
        var nodes = new Door.Quota("nodes", MAX_CONNECTIONS, MAX_CONNECTIONS);
        var door = new Door(
                sockets, MAX_CONNECTIONS / 4, role -> Optional.of(nodes).filter(_ -> role == Role.NODE), clock);
        listener = sockets.bind(
                address, new AcceptLimiter(sockets, MAX_CONNECTIONS, ADMITTED_PER_SECOND, clock), channel -> {
                    door.receive(channel);
                    channel.pipeline().addLast(new ReadTimeoutHandler(SILENT_INBOUND_SECONDS), new Inbound(this));
                });
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public void serve() {
        Objects.requireNonNull(listener).config().setAutoRead(true);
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
                Peers.this.send(node, new Message(part, group, payload));
            }

            @Override
            public void sendBehind(int node, ByteString payload, int earlierBytes) {
                Peers.this.send(node, new Message(part, group, payload), Lane.of(part, earlierBytes));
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
            lanes.computeIfAbsent(new Route(node, lane), _ -> new Outbound(this, node, lane))
                    .send(strangers.contains(node) ? Strangers.introduction(strangers.own()) : message);
        }
    }

    /** The last attempt to reach this node failed. */
    public boolean absent(int node) {
        return absences.containsKey(node);
    }

    /** A small message would leave at once, on a connection whose other end has given a sign of life in the last 1.75 s. */
    boolean linked(int node) {
        Outbound lane = lanes.get(new Route(node, Lane.URGENT));
        return node == self || (lane != null && lane.isLive() && !strangers.contains(node));
    }

    void deliver(int from, Message message) {
        Receiver receiver = receivers.get(message.part());
        if (receiver != null) {
            receiver.receive(from, message);
        }
    }

    InetSocketAddress resolve(int node) {
        InetSocketAddress named = Objects.requireNonNull(addresses.get(node));
        return new InetSocketAddress(named.getHostString(), named.getPort());
    }

    Greeting greeting(int to) {
        return new Greeting(cluster, self, to);
    }

    Greeting admit(Greeting greeting, Channel channel) {
        if (greeting.cluster() != cluster) {
            throw new DecoderException("it belongs to a cluster of another name");
        }
        if (greeting.to() != self || greeting.from() == self) {
            throw new DecoderException("node " + greeting.from() + " dialled node " + greeting.to()
                    + ", and this is node " + self + ": check the addresses in its config");
        }
        checkIdentity(channel, greeting.from());
        return greeting;
    }

    void checkIdentity(Channel channel, int node) {
        if (sockets.secure() && !sockets.identify(channel).equals(Optional.of(Identity.node(node)))) {
            throw new DecoderException("its certificate is not a valid one of node " + node);
        }
    }

    void lost(int node, String cause) {
        long nowMillis = clock.nowMillis();
        Absence absence = absences.computeIfAbsent(node, _ -> new Absence(nowMillis, false));
        if (!absence.logged() && nowMillis - absence.sinceMillis() >= QUIET_ABSENCE_MILLIS) {
            absences.put(node, new Absence(absence.sinceMillis(), true));
            LOG.warn("node {} cannot be reached: {}", node, cause);
        }
    }

    void disconnected(int node) {
        disconnectListeners.forEach(each -> each.accept(node));
    }

    void reached(int node) {
        Absence absence = absences.remove(node);
        if (absence != null && absence.logged()) {
            LOG.info("node {} is back after {} s", node, (clock.nowMillis() - absence.sinceMillis()) / 1_000);
        }
    }
}
