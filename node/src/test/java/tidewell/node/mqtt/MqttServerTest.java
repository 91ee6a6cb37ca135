package tidewell.node.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static tidewell.node.RawClient.connecting;
import static tidewell.node.RawClient.publishing;

import com.google.protobuf.ByteString;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5SubAckException;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.node.Eventually;
import tidewell.node.RawClient;
import tidewell.node.StockClient;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Welcome;

@Timeout(90)
@Tag("slow")
class MqttServerTest implements Uplink {
    private static final int MAX_LINKS = 20;
    private static final String HELLO = "tidewell/v1/p1/hello";
    private static final String REPORTS = "tidewell/v1/p1/reports";

    private record Report(ClientLink link, ByteString payload, long readMillis) {}

    private final ProcessClock clock = new ProcessClock();
    private final NodeCounters counters = new NodeCounters();
    private final Sockets sockets = new Sockets("test", 1, null, Duration.ofMillis(1));
    private final MqttServer server = new MqttServer(sockets, clock, counters);
    private final BlockingQueue<Report> reports = new LinkedBlockingQueue<>();
    private final BlockingQueue<ClientLink> closed = new LinkedBlockingQueue<>();
    private final int port;

    MqttServerTest() throws IOException {
        port = server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), MAX_LINKS);
        server.serve(this);
    }

    @AfterEach
    void stop() {
        sockets.close();
    }

    @Override
    public void hello(ClientLink link, ByteString payload) {
        Hello hello = assertDoesNotThrow(() -> Hello.parseFrom(payload));
        link.send(welcome(link.pool() + "/" + String.join(",", hello.getUnitsList())));
    }

    @Override
    public void reports(ClientLink link, ByteString payload, long readMillis) {
        reports.add(new Report(link, payload, readMillis));
    }

    @Override
    public void closed(ClientLink link) {
        closed.add(link);
    }

    @Test
    void aStockClientIsToldTheTermsAndServed() throws Exception {
        ClientLink link;
        try (var client = new StockClient(port)) {
            assertThat(client.terms.getRestrictions().getMaximumQos()).isEqualTo(MqttQos.AT_MOST_ONCE);
            assertThat(client.terms.getRestrictions().getMaximumPacketSize()).isEqualTo(4 << 20);
            assertThat(client.terms.getServerKeepAlive()).hasValue(60);
            assertThat(client.terms.getAssignedClientIdentifier()).isPresent();
            assertGreeted(client);

            var batch = Reports.newBuilder().setCloud("m1").build();
            var large = batch.toBuilder();
            for (int slot = 0; slot < 100_000; slot++) {
                large.addReportsBuilder().setSlot(slot).setBootId(7);
            }
            client.publish(REPORTS, large.build());
            var joined = Reports.newBuilder();
            while (joined.getReportsCount() < large.getReportsCount()) {
                var piece = Reports.parseFrom(reports.take().payload());
                assertThat(piece.getCloud()).isEqualTo("m1");
                assertThat(piece.getReportsCount()).isBetween(1, 1_024);
                joined.mergeFrom(piece);
            }
            assertThat(joined.build()).isEqualTo(large.build());

            long beforeMillis = clock.nowMillis();
            client.publish(REPORTS, batch);
            Report report = reports.take();
            assertThat(report.payload()).isEqualTo(batch.toByteString());
            assertThat(report.readMillis()).isBetween(beforeMillis, clock.nowMillis());
            link = report.link();

            assertThatThrownBy(() ->
                            client.mqtt.subscribeWith().topicFilter(REPORTS).send())
                    .isInstanceOf(Mqtt5SubAckException.class);
            client.mqtt.unsubscribeWith().topicFilter("tidewell/v1/+/down").send();
        }
        assertThat(closed.take()).isSameAs(link);
    }

    /** It writes far more than the sockets hold, so the writes end only if the node takes them. */
    @Test
    void aClientThatIsStillWritingCanReadWhyItWasClosed() throws Exception {
        try (var client = new RawClient(port)) {
            client.connect(RawClient.connecting("flood"));
            client.send(RawClient.publishing("elsewhere", new byte[0]).build());
            client.socket.getOutputStream().write(new byte[16 << 20]);

            assertThat(client.farewell()).isEqualTo(Disconnect.TOPIC_NAME_INVALID);
            assertThat(client.socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void withTlsASmallHeapHasFewerPlaces() {
        assertThat(MqttServer.places(100_000, true, 512L << 20)).isEqualTo(29_127);
        assertThat(MqttServer.places(100_000, true, 2L << 30)).isEqualTo(100_000);
    }

    @Test
    void eachBreachIsNamed() throws IOException {
        byte[] notProtobuf = {(byte) 0xff};
        Map<MqttMessage, Disconnect> breaches = Map.of(
                publishing(REPORTS, notProtobuf)
                                .qos(MqttQoS.AT_LEAST_ONCE)
                                .messageId(1)
                                .build(),
                        Disconnect.QOS_NOT_SUPPORTED,
                publishing(REPORTS, notProtobuf).retained(true).build(), Disconnect.RETAIN_NOT_SUPPORTED,
                publishing("tidewell/v1/p1/down", notProtobuf).build(), Disconnect.TOPIC_NAME_INVALID,
                publishing("tidewell/v1/../hello", notProtobuf).build(), Disconnect.TOPIC_NAME_INVALID,
                publishing(HELLO, notProtobuf).build(), Disconnect.PAYLOAD_FORMAT_INVALID,
                connecting("again").build(), Disconnect.PROTOCOL_ERROR);
        for (var breach : breaches.entrySet()) {
            try (var client = new RawClient(port)) {
                client.connect(connecting(""));
                client.send(breach.getKey());
                assertThat(client.farewell()).isEqualTo(breach.getValue());
            }
        }
        assertThat(reports).isEmpty();
    }

    @Test
    void anOlderProtocolIsRefusedInItsOwnWords() throws IOException {
        try (var client = new RawClient(port)) {
            assertThat(client.connect(connecting("old").protocolVersion(MqttVersion.MQTT_3_1_1))
                            .variableHeader()
                            .connectReturnCode())
                    .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
        }
    }

    @Test
    void aReturningClientReplacesItselfAndASilentOneIsDropped() throws IOException {
        try (var first = new RawClient(port);
                var second = new RawClient(port)) {
            first.connect(connecting("u1"));
            first.send(MqttMessage.PINGREQ);
            assertThat(first.receive().fixedHeader().messageType()).isEqualTo(MqttMessageType.PINGRESP);
            second.connect(connecting("u1").keepAlive(1));
            assertThat(first.farewell()).isEqualTo(Disconnect.SESSION_TAKEN_OVER);
            assertThat(second.farewell()).isEqualTo(Disconnect.KEEP_ALIVE_TIMEOUT);
        }
    }

    @Test
    void nothingPilesUpForAClientThatDoesNotRead() throws Exception {
        try (var deaf = new RawClient(port)) {
            deaf.connect(connecting(""));
            deaf.send(publishing(REPORTS, new byte[0]).build());
            ClientLink link = reports.take().link();
            Downlink large = welcome("x".repeat(1 << 20));
            for (int i = 0; i < 200; i++) {
                link.send(large);
            }
            assertThat(counters.get(NodeCounters.Count.DOWNLINKS_SHED)).isGreaterThan(100);
        }
    }

    @Test
    void aMessageThatCanWaitLeavesThoughNothingElseIsSent() throws Exception {
        try (var client = new RawClient(port)) {
            client.connect(connecting(""));
            client.send(publishing(REPORTS, new byte[0]).build());
            reports.take().link().sendSoon(welcome("u1"));
            assertThat(client.receive().fixedHeader().messageType()).isEqualTo(MqttMessageType.PUBLISH);
        }
    }

    @Test
    void connectionsPastTheLimitAreClosed() throws Exception {
        var admitted = new ArrayList<RawClient>();
        while (admitted.size() < MAX_LINKS) {
            admitted.add(new RawClient(port));
            admitted.getLast().connect(connecting(""));
        }
        try (var surplus = new RawClient(port)) {
            assertThatThrownBy(() -> surplus.connect(connecting(""))).isInstanceOf(IOException.class);
        }
        for (RawClient client : admitted) {
            client.close();
        }
        Eventually.holds("the links are forgotten", () -> server.links() == 0 && sockets.connections() == 0);
    }

    @Test
    void mangledBytesCostOnlyTheirOwnConnection() throws Exception {
        var random = new Random(1);
        try (var bystander = new StockClient(port)) {
            for (int round = 0; round < 600; round++) {
                try (var client = new RawClient(port)) {
                    byte[] bytes = conversation(client);
                    for (int damage = random.nextInt(3); damage >= 0; damage--) {
                        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
                    }
                    sendAndDrain(client, bytes);
                }
            }
            assertThat(counters.get(NodeCounters.Count.CLIENTS_REJECTED)).isGreaterThan(100);
            assertGreeted(bystander);
            Eventually.holds("only the bystander is left", () -> server.links() == 1);
        }
    }

    private static byte[] conversation(RawClient client) {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(client.encode(connecting("fuzz").build()));
        bytes.writeBytes(client.encode(MqttMessageBuilders.subscribe()
                .messageId(1)
                .addSubscription(MqttQoS.AT_MOST_ONCE, "#")
                .build()));
        bytes.writeBytes(client.encode(
                publishing(HELLO, Hello.newBuilder().addUnits("u1").build().toByteArray())
                        .build()));
        bytes.writeBytes(client.encode(publishing(REPORTS, new byte[] {8, 1}).build()));
        return bytes.toByteArray();
    }

    private static void sendAndDrain(RawClient client, byte[] bytes) throws IOException {
        try {
            client.socket.getOutputStream().write(bytes);
            client.socket.shutdownOutput();
            client.socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
            // The server hung up with some of it unread.
        }
    }

    private static void assertGreeted(StockClient client) throws Exception {
        client.publish(HELLO, Hello.newBuilder().addUnits("u1").build());
        assertThat(client.receive()).isEqualTo(welcome("p1/u1"));
    }

    private static Downlink welcome(String unit) {
        return Downlink.newBuilder()
                .setWelcome(Welcome.newBuilder().addUnits(Admission.newBuilder().setUnit(unit)))
                .build();
    }
}
