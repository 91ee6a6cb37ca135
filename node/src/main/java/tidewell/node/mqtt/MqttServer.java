package tidewell.node.mqtt;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tidewell.node.runtime.Doorman;
import tidewell.node.runtime.QuietLog;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.protocol.Clock;
import tidewell.web.Identity;

/**
 * The part of MQTT 5 that units need: QoS 0, and no stored sessions. It is no broker, since nothing that one client
 * publishes reaches another.
 */
public final class MqttServer {
    private static final int SPARE_DESCRIPTORS = 3_000;
    private static final int ADMITTED_PER_SECOND = 10_000;
    private static final int ADMITTED_PER_SECOND_WITH_TLS = 500;
    /** A link with more unsent bytes than the higher mark is congested until it is down to the lower. */
    private static final WriteBufferWaterMark CONGESTION = new WriteBufferWaterMark(1 << 20, 4 << 20);

    /** A client id is its identity's own, so that no client can push another's session out. */
    record ClientId(Identity identity, String id) {}

    final Sockets sockets;
    final Clock clock;
    final Tally tally;
    final QuietLog log;
    final Map<ClientId, Session> sessions = new ConcurrentHashMap<>();
    private @Nullable Channel listener;
    private volatile @Nullable Uplink uplink;

    public MqttServer(Sockets sockets, Clock clock, Tally tally) {
        this.sockets = sockets;
        this.clock = clock;
        this.tally = tally;
        this.log = new QuietLog(MqttServer.class, clock);
    }

    /** Takes the port and returns its number. Nothing is read until {@link #serve}. */
    public int bind(InetSocketAddress address, int maxLinks) throws IOException {
        int perSecond = sockets.secure() ? ADMITTED_PER_SECOND_WITH_TLS : ADMITTED_PER_SECOND;
        listener = sockets.bind(
                address, new Doorman(sockets, Math.min(maxLinks, linksThatFit()), perSecond, clock), channel -> {
                    channel.config().setWriteBufferWaterMark(CONGESTION);
                    var decoder = new MqttDecoder(Allowance.MAX_CONNECT_BYTES);
                    channel.pipeline().addLast(MqttEncoder.INSTANCE, decoder, new Handshake(this, decoder));
                });
        return ((InetSocketAddress) listener.localAddress()).getPort();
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

    public void serve(Uplink pools) {
        uplink = pools;
        Objects.requireNonNull(listener).config().setAutoRead(true);
    }

    public int links() {
        return sessions.size();
    }

    Uplink uplink() {
        return Objects.requireNonNull(uplink);
    }

    void rejected(Channel channel, String reason) {
        tally.add(Tally.Count.CLIENTS_REJECTED);
        log.warn("closed the MQTT connection from " + channel.remoteAddress() + ": " + reason);
    }
}
