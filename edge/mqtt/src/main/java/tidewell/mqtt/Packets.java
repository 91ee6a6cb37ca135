package tidewell.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the stream into whole packets, and refuses one that is too large by its header alone. Nearly every packet is a
 * plain PUBLISH to a topic that has come before. Such a packet goes straight to the session, and any other to
 * Netty's decoder.
 */
final class Packets extends ByteToMessageDecoder implements Buffers.Holder {
    /** The first byte of a PUBLISH at QoS 0, with neither DUP nor RETAIN. */
    static final byte PLAIN_PUBLISH = 0x30;

    private static final byte SUBSCRIBE = (byte) 0x82;
    private static final int RESERVED_OPTIONS = 0xC0;
    private static final int MAX_LENGTH_BYTES = 4;
    private static final int MORE = 0x80;
    private static final int DIGIT_BITS = 7;

    /** Netty's decoder makes an object of each filter or property. This allows a filter for every pool. */
    private static final int MAX_DECODED_BYTES = 128 << 10;

    private static final int PUBLISH = 3;
    private static final int QOS = 0x06;

    private final Server server;
    private final Channel channel;
    private volatile int heldBytes;
    private int maxPacketBytes = Allowance.MAX_CONNECT_BYTES;
    private @Nullable Session session;
    private long readMillis;
    /** What is left of a packet that is passed over. */
    private int skippedBytes;

    private boolean deaf;
    private boolean decoded;

    Packets(Server server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        readMillis = server.clockMillis.getAsLong();
        super.channelRead(context, bytes);
        if (actualReadableBytes() > 0 && channel.isOpen()) {
            heldBytes = internalBuffer().capacity();
            server.buffers.update(this);
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        release();
    }

    private void release() {
        if (heldBytes > 0) {
            heldBytes = 0;
            server.buffers.release(this);
        }
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public void evict() {
        server.evict(channel, "it has left a packet unfinished");
    }

    /** From just after the newest bytes left the socket. */
    long readMillis() {
        return readMillis;
    }

    /** Whoever reads behind Netty's decoder calls this for each message. */
    void decoded() {
        decoded = true;
    }

    void serve(Session connected, Allowance allowance) {
        session = connected;
        maxPacketBytes = allowance.maxPacketBytes();
    }

    /** Nothing that follows a refusal or a DISCONNECT may be acted on (MQTT-3.1.4-6). */
    void stopReading() {
        deaf = true;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (deaf) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (skippedBytes > 0) {
            int bytes = Math.min(skippedBytes, in.readableBytes());
            skippedBytes -= bytes;
            in.skipBytes(bytes);
            return;
        }
        int bodyBytes = 0;
        for (int digits = 1; digits < in.readableBytes(); digits++) {
            int digit = in.getUnsignedByte(in.readerIndex() + digits);
            bodyBytes |= (digit & ~MORE) << (DIGIT_BITS * (digits - 1));
            if (digit < MORE) {
                cut(context, in, 1 + digits, bodyBytes);
                return;
            }
            if (digits == MAX_LENGTH_BYTES) {
                throw new CorruptedFrameException("its length has more than " + MAX_LENGTH_BYTES + " bytes");
            }
        }
    }

    private void cut(ChannelHandlerContext context, ByteBuf in, int headerBytes, int bodyBytes) {
        int start = in.readerIndex();
        int packetBytes = headerBytes + bodyBytes;
        if (packetBytes > maxPacketBytes) {
            refuseTooLarge(
                    in,
                    headerBytes,
                    bodyBytes,
                    "a packet has " + packetBytes + " bytes, and may have " + maxPacketBytes);
            return;
        }
        if (in.readableBytes() < packetBytes) {
            return;
        }
        release();
        if (session != null
                && in.getByte(start) == PLAIN_PUBLISH
                && session.tookRepeat(in, start + headerBytes, bodyBytes)) {
            in.skipBytes(packetBytes);
            return;
        }
        if (bodyBytes > MAX_DECODED_BYTES
                && decodedBytes(in.getUnsignedByte(start), in.slice(start + headerBytes, bodyBytes))
                        > MAX_DECODED_BYTES) {
            refuseTooLarge(
                    in, headerBytes, bodyBytes, "only a payload may have more than " + MAX_DECODED_BYTES + " bytes");
            return;
        }
        if (in.getByte(start) == SUBSCRIBE) {
            checkOptions(in.slice(start + headerBytes, bodyBytes));
        }
        decoded = false;
        context.fireChannelRead(in.readRetainedSlice(packetBytes));
        // Netty's decoder would wait for the missing bytes, and take them from the next packet.
        if (!decoded) {
            throw new CorruptedFrameException("a packet ends before its last field");
        }
    }

    private void refuseTooLarge(ByteBuf in, int headerBytes, int bodyBytes, String reason) {
        if (session == null || in.getUnsignedByte(in.readerIndex()) >> 4 != PUBLISH || !session.dropsTooLarge(reason)) {
            throw new TooLongFrameException(reason);
        }
        in.skipBytes(headerBytes);
        skippedBytes = bodyBytes;
    }

    private static int decodedBytes(int firstByte, ByteBuf body) {
        if (firstByte >> 4 != PUBLISH) {
            return body.readableBytes();
        }
        return readPropertyBytes(body.skipBytes(body.readUnsignedShort() + ((firstByte & QOS) == 0 ? 0 : Short.BYTES)));
    }

    private static int readPropertyBytes(ByteBuf body) {
        int propertyBytes = 0;
        for (int shift = 0, digit = MORE; digit >= MORE; shift += DIGIT_BITS) {
            digit = body.readUnsignedByte();
            propertyBytes |= (digit & ~MORE) << shift;
        }
        return propertyBytes;
    }

    /** Netty drops the reserved bits unread (MQTT-3.8.3-5). A read past the body's end is a malformed packet too. */
    private static void checkOptions(ByteBuf body) {
        body.skipBytes(Short.BYTES);
        body.skipBytes(readPropertyBytes(body));
        while (body.isReadable()) {
            if ((body.skipBytes(body.readUnsignedShort()).readByte() & RESERVED_OPTIONS) != 0) {
                throw new CorruptedFrameException("a subscription has a reserved option set");
            }
        }
    }
}
