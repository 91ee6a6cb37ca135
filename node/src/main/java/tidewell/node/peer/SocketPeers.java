package tidewell.node.peer;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.node.runtime.AcceptLimiter;
import tidewell.node.runtime.Door;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.WritePace;
import tidewell.protocol.Clock;
import tidewell.web.Handshakes;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** {@link NodePeers} over TCP. */
public final class SocketPeers extends NodePeers {
    public static final int MAX_CONNECTIONS = 8_192;

    private static final int ADMITTED_PER_SECOND = 1_000;
    private static final int SILENT_INBOUND_SECONDS = 10;

    private record Route(int node, Lane lane) {}

    final Sockets sockets;
    final NodeCounters counters;
    private final String cluster;
    private final Map<Route, Outbound> lanes = new ConcurrentHashMap<>();
    private final Map<Lane, Outbound.Carrier> carriers = new ConcurrentHashMap<>();
    private @Nullable Channel listener;
    private volatile IntSupplier lingerMillis = () -> 0;

    public SocketPeers(String cluster, int self, Sockets sockets, Clock clock, NodeCounters counters) {
        super(self, clock);
        this.cluster = cluster;
        this.sockets = sockets;
        this.counters = counters;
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

    public void paceBy(WritePace pace) {
        lingerMillis = () -> pace.gait().peerMillis;
    }

    public void serve() {
        Objects.requireNonNull(listener).config().setAutoRead(true);
    }

    @Override
    protected void carry(int node, Lane lane, Message message) {
        lanes.computeIfAbsent(new Route(node, lane), _ -> new Outbound(this, node, lane, carrier(lane)))
                .send(message);
    }

    private Outbound.Carrier carrier(Lane lane) {
        return carriers.computeIfAbsent(lane, _ -> Outbound.Carrier.of(lane, sockets.nextThread()));
    }

    @Override
    protected boolean isLive(int node, Lane lane) {
        Outbound outbound = lanes.get(new Route(node, lane));
        return outbound != null && outbound.isLive();
    }

    int lingerMillis() {
        return lingerMillis.getAsInt();
    }

    InetSocketAddress resolve(int node) {
        InetSocketAddress named = addressOf(node);
        return new InetSocketAddress(named.getHostString(), named.getPort());
    }

    Greeting greeting(int to) {
        return Greeting.of(Versions.OWN, cluster, self, to);
    }

    Greeting admit(Greeting greeting, Channel channel) {
        if (greeting.cluster() != cluster.hashCode()) {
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
            throw new DecoderException(Handshakes.failureOf(channel)
                    .orElse("its certificate is not a valid one of node " + node
                            + ", or its authority is missing from cluster-ca.pem"));
        }
    }
}
