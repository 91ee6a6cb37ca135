package tidewell.iec104;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.web.Transport;
import tidewell.web.identity.Identity;

/**
 * The controlled station of one node. Masters may connect to any number of nodes at once, and start data transfer on
 * whichever they like: all show the same pools at the same addresses.
 */
public final class Station {
    public static final int MAX_CONNECTIONS = 32;

    private static final long TICK_MILLIS = 50;

    /** Twice what two ticks take. */
    private static final long HELD_UP_MILLIS = 4 * TICK_MILLIS;

    /** Bytes that a master has not read. The windows allow far fewer, so only a flood of test frames gets here. */
    private static final long MAX_UNREAD_BYTES = 1 << 20;

    private final Plant plant;
    private final PointTable points;
    private final Clock clock;
    private final Consumer<String> complaints;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** {@code complaints} hears why a setpoint was not confirmed or a connection was closed. */
    public Station(Plant plant, PointTable points, Clock clock, Consumer<String> complaints) {
        this.plant = plant;
        this.points = points;
        this.clock = clock;
        this.complaints = complaints;
        plant.whenWarned(pool -> connections.forEach(each -> each.execute(() -> each.session.warned(pool))));
    }

    /** Serves a new connection, behind whatever TLS its pipeline has. The identity is asked for at every frame. */
    public void attach(Channel channel, Supplier<Optional<Identity>> master) {
        points.unknownPools(plant.pools())
                .forEach(pool -> complaints.accept("the IEC 104 point table names the unknown pool " + pool));
        channel.pipeline().addLast(new Connection(channel, master));
    }

    private final class Connection extends ByteToMessageDecoder implements Loop {
        private final Channel channel;
        private final Session session;
        private long tickedMillis = clock.nowMillis();
        /** The socket is read between any two ticks, so nothing that came before this is still in it. */
        private long emptiedMillis = tickedMillis;

        Connection(Channel channel, Supplier<Optional<Identity>> master) {
            this.channel = channel;
            session = new Session(
                    new Session.Means(plant, points, clock, this, master, this::unreadMillis, this::complain),
                    this::write);
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            connections.add(this);
            tick();
            context.fireChannelActive();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            connections.remove(this);
            session.closed();
            super.channelInactive(context);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            var bytes = in.nioBuffer();
            guarded(() -> Frame.decode(bytes).ifPresent(session::receive));
            in.skipBytes(channel.isOpen() ? bytes.position() : in.readableBytes());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            hangUp(cause.toString());
        }

        @Override
        public void execute(Runnable task) {
            try {
                channel.eventLoop().execute(() -> guarded(task));
            } catch (RejectedExecutionException stopped) {
                // The node is stopping, and the channel has closed with its thread.
            }
        }

        @Override
        public void schedule(Runnable task, long delayMillis) {
            var _ = channel.eventLoop().schedule(() -> guarded(task), delayMillis, TimeUnit.MILLISECONDS);
        }

        /** The kernel dates only the last bytes. If this thread was held up, a frame before them may have lain all that time. */
        private long unreadMillis() {
            long unwatchedMillis = clock.nowMillis() - emptiedMillis;
            return Math.max(Transport.millisSinceData(channel), unwatchedMillis > HELD_UP_MILLIS ? unwatchedMillis : 0);
        }

        private void tick() {
            emptiedMillis = tickedMillis;
            tickedMillis = clock.nowMillis();
            schedule(this::tick, TICK_MILLIS);
            session.tick();
        }

        private void write(Frame frame) {
            if (channel.bytesBeforeWritable() > MAX_UNREAD_BYTES) {
                hangUp("it does not read what it is sent");
            } else {
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frame.encode()), channel.voidPromise());
            }
        }

        private void guarded(Runnable task) {
            try {
                if (channel.isOpen()) {
                    task.run();
                }
            } catch (Violation violation) {
                hangUp(String.valueOf(violation.getMessage()));
            } catch (RuntimeException bug) {
                Background.failed("IEC 104 station", bug);
                hangUp("the station failed: " + bug);
            }
        }

        private void hangUp(String reason) {
            if (channel.isOpen()) {
                complain("closed the connection: " + reason);
                // Past the TLS handler, which would keep the channel open while it says goodbye.
                var _ = channel.pipeline().firstContext().close();
            }
        }

        private void complain(String complaint) {
            complaints.accept("IEC 104 master " + channel.remoteAddress() + ": " + complaint);
        }
    }
}
