package tidewell.mqtt;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/** Counts what a client has left unread toward the memory of all clients. */
final class Unsent extends ChannelOutboundHandlerAdapter implements Buffers.Holder {
    private final Server server;
    private final Channel channel;
    private boolean counted;

    Unsent(Server server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        boolean holds = heldBytes() > 0;
        if (holds || counted) {
            counted = holds;
            server.buffers.update(this);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (counted) {
            server.buffers.release(this);
        }
    }

    @Override
    public long heldBytes() {
        var buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : buffer.totalPendingWriteBytes();
    }

    @Override
    public void evict() {
        server.evict(channel, "it does not read what it is sent");
    }
}
