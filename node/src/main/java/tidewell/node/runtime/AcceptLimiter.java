package tidewell.node.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import tidewell.protocol.Background;
import tidewell.protocol.Clock;

/**
 * Stands at a listening socket. It paces a storm of connections by leaving them in the kernel's backlog, where they
 * cost nothing, and closes those beyond the limit at once.
 */
public final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private static final int SLICES_PER_SECOND = 25;

    private final Sockets sockets;
    private final int maxConnections;
    private final IntSupplier perSecond;
    private final QuietLog log;
    private int admitted;
    private int perSlice;

    public AcceptLimiter(Sockets sockets, int maxConnections, int perSecond, Clock clock) {
        this(sockets, maxConnections, () -> perSecond, clock);
    }

    public AcceptLimiter(Sockets sockets, int maxConnections, IntSupplier perSecond, Clock clock) {
        this.sockets = sockets;
        this.maxConnections = maxConnections;
        this.perSecond = perSecond;
        this.log = new QuietLog(AcceptLimiter.class, clock);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (sockets.connections() < maxConnections) {
            context.fireChannelRead(accepted);
        } else {
            // It belongs to no thread yet, so it cannot be closed in the usual way.
            ((Channel) accepted).unsafe().closeForcibly();
            log.warn(
                    context.channel().localAddress() + " turned a connection away at its limit of " + maxConnections
                            + ". For MQTT, raise max_links, the limit on open files and the heap, or add nodes. Other ports have fixed limits");
        }
        if (admitted == 0) {
            perSlice = Math.max(1, perSecond.getAsInt() / SLICES_PER_SECOND);
        }
        if (++admitted == perSlice) {
            context.channel().config().setAutoRead(false);
            resumeLater(context);
        }
    }

    private void resumeLater(ChannelHandlerContext context) {
        Runnable resume = Background.task("accepting connections", () -> resume(context));
        var _ = context.executor().schedule(resume, 1_000 / SLICES_PER_SECOND, TimeUnit.MILLISECONDS);
    }

    private void resume(ChannelHandlerContext context) {
        admitted = 0;
        context.channel().config().setAutoRead(true);
    }
}
