package tidewell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.DefaultByteBufHolder;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.function.LongSupplier;

/** Drops a packet that its connection's thread gets to only at or after its deadline. */
@ChannelHandler.Sharable
final class Deadlines extends ChannelOutboundHandlerAdapter {
    /** As a holder of bytes, it counts toward the link's congestion while it waits. */
    static final class Dated extends DefaultByteBufHolder {
        private final long byMillis;

        Dated(ByteBuf packet, long byMillis) {
            super(packet);
            this.byMillis = byMillis;
        }
    }

    private final Host host;
    private final LongSupplier clockMillis;

    Deadlines(Host host, LongSupplier clockMillis) {
        this.host = host;
        this.clockMillis = clockMillis;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!(message instanceof Dated dated)) {
            var _ = context.write(message, promise);
        } else if (clockMillis.getAsLong() < dated.byMillis) {
            var _ = context.write(dated.content(), promise);
        } else {
            dated.release();
            promise.trySuccess();
            host.droppedLate();
        }
    }
}
