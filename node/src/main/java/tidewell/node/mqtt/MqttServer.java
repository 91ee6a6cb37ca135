package tidewell.node.mqtt;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.mqtt.Host;
import tidewell.mqtt.Inlet;
import tidewell.mqtt.Outlet;
import tidewell.mqtt.Server;
import tidewell.node.runtime.AcceptLimiter;
import tidewell.node.runtime.Door;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.QuietLog;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.WritePace;
import tidewell.protocol.Clock;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** The port that units and makers' clouds connect to. */
public final class MqttServer implements Host {
    private static final int SPARE_DESCRIPTORS = 3_000;
    private static final int HEAP_PER_INBOX_BYTE = 8;
    private static final int ADMITTED_PER_SECOND = 10_000;
    private static final int ADMITTED_PER_SECOND_WITH_TLS = 5_000;
    private static final int ADMITTED_PER_SECOND_WHEN_BEHIND = 500;
    private static final int HANDSHAKES_BEHIND = 200;
    private static final int PLACES_PER_STRANGER = 4;
    private static final int HEAP_BYTES_PER_TLS_LINK = 9 << 10;
    private static final int PLACES_PER_LINK_ON_THE_HEAP = 2;

    /** Sixteen times what an unfinished handshake on the heap can hold. */
    private static final int HEAP_BYTES_PER_STRANGER = 384 << 10;

    private static final int HEAP_PER_CERTIFICATE_BYTE = 3;

    /** One for its pool, some for pools that it has left with records to hand in, and some that have died unnoticed. */
    private static final int MAX_LINKS_OF_UNIT = 8;

    private final Sockets sockets;
    private final Clock clock;
    private final NodeCounters counters;
    private final QuietLog log;
    private final Server server;
    private final FairShare inboxes = new FairShare(Runtime.getRuntime().maxMemory() / HEAP_PER_INBOX_BYTE);
    private @Nullable Channel listener;
    private volatile @Nullable Uplink uplink;
    private volatile IntSupplier roundMillis = () -> 0;

    public MqttServer(Sockets sockets, Clock clock, NodeCounters counters) {
        this.sockets = sockets;
        this.clock = clock;
        this.counters = counters;
        this.log = new QuietLog(MqttServer.class, clock);
        this.server = new Server(this, clock::nowMillis);
    }

    /** Takes the port and returns its number. Nothing is read until {@link #serve}. */
    public int bind(InetSocketAddress address, int maxLinks) throws IOException {
        int wanted = Math.min(maxLinks, linksThatFit());
        int places = places(wanted, sockets.secure(), Runtime.getRuntime().maxMemory());
        int strangers = sockets.secure() ? Math.ceilDiv(places, PLACES_PER_STRANGER) : 0;
        // With TLS the door keeps the count, and its lobby comes on top, so that strangers take no link's place.
        int mostOpen = Math.clamp((long) places + strangers, 0, linksThatFit());
        var door =
                new Door(sockets, () -> strangersThatFit(strangers), role -> Optional.of(quota(role, wanted)), clock);
        listener = sockets.bind(
                address,
                new AcceptLimiter(sockets, mostOpen, this::admittedPerSecond, clock),
                Credentials::linkServer,
                channel -> {
                    door.receive(channel);
                    server.attach(channel);
                });
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private int strangersThatFit(int wanted) {
        return sockets.linksAreOnTheHeap()
                ? Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STRANGER, 0, wanted)
                : wanted;
    }

    /** A new authority can change the kind of TLS while the node runs. */
    private Door.Quota quota(Role role, int wanted) {
        int weight = sockets.linksAreOnTheHeap() ? PLACES_PER_LINK_ON_THE_HEAP : 1;
        int places = places(wanted, sockets.secure(), Runtime.getRuntime().maxMemory() / weight);
        return new Door.Quota(
                "links", places, role == Role.MAKER ? places : MAX_LINKS_OF_UNIT, weight * HEAP_BYTES_PER_TLS_LINK);
    }

    /** A connection that is taken faster than hands can be shaken only pushes another out of the lobby. */
    private int admittedPerSecond() {
        if (!sockets.secure()) {
            return ADMITTED_PER_SECOND;
        }
        return sockets.waitingHandshakes() < HANDSHAKES_BEHIND
                ? ADMITTED_PER_SECOND_WITH_TLS
                : ADMITTED_PER_SECOND_WHEN_BEHIND;
    }

    /** With TLS, links may take half of the heap, and so one maker's a quarter. */
    static int places(int wanted, boolean tls, long heapBytes) {
        return tls ? Math.clamp(heapBytes / 2 / HEAP_BYTES_PER_TLS_LINK, 0, wanted) : wanted;
    }

    /** Clients must never use up the descriptors that the log needs to take a target. */
    private static int linksThatFit() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long limit = system.getMaxFileDescriptorCount();
            return Math.clamp(
                    limit - SPARE_DESCRIPTORS, (int) Math.min(limit / 2, SPARE_DESCRIPTORS), Integer.MAX_VALUE);
        }
        return Integer.MAX_VALUE;
    }

    public void paceBy(WritePace pace) {
        roundMillis = () -> pace.gait().unitMillis;
    }

    @Override
    public int roundMillis() {
        return roundMillis.getAsInt();
    }

    public void serve(Uplink pools) {
        uplink = pools;
        Objects.requireNonNull(listener).config().setAutoRead(true);
    }

    public int links() {
        return server.clients();
    }

    @Override
    public Optional<Identity> identify(Channel channel) {
        return sockets.identify(channel);
    }

    @Override
    public int certificateBytes(Channel channel) {
        return HEAP_PER_CERTIFICATE_BYTE * Sockets.certificateBytes(channel);
    }

    @Override
    public boolean has(String pool) {
        return Objects.requireNonNull(uplink).has(pool);
    }

    @Override
    public Inlet open(Outlet outlet) {
        return new ClientLink(outlet, Objects.requireNonNull(uplink), counters, inboxes);
    }

    @Override
    public void droppedLate() {
        counters.add(NodeCounters.Count.DOWNLINKS_SHED);
    }

    @Override
    public void droppedFromBridge(Channel channel, String reason) {
        counters.add(NodeCounters.Count.REPORT_MESSAGES_SHED);
        log.warn("dropped a message from the MQTT bridge at " + channel.remoteAddress() + ": " + reason);
    }

    @Override
    public void rejected(Channel channel, String reason) {
        counters.add(NodeCounters.Count.CLIENTS_REJECTED);
        log.warn("closed the MQTT connection from " + channel.remoteAddress() + ": " + reason);
    }
}
