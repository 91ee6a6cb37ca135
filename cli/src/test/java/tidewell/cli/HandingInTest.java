package tidewell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.agent.PoolJournals;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.MqttServer;
import tidewell.node.mqtt.Uplink;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.Sockets;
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
@Tag("slow")
class HandingInTest extends RealAgents implements Uplink {
    private record Heard(ClientLink link, Report report) {}

    private final BlockingQueue<Heard> north = new LinkedBlockingQueue<>();
    private final BlockingQueue<Heard> south = new LinkedBlockingQueue<>();
    private final CountDownLatch northLeft = new CountDownLatch(1);
    private volatile String address = "";

    @Test
    void theExample() throws Exception {
        String[] agent = example();
        Files.copy(Path.of("../examples/agent/samples/0.4.0.journal"), journal());
        String serveNorth = "import agent, pathlib; agent.Journal(pathlib.Path('journal'), 'north')";
        assertThat(new ProcessBuilder(PYTHON, "-c", serveNorth)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();

        play(agent);
    }

    @Test
    void sunSpec() throws Exception {
        String[] agent = sunSpecAgent();
        Files.copy(Path.of("../site/agent/src/test/resources/0.4.0.journal"), journal());
        PoolJournals.open(journal(), "north", 10);

        play(agent);
    }

    private void play(String... agent) throws Exception {
        try (var sockets = new Sockets("test", 1, null)) {
            var server = new MqttServer(sockets, new ProcessClock(), new NodeCounters());
            address = "127.0.0.1:" + server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
            server.serve(this);
            startFor(agent, "--nodes=" + address, "--pool=south");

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
