package tidewell.node.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Welcome;
import tidewell.testkit.TestPorts;

/** A stock Mosquitto, with the configuration that the manual gives. */
@Timeout(60)
class BridgeTest implements Uplink {
    private static final Path MOSQUITTO = Path.of("/usr/sbin/mosquitto");
    private static final Downlink WELCOME = Downlink.newBuilder()
            .setWelcome(Welcome.newBuilder().setLayoutVersion(7))
            .build();

    private final Set<ClientLink> links = ConcurrentHashMap.newKeySet();
    private final BlockingQueue<ByteString> reports = new LinkedBlockingQueue<>();

    @Test
    void oneDevicesBadMessagesLeaveTheBridgeUp(@TempDir Path folder) throws Exception {
        assumeTrue(Files.exists(MOSQUITTO), "needs Debian's mosquitto");
        try (var sockets = new Sockets("test", 1, null)) {
            var nodes = List.of(new MqttServer(sockets, new ProcessClock(), new NodeCounters()));
            int brokerPort = TestPorts.claim();
            Process broker = bridgedTo(nodes, brokerPort, folder);
            try {
                awaitLinks(nodes, broker);
                play(Mqtt5Client.builder()
                        .serverHost("127.0.0.1")
                        .serverPort(brokerPort)
                        .buildBlocking());
            } finally {
                broker.destroy();
            }
        }
    }

    @Test
    void theManualsBlockServesEachOfThreeNodes(@TempDir Path folder) throws Exception {
        assumeTrue(Files.exists(MOSQUITTO), "needs Debian's mosquitto");
        try (var sockets = new Sockets("test", 1, null)) {
            var nodes = Stream.generate(() -> new MqttServer(sockets, new ProcessClock(), new NodeCounters()))
                    .limit(3)
                    .toList();
            Process broker = bridgedTo(nodes, TestPorts.claim(), folder);
            try {
                awaitLinks(nodes, broker);
            } finally {
                broker.destroy();
            }
        }
    }

    private Process bridgedTo(List<MqttServer> nodes, int brokerPort, Path folder) throws Exception {
        String manual = Files.readString(Path.of("../docs/operating/sites.md"));
        int start = manual.indexOf("connection tidewell-0");
        var config = new StringBuilder("listener " + brokerPort + " 127.0.0.1\nallow_anonymous true\n");
        for (MqttServer node : nodes) {
            int port = node.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
            node.serve(this);
            config.append(manual.substring(start, manual.indexOf("```", start))
                    .replace("tidewell-0", "tidewell-" + nodes.indexOf(node))
                    .replace("node0.example:7300", "127.0.0.1:" + port));
        }
        Path file = Files.writeString(folder.resolve("mosquitto.conf"), config);
        return new ProcessBuilder(MOSQUITTO.toString(), "-c", file.toString()).start();
    }

    private static void awaitLinks(List<MqttServer> nodes, Process broker) throws InterruptedException {
        while (nodes.stream().anyMatch(node -> node.links() == 0)) {
            assertThat(broker.isAlive()).as("the broker runs").isTrue();
            Thread.sleep(50);
        }
    }

    private void play(Mqtt5BlockingClient device) throws InterruptedException {
        byte[] hello = Hello.newBuilder().addUnits("u1").build().toByteArray();
        byte[] garbage = {(byte) 0xff};
        device.connect();
        try (var heard = device.publishes(MqttGlobalPublishFilter.ALL)) {
            device.subscribeWith().topicFilter("tidewell/v1/p1/down").send();
            do {
                device.publishWith()
                        .topic("tidewell/v1/p1/hello")
                        .payload(hello)
                        .send();
            } while (heard.receive(500, TimeUnit.MILLISECONDS).isEmpty());
            device.publishWith().topic("tidewell/v1/p1/hello").payload(garbage).send();
            device.publishWith()
                    .topic("tidewell/v1/no pool/reports")
                    .payload(garbage)
                    .send();
            device.publishWith()
                    .topic("tidewell/v1/p1/reports")
                    .qos(MqttQos.AT_LEAST_ONCE)
                    .retain(true)
                    .payload(garbage)
                    .send();
            assertThat(reports.take().toByteArray()).isEqualTo(garbage);
            device.publishWith().topic("tidewell/v1/p1/reports").payload(hello).send();
            assertThat(reports.take().toByteArray()).isEqualTo(hello);
            device.publishWith().topic("tidewell/v1/p1/hello").payload(hello).send();
            assertThat(heard.receive().getPayloadAsBytes()).isEqualTo(WELCOME.toByteArray());
        }
        assertThat(links).as("one connection carried it all").hasSize(1);
        assertThat(links).allMatch(ClientLink::isBridge);
        device.disconnect();
    }

    @Override
    public void hello(ClientLink link, ByteString payload) {
        links.add(link);
        link.send(WELCOME);
    }

    @Override
    public void reports(ClientLink link, ByteString payload, long readMillis) {
        links.add(link);
        link.reject("the payload is not a Reports message");
        reports.add(payload);
    }

    @Override
    public void closed(ClientLink link) {}
}
