package tidewell.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Credentials;

/** Clients that make a node on loopback keep as much as they can. It may refuse or close any of them. */
final class Crowd implements AutoCloseable {
    private static final int PATIENCE_MILLIS = 30_000;

    private final int httpPort;
    private final int mqttPort;
    private final Queue<Socket> wires = new ConcurrentLinkedQueue<>();
    private final Queue<Socket> links = new ConcurrentLinkedQueue<>();

    Crowd(int httpPort, int mqttPort) {
        this.httpPort = httpPort;
        this.mqttPort = mqttPort;
    }

    /** Publishes the payload to both topics of each pool. False if it was not let in. */
    boolean link(Credentials client, List<String> pools, byte[] payload) {
        try {
            var connect = MqttMessageBuilders.connect()
                    .protocolVersion(MqttVersion.MQTT_5)
                    .clientId("");
            Socket link = dial(mqttPort, client.sslContext().getSocketFactory());
            link.getOutputStream().write(bytes(connect.build()));
            if (link.getInputStream().read() < 0) {
                return false;
            }
            for (String pool : pools) {
                for (String topic : List.of("hello", "reports")) {
                    link.getOutputStream()
                            .write(bytes(MqttMessageBuilders.publish()
                                    .topicName("tidewell/v1/" + pool + "/" + topic)
                                    .qos(MqttQoS.AT_MOST_ONCE)
                                    .payload(Unpooled.wrappedBuffer(payload))
                                    .build()));
                }
            }
            return links.add(link);
        } catch (IOException _) {
            return false;
        }
    }

    void keepLinksAlive() {
        links.removeIf(link -> !wrote(link, bytes(MqttMessage.PINGREQ)));
    }

    /** All but the last byte of the largest TLS record. */
    void beginAHandshake() throws IOException {
        wrote(dial(mqttPort, null), Arrays.copyOf(HexFormat.of().parseHex("160301400001007f00"), 4 + (16 << 10)));
    }

    /** Of those on which the node has nothing to say. */
    int silentAndOpen() {
        int open = 0;
        for (Socket wire : wires) {
            try {
                wire.setSoTimeout(1);
                var _ = wire.getInputStream().read();
            } catch (IOException unread) {
                open += unread instanceof SocketTimeoutException ? 1 : 0;
            }
        }
        return open;
    }

    void beginARequest(Credentials client, String start) throws IOException {
        wrote(dial(httpPort, client.sslContext().getSocketFactory()), start.getBytes(US_ASCII));
    }

    private Socket dial(int port, @Nullable SSLSocketFactory tls) throws IOException {
        var wire = new Socket(InetAddress.getLoopbackAddress(), port);
        wires.add(wire);
        wire.setTcpNoDelay(true);
        wire.setSoTimeout(PATIENCE_MILLIS);
        return tls == null ? wire : tls.createSocket(wire, "127.0.0.1", port, true);
    }

    private static boolean wrote(Socket socket, byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static byte[] bytes(MqttMessage message) {
        var encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
        // The encoder takes its version from a CONNECT.
        encoder.writeOutbound(
                MqttMessageBuilders.connect()
                        .protocolVersion(MqttVersion.MQTT_5)
                        .clientId("")
                        .build(),
                message);
        byte[] bytes = ByteBufUtil.getBytes((ByteBuf) new ArrayList<>(encoder.outboundMessages()).getLast());
        encoder.finishAndReleaseAll();
        return bytes;
    }

    @Override
    public void close() throws IOException {
        for (Socket wire : wires) {
            wire.close();
        }
    }
}
