package tidewell.mqtt;

import com.google.protobuf.CodedOutputStream;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import tidewell.protocol.Background;
import tidewell.protocol.unit.Downlink;

/**
 * Sends packets to one client, from any thread.
 */
final class Writer {
    /** Answers are owed even to a congested client, so one that asks and never reads is closed at this backlog. */
    static final long MAX_UNSENT_BYTES = 16 << 20;

    /** The most that a CONNACK or a DISCONNECT has beside the text of its reason. */
    private static final int AROUND_REASON_BYTES = 10;

    final Outbox outbox;
    private final Channel channel;
    private final long maxPacketBytes;
    private volatile int admittedSlot;

    /** The client has subscribed as a bridge does. Only the connection's thread sets it. */
    volatile boolean bridge;

    /** @param maxPacketBytes the client's Maximum Packet Size */
    Writer(Server server, Channel channel, long maxPacketBytes) {
        outbox = new Outbox(server, channel);
        this.channel = channel;
        this.maxPacketBytes = maxPacketBytes;
    }

    long maxPacketBytes() {
        return maxPacketBytes;
    }

    Channel channel() {
        return channel;
    }

    /** On the connection's thread, behind all that was published before. */
    void reply(MqttMessage message) {
        outbox.flush();
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            var _ = channel.close();
        } else {
            var _ = channel.writeAndFlush(message, channel.voidPromise());
        }
    }

    /** A reason is left out if the packet would be too large with it (MQTT-3.2.2-19, MQTT-3.14.2-3). */
    MqttProperties reason(String text) {
        var properties = new MqttProperties();
        if (text.getBytes(StandardCharsets.UTF_8).length + AROUND_REASON_BYTES <= maxPacketBytes) {
            properties.add(new MqttProperties.StringProperty(MqttProperties.REASON_STRING, text));
        }
        return properties;
    }

    /**
     * A batch that is too large for the client goes as smaller ones. False if a part was still too large, and so was
     * dropped (MQTT-3.1.2-25).
     */
    boolean publish(byte[] variableHeader, Downlink message, Consumer<byte[]> way) {
        if (message.getWelcome().getUnitsCount() == 1
                && message.getWelcome().getUnits(0).hasSlot()) {
            admittedSlot = message.getWelcome().getUnits(0).getSlot();
        }
        if (packetBytes(variableHeader.length + message.getSerializedSize()) > maxPacketBytes) {
            List<Downlink> halves = Downlinks.halves(message);
            if (halves.isEmpty() && message.hasWelcome()) {
                halves = Downlinks.withOneBucket(message, admittedSlot).stream().toList();
            }
            boolean allSent = !halves.isEmpty();
            for (Downlink half : halves) {
                allSent &= publish(variableHeader, half, way);
            }
            return allSent;
        }
        return publish(variableHeader, ByteBuffer.wrap(message.toByteArray()), way);
    }

    /** The same for a message that is encoded already. */
    boolean publish(byte[] variableHeader, ByteBuffer message, Consumer<byte[]> way) {
        int bodyBytes = variableHeader.length + message.remaining();
        try {
            if (packetBytes(bodyBytes) > maxPacketBytes) {
                return publish(variableHeader, Downlink.parseFrom(message), way);
            }
            byte[] packet = new byte[packetBytes(bodyBytes)];
            // MQTT's Variable Byte Integer is protobuf's varint.
            var out = CodedOutputStream.newInstance(packet);
            out.writeRawByte(Packets.PLAIN_PUBLISH);
            out.writeUInt32NoTag(bodyBytes);
            out.writeRawBytes(variableHeader);
            out.write(message);
            way.accept(packet);
            return true;
        } catch (IOException wronglyEncoded) {
            throw new UncheckedIOException(wronglyEncoded);
        }
    }

    private static int packetBytes(int bodyBytes) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(bodyBytes) + bodyBytes;
    }

    /** The task is dropped if the connection has ended, since its thread may have too. */
    void onItsThread(Runnable task) {
        if (channel.isOpen()) {
            channel.eventLoop().execute(Background.task("MQTT connection", task));
        }
    }
}
