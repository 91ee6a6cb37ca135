package tidewell.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.catalog.directory.Placement;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.overload.PoolTriage;
import tidewell.dispatch.overload.StallWatch;
import tidewell.node.Eventually;
import tidewell.node.api.Targets;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.SharedPoolServices;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Layout;
import tidewell.protocol.Pools;
import tidewell.settlement.Archive;
import tidewell.testkit.VirtualTime;

/** Node 1 has no replica. All that it sends is lost, but for what a test gives it an address for. */
@Timeout(90)
@Tag("slow")
class CutOffWithoutAReplicaTest {
    private static final List<Integer> REPLICAS = List.of(3, 0, 2);

    /** What node 3 says of a target that it has read and dated. */
    private static final String TAKEN = "node 3 does not host the pool";

    private static final Message LAST = new Message(Part.CALL, "last", ByteString.EMPTY);

    private final VirtualTime time = new VirtualTime(0);
    private final Machine machine = new RealMachine(time);
    private final Machine.Worker worker = machine.worker("archive");
    private final NodeCounters counters = new NodeCounters();
    private final Sockets sockets = new Sockets("test", 1, null);
    private final SocketPeers peers = new SocketPeers("c", 1, sockets, time, counters);

    /** The kinds of call that have reached node 3, which answers none. */
    private final BlockingQueue<String> received = new LinkedBlockingQueue<>();

    private final SocketPeers replica = new SocketPeers("c", 3, sockets, time, counters);

    @TempDir
    Path folder;

    private HostedPools pools;

    @BeforeEach
    void start() {
        var archive = new Archive(folder.resolve("archive"), 1, Duration.ZERO, time, worker);
        var notices = new NoticeBoard(time, (_, _) -> {});
        pools = new HostedPools(
                new SharedPoolServices(1, folder.resolve("pools"), machine, time, peers, archive, notices, counters),
                _ -> {});
        replica.on(Part.CALL, (_, call) -> received.add(call.group()));
    }

    @AfterEach
    void stop() {
        pools.close();
        worker.close();
        sockets.close();
    }

    @Test
    void aNodeThatKnowsThatItReachesNoReplicaRefuses() throws Exception {
        REPLICAS.forEach(node -> peers.lost(node, "it gives no sign of life"));
        time.pass(3_000);

        assertThat(offer()).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void aRefusedTargetDoesNotLeaveWhenTheCutEnds() throws Exception {
        locateTheReplica();

        assertThat(offer()).isInstanceOf(Answer.Refused.class);

        replica.serve();
        sendUntilOneArrives();
        assertThat(received).noneMatch(kind -> kind.contains("target"));
    }

    @Test
    void aTargetThatHasLeftIsNotRefused() throws Exception {
        locateTheReplica();
        replica.serve();
        sendUntilOneArrives();

        assertThat(offer()).isInstanceOf(Answer.Unknown.class);
        Eventually.holds("it has arrived", () -> received.contains("target"));
    }

    @Test
    void aReplicaThatWasNeverDialledGetsTheTargetOnceItAnswers() throws Exception {
        linkBothWays();
        startTheReplicasProcess();

        Eventually.holds("it answers", () -> offer().toString().contains(TAKEN));
    }

    @Test
    void aReplicaThatHasRestartedSinceTheLastTargetGetsTheNext() throws Exception {
        linkBothWays();
        startTheReplicasProcess();
        StallWatch stalls = new StallWatch(time);
        stalls.keepWatch(time);
        var targets = new Targets(pools, new Calls(peers, machine), machine, time, stalls, _ -> {});
        Eventually.holds("it answers", () -> offer(targets).toString().contains(TAKEN));
        time.pass(40_000);

        startTheReplicasProcess();

        assertThat(offer(targets).toString()).doesNotContain("restarted");
    }

    private void linkBothWays() throws IOException {
        locateTheReplica();
        replica.locate(1, bound(peers));
        peers.serve();
        replica.serve();
    }

    @Test
    void aPoolThatIsSetAsideIsRefusedAtTheDoorWithNoNodeAsked() throws InterruptedException {
        machine.tickLength().triage().ticked("a", true, 0, time.nowMillis());

        assertThat(offer()).isEqualTo(new Answer.Refused(Answer.Cause.UNAVAILABLE, PoolTriage.REFUSAL));
    }

    private void startTheReplicasProcess() {
        var _ = new Targets(pools, new Calls(replica, machine), machine, time, new StallWatch(time), _ -> {});
    }

    private void locateTheReplica() throws IOException {
        peers.locate(3, bound(replica));
    }

    private static InetSocketAddress bound(SocketPeers node) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        return new InetSocketAddress(loopback, node.bind(new InetSocketAddress(loopback, 0)));
    }

    private void sendUntilOneArrives() throws Exception {
        Eventually.holds("a message arrives", () -> {
            peers.send(3, LAST);
            return received.contains(LAST.group());
        });
    }

    private Answer offer() throws InterruptedException {
        return offer(new Targets(pools, new Calls(peers, machine), machine, time, new StallWatch(time), _ -> {}));
    }

    private static Answer offer(Targets targets) throws InterruptedException {
        var layout = new Layout(1, List.of(new Layout.Holder(3, "127.0.0.1:1")));
        var placement = new Placement(Pools.defaults("a", 100_000), layout, REPLICAS, REPLICAS, List.of());
        return targets.offer(placement, new Offer(1, 50_000, 0), 0);
    }
}
