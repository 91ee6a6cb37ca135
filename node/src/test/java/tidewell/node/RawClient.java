package tidewell.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import javax.net.SocketFactory;

/** An MQTT client on a bare socket, which sends whatever it is told to. */
public final class RawClient implements AutoCloseable {
    public final Socket socket;
    private final EmbeddedChannel codec = new EmbeddedChannel(MqttEncoder.INSTANCE, new MqttDecoder(1 << 24));

    public RawClient(SocketFactory sockets, int port) throws IOException {
        socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(40_000);
    }

    public RawClient(int port) throws IOException {
        this(SocketFactory.getDefault(), port);
    }

    public static MqttMessageBuilders.ConnectBuilder connecting(String id) {
        return MqttMessageBuilders.connect().protocolVersion(MqttVersion.MQTT_5).clientId(id);
    }

    public static MqttMessageBuilders.PublishBuilder publishing(String topic, byte[] payload) {
        return MqttMessageBuilders.publish()
                .topicName(topic)
                .qos(MqttQoS.AT_MOST_ONCE)
                .payload(Unpooled.wrappedBuffer(payload));
    }

    public MqttConnAckMessage connect(MqttMessageBuilders.ConnectBuilder connect) throws IOException {
        send(connect.build());
        return (MqttConnAckMessage) receive();
    }

    public byte[] encode(MqttMessage message) {
        codec.writeOutbound(message);
        ByteBuf bytes = codec.readOutbound();
        try {
            return ByteBufUtil.getBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    public void send(MqttMessage message) throws IOException {
        socket.getOutputStream().write(encode(message));
    }

    public MqttMessage receive() throws IOException {
        byte[] buffer = new byte[4_096];
        while (codec.inboundMessages().isEmpty()) {
            int count = socket.getInputStream().read(buffer);
            if (count < 0) {
                throw new EOFException();
            }
            codec.writeInbound(Unpooled.wrappedBuffer(Arrays.copyOf(buffer, count)));
        }
        return codec.readInbound();
    }

    public Disconnect farewell() throws IOException {
        return Disconnect.valueOf(
                ((MqttReasonCodeAndPropertiesVariableHeader) receive().variableHeader()).reasonCode());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
