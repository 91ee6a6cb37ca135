package tidewell.mqtt;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection so that the client can read why. A socket that is closed with input unread is reset, and a client that is
 * still writing then fails before it reads. So only this side is closed, and input is discarded until the client closes too.
 */
final class Farewell extends ChannelDuplexHandler {
    private static final long LINGER_MILLIS = 2_000;

    private Farewell() {}

    /** On the connection's thread, behind the last packet. For the handlers behind TLS the connection ends now. */
    static void begin(Channel channel) {
        ChannelHandlerContext unsent = channel.pipeline().context(Unsent.class);
        if (unsent != null && channel.isActive() && channel instanceof DuplexChannel) {
            channel.pipeline().addBefore(unsent.name(), null, new Farewell());
        } else {
            var _ = channel.close();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        ChannelFuture sent = tls == null ? context.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound();
        var _ = sent.addListener(_ -> {
            var _ = ((DuplexChannel) context.channel()).shutdownOutput();
        });
        context.executor().execute(context::fireChannelInactive);
        Runnable close = () -> {
            var _ = context.close();
        };
        var _ = context.executor().schedule(close, LINGER_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object packet, ChannelPromise promise) {
        ReferenceCountUtil.release(packet);
        promise.trySuccess();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        var _ = context.close();
    }
}
