package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.agent.PoolJournals;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.MqttServer;
import tidewell.node.mqtt.Uplink;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipt;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

/** Each agent is started for pool south, with a journal of pool north that holds records up to epoch 4. */
@Timeout(120)
class HandingInTest implements Uplink {
    private static final String PYTHON = "/usr/bin/python3";

    private record Heard(ClientLink link, Report report) {}

    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();
    private final BlockingQueue<Heard> north = new LinkedBlockingQueue<>();
    private final BlockingQueue<Heard> south = new LinkedBlockingQueue<>();
    private final CountDownLatch northLeft = new CountDownLatch(1);
    private volatile String address = "";

    @AfterEach
    void stop() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void theExample() throws Exception {
        String protoc = "protoc -I../protocol/src/main/protobuf/tidewell/v1 --python_out=" + folder + " unit.proto";
        assumeTrue(
                start("sh", "-c", PYTHON + " -c 'import paho.mqtt, google.protobuf' && " + protoc)
                                .waitFor()
                        == 0,
                "needs Debian's python3-paho-mqtt, python3-protobuf and protobuf-compiler");
        Path agent = Files.copy(Path.of("../examples/agent/agent.py"), folder.resolve("agent.py"));
        Files.copy(Path.of("../examples/agent/samples/0.4.0.journal"), journal());
        String serveNorth = "import agent, pathlib; agent.Journal(pathlib.Path('journal'), 'north')";
        assertThat(new ProcessBuilder(PYTHON, "-c", serveNorth)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();

        play(PYTHON, agent.toString());
    }

    @Test
    void sunSpec() throws Exception {
        String port = start("sh", "-c", "exec " + PYTHON + " ../site/sunspec/src/test/python/inverter.py")
                .inputReader()
                .readLine();
        assumeTrue(port != null, "needs Debian's python3-pymodbus and python3-serial-asyncio");
        Files.copy(Path.of("../site/agent/src/test/resources/0.4.0.journal"), journal());
        PoolJournals.open(journal(), "north", 10);

        play(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "sunspec",
                "--inverter=127.0.0.1:" + port,
                "--timeout-ms=2000",
                "--settle-ms=0");
    }

    private Path journal() {
        return folder.resolve("journal");
    }

    private Process start(String... command) throws IOException {
        processes.add(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start());
        return processes.getLast();
    }

    private void play(String... agent) throws Exception {
        try (var sockets = new Sockets("test", 1, null)) {
            var server = new MqttServer(sockets, new ProcessClock(), new Tally());
            address = "127.0.0.1:" + server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
            server.serve(this);
            var options = Stream.of("--nodes=" + address, "--pool=south", "--unit=garage", "--journal=" + journal());
            start(Stream.concat(Stream.of(agent), options).toArray(String[]::new));

            Heard served = south.take();
            assertThat(served.report().getRecordsList()).isEmpty();
            assertThat(served.report().getWithdrawn()).isFalse();
            Heard owed = north.take();
            assertThat(owed.report().getRecordsList())
                    .map(DeliveryRecord::getEpoch)
                    .endsWith(2L, 3L, 4L);
            assertThat(owed.report().getWithdrawn()).isTrue();
            assertThat(northLeft.getCount())
                    .as("north's link, before its receipt")
                    .isOne();

            var receipt = Receipt.newBuilder().setEpoch(4).setRevision(3);
            owed.link()
                    .send(Downlink.newBuilder()
                            .setReceipts(Receipts.newBuilder().addReceipts(receipt))
                            .build());
            northLeft.await();
            assertThat(served.link().isClosed()).isFalse();
        }
    }

    @Override
    public void hello(ClientLink link, ByteString payload) {
        link.send(Downlink.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .addShards(ShardHolders.newBuilder().addAddresses(address))
                        .addUnits(Admission.newBuilder().setUnit("garage").setSlot(0)))
                .build());
    }

    @Override
    public void reports(ClientLink link, ByteString payload, long readMillis) {
        try {
            (link.pool().equals("north") ? north : south)
                    .add(new Heard(link, Reports.parseFrom(payload).getReports(0)));
        } catch (InvalidProtocolBufferException problem) {
            throw new AssertionError(problem);
        }
    }

    @Override
    public void closed(ClientLink link) {
        if (link.pool().equals("north")) {
            northLeft.countDown();
        }
    }
}
