package tidewell.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/** Tells {@link Arrivals} how long a client waited for the answer to its hello of TLS. It belongs ahead of TLS. */
final class HelloWait extends ChannelDuplexHandler {
    private final Arrivals arrivals;
    private long helloNanos = System.nanoTime();

    HelloWait(Arrivals arrivals) {
        this.arrivals = arrivals;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        long millis = context.channel().isOpen() ? Transport.millisSinceData(context.channel()) : 0;
        helloNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millis);
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        boolean answers = message instanceof ByteBuf bytes && bytes.isReadable();
        var _ = context.write(message, promise);
        if (answers) {
            arrivals.helloAnswered(helloNanos);
            context.pipeline().remove(this);
        }
    }
}
