package tidewell.simulator.live;

import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import tidewell.common.Address;
import tidewell.common.InputException;
import tidewell.simulator.Client;

/** Opens connections. Clouds have a thread of their own, so that thousands of dials delay no cloud's read. */
final class Dialer implements AutoCloseable {
    /** Leaves a thread mostly idle, since a read that waits for it is counted as the dispatcher's latency. */
    private static final int DIRECT_UNITS_PER_THREAD = 2_000;

    private static final int MAX_PACKET_BYTES = 16 << 20;
    private static final WriteBufferWaterMark CLOUD_BACKLOG = new WriteBufferWaterMark(2 << 20, 4 << 20);
    private static final WriteBufferWaterMark UNIT_BACKLOG = new WriteBufferWaterMark(8 << 10, 16 << 10);

    private final FleetQueue queue;
    private final Identities identities;
    private final EventLoopGroup clouds = threads("cloud-sockets", 1);
    private final EventLoopGroup units;

    Dialer(FleetQueue queue, Identities identities, long directUnits) {
        this.queue = queue;
        this.identities = identities;
        units = threads("unit-sockets", (int) (directUnits / DIRECT_UNITS_PER_THREAD) + 1);
    }

    Connection dial(Client client, String clientId, Address address, Connection.Listener listener) {
        NioSocketChannel channel = open();
        var connection = new Connection(queue, clientId, listener, channel);
        // Closing with a reset leaves no port in TIME_WAIT, of which a reconnect storm would run out.
        channel.config().setSoLinger(0).setWriteBufferWaterMark(client.isCloud() ? CLOUD_BACKLOG : UNIT_BACKLOG);
        identities.engineFor(client).ifPresent(engine -> {
            var tls = new SslHandler(engine, ForkJoinPool.commonPool());
            tls.setHandshakeTimeoutMillis(0); // The link has a timeout of its own, and nodes pace their handshakes.
            channel.pipeline().addLast(tls);
        });
        channel.pipeline().addLast(MqttEncoder.INSTANCE, new MqttDecoder(MAX_PACKET_BYTES), connection);
        (client.isCloud() ? clouds : units)
                .register(channel)
                .addListener(_ -> channel.connect(new InetSocketAddress(address.host(), address.port()))
                        .addListener(dialled -> {
                            if (!dialled.isSuccess()) {
                                connection.fail(dialled.cause().toString());
                            }
                        }));
        return connection;
    }

    @Override
    public void close() {
        var cloudsClosed = clouds.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        units.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        cloudsClosed.awaitUninterruptibly();
    }

    private static NioSocketChannel open() {
        try {
            return new NioSocketChannel();
        } catch (ChannelException problem) {
            throw new InputException(
                    "no more sockets can be opened (" + problem.getCause()
                            + "). Split the fleet into more parts, or raise `ulimit -n`.",
                    problem);
        }
    }

    private static EventLoopGroup threads(String name, int count) {
        return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
