package tidewell.node.runtime;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.IntSupplier;
import tidewell.protocol.Clock;
import tidewell.web.ClientHeap;
import tidewell.web.ClientHeap.Kind;
import tidewell.web.Lobby;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/**
 * Shares out the places of a port that has TLS, so that nobody can keep another out. A connection waits in a lobby until
 * it has shown a good certificate. An identity then gets a further place only while more are free than it holds.
 */
public final class Door {
    /**
     * Roles with the same {@code room} share its places.
     *
     * @param mostOfOne past this, an identity's newest connection replaces its oldest
     * @param heapBytes what a place takes of the heap that all clients share
     */
    public record Quota(String room, int places, int mostOfOne, int heapBytes) {
        public Quota(String room, int places, int mostOfOne) {
            this(room, places, mostOfOne, 0);
        }
    }

    private final Sockets sockets;
    private final Function<Role, Optional<Quota>> quotas;
    private final QuietLog log;
    private final Lobby<Channel> lobby;
    private final Map<Identity, SequencedSet<Channel>> held = new HashMap<>();
    private final Map<String, Integer> takenByRoom = new HashMap<>();

    /** A role that has no quota is closed as its handshake ends. */
    public Door(Sockets sockets, int strangers, Function<Role, Optional<Quota>> quotas, Clock clock) {
        this(sockets, () -> strangers, quotas, clock);
    }

    public Door(Sockets sockets, IntSupplier strangers, Function<Role, Optional<Quota>> quotas, Clock clock) {
        this.sockets = sockets;
        this.quotas = quotas;
        lobby = new Lobby<>(strangers);
        log = new QuietLog(Door.class, clock);
    }

    /** Takes a new connection. Without TLS all clients are one, and only the port's own limit holds. */
    public synchronized void receive(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            InetAddress from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
            lobby.enter(from, channel).ifPresent(Sockets::drop);
            var _ = channel.closeFuture().addListener(_ -> leaveLobby(from, channel));
            var _ = tls.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    sockets.identify(channel).ifPresent(identity -> {
                        leaveLobby(from, channel);
                        admit(channel, identity);
                    });
                }
            });
        }
    }

    private synchronized void leaveLobby(InetAddress from, Channel channel) {
        lobby.leave(from, channel);
    }

    private synchronized void admit(Channel channel, Identity identity) {
        Quota quota = quotas.apply(identity.role()).orElse(null);
        if (quota == null) {
            turnAway(channel, identity + " has no business on this port");
            return;
        }
        SequencedSet<Channel> its = held.getOrDefault(identity, Collections.emptySortedSet());
        if (its.size() >= quota.mostOfOne()) {
            Channel oldest = its.getFirst();
            leave(oldest, identity, quota);
            turnAway(oldest, identity + " may have " + quota.mostOfOne() + " connections, and this was its oldest");
        } else if (its.size() >= quota.places() - takenByRoom.getOrDefault(quota.room(), 0)) {
            turnAway(channel, identity + " has " + its.size() + " connections, and no more places than that are free");
            return;
        } else if (quota.heapBytes() > 0 && !ClientHeap.OF_THE_PROCESS.hasRoom(Kind.LINKS, quota.heapBytes())) {
            turnAway(channel, "the node's memory for clients is used up");
            return;
        }
        ClientHeap.OF_THE_PROCESS.addFor(channel, Kind.LINKS, quota.heapBytes());
        held.computeIfAbsent(identity, _ -> LinkedHashSet.newLinkedHashSet(1)).add(channel);
        takenByRoom.merge(quota.room(), 1, Integer::sum);
        var _ = channel.closeFuture().addListener(_ -> leave(channel, identity, quota));
    }

    private synchronized void leave(Channel channel, Identity identity, Quota quota) {
        SequencedSet<Channel> its = held.get(identity);
        if (its != null && its.remove(channel)) {
            takenByRoom.merge(quota.room(), -1, Integer::sum);
            if (its.isEmpty()) {
                held.remove(identity);
            }
        }
    }

    private void turnAway(Channel channel, String reason) {
        log.warn("closed the connection from " + channel.remoteAddress() + " to " + channel.localAddress() + ": "
                + reason);
        Sockets.drop(channel);
    }
}
