package tidewell.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import tidewell.web.identity.Identity;

/** The clients of one port. */
public final class Server {
    /** A client with more unsent bytes than the higher mark is congested until it is down to the lower. */
    private static final WriteBufferWaterMark CONGESTION = new WriteBufferWaterMark(1 << 20, 4 << 20);

    private static final int HEAP_PER_BUFFER_BYTE = 16;
    private static final int KEPT_PER_BUFFER_BYTE = 2;

    /** Under the shortest period of reports, so that a receipt is there before its records are listed again. */
    private static final int SLOW_ROUND_MILLIS = 100;

    /** A client id is its identity's own, so that no client can push another's session out. */
    record ClientId(Identity identity, String id) {}

    final Host host;
    final LongSupplier clockMillis;
    final Map<ClientId, Session> sessions = new ConcurrentHashMap<>();
    final Buffers buffers;
    final Accounts accounts;
    private final Map<EventLoop, Round> rounds = new ConcurrentHashMap<>();
    private final Map<EventLoop, Round> slowRounds = new ConcurrentHashMap<>();

    /** The clock must be monotonic. */
    public Server(Host host, LongSupplier clockMillis) {
        this(host, clockMillis, Runtime.getRuntime().maxMemory() / HEAP_PER_BUFFER_BYTE);
    }

    Server(Host host, LongSupplier clockMillis, long maxBufferBytes) {
        buffers = new Buffers(maxBufferBytes, clockMillis);
        accounts = new Accounts(KEPT_PER_BUFFER_BYTE * maxBufferBytes);
        this.host = host;
        this.clockMillis = clockMillis;
    }

    /** Serves a new connection, behind whatever TLS its pipeline has. */
    public void attach(Channel channel) {
        channel.config().setWriteBufferWaterMark(CONGESTION);
        var packets = new Packets(this, channel);
        var decoder = new MqttDecoder(Allowance.CLOUD.maxPacketBytes());
        channel.pipeline()
                .addLast(
                        new Unsent(this, channel),
                        packets,
                        MqttEncoder.INSTANCE,
                        decoder,
                        new Handshake(this, packets));
    }

    Round roundOf(EventLoop thread) {
        return rounds.computeIfAbsent(thread, _ -> new Round(thread, host::roundMillis));
    }

    Round slowRoundOf(EventLoop thread) {
        return slowRounds.computeIfAbsent(thread, _ -> new Round(thread, () -> SLOW_ROUND_MILLIS));
    }

    /** Past the TLS handler, whose goodbye would keep the memory until the client reads it. */
    void evict(Channel channel, String reason) {
        host.rejected(channel, reason + ", and the node's memory for clients is used up");
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    public int clients() {
        return sessions.size();
    }
}
