package tidewell.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.runtime.Sockets;

/** A connection that another node dialled. Nothing goes back on it but a byte now and then, as a sign of life. */
final class Inbound extends ByteToMessageDecoder {
    private static final long SIGN_OF_LIFE_GAP_MILLIS = 200;

    private final SocketPeers peers;
    private @Nullable Greeting greeting;
    private int version;
    private @Nullable ClusterOrigin origin;
    private long nextSignMillis = Long.MIN_VALUE;

    Inbound(SocketPeers peers) {
        this.peers = peers;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused) {
        if (!context.channel().isActive()) {
            bytes.skipBytes(bytes.readableBytes());
            return;
        }
        if (greeting == null) {
            if (bytes.readableBytes() < Greeting.BYTES) {
                return;
            }
            greeting = peers.admit(Greeting.read(bytes), context.channel());
            version = Versions.OWN.answerTo(greeting.versions());
            if (!greeting.versions().contains(version)) {
                peers.turnedAway(greeting.from(), greeting.versions());
                context.channel().config().setAutoRead(false);
                context.writeAndFlush(answer()).addListener(ChannelFutureListener.CLOSE);
            }
        }
        if (!greeting.versions().contains(version)) {
            bytes.skipBytes(bytes.readableBytes());
            return;
        }
        // Given for any bytes, not for whole frames: a snapshot on a slow network takes seconds.
        long nowMillis = peers.clock.nowMillis();
        if (nowMillis >= nextSignMillis && context.channel().isWritable()) {
            nextSignMillis = nowMillis + SIGN_OF_LIFE_GAP_MILLIS;
            Sockets.send(context.channel(), answer());
        }
        readFrame(greeting.from(), bytes);
    }

    private ByteBuf answer() {
        return Unpooled.buffer(1).writeByte(version);
    }

    private void readFrame(int from, ByteBuf bytes) {
        if (bytes.readableBytes() < Integer.BYTES) {
            return;
        }
        int length = bytes.getInt(bytes.readerIndex());
        if (length < 0 || length > Message.MAX_FRAME_BYTES) {
            throw new DecoderException("it announced a frame of " + length + " bytes");
        }
        if (bytes.readableBytes() - Integer.BYTES >= length) {
            ByteBuf frame = bytes.skipBytes(Integer.BYTES).readSlice(length);
            if (length > 0) {
                receive(from, Message.read(frame));
            }
        }
    }

    private void receive(int from, Message message) {
        origin = StrangerFilter.introduced(message).orElse(origin);
        peers.arrived(from, origin, message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        if (!(problem instanceof IOException || problem instanceof ReadTimeoutException)) {
            peers.log.warn("closed the peer connection from "
                    + context.channel().remoteAddress() + ": " + problem.getMessage());
        }
        Sockets.close(context.channel());
    }
}
