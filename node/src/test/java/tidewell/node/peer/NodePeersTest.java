package tidewell.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.catalog.directory.ClusterOrigin;
import tidewell.node.Eventually;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
import tidewell.protocol.Wire;
import tidewell.web.identity.Authority;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

@Timeout(90)
@Tag("slow")
class NodePeersTest {
    private static final Machine MACHINE = new RealMachine(new ProcessClock());
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Message VOTE = new Message(Part.RAFT, "p1", ByteString.copyFromUtf8("vote"));

    private final List<Sockets> opened = new ArrayList<>();

    private final class End {
        final NodeCounters counters = new NodeCounters();
        final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
        final SocketPeers peers;
        final int port;

        End(String cluster, int id, @Nullable Credentials credentials) throws IOException {
            opened.add(new Sockets("test", 2, credentials));
            peers = new SocketPeers(cluster, id, opened.getLast(), new ProcessClock(), counters);
            port = peers.bind(new InetSocketAddress(LOOPBACK, 0));
            List.of(Part.RAFT, Part.LEDGER).forEach(part -> peers.on(part, (_, message) -> received.add(message)));
            peers.serve();
        }

        End(int id) throws IOException {
            this("c", id, null);
        }

        void locate(int node, int at) {
            peers.locate(node, new InetSocketAddress(LOOPBACK, at));
        }

        /** Sends until one arrives, as Raft would. */
        void reach(int node, End other) throws Exception {
            Eventually.holds("a message arrives", () -> {
                peers.send(node, VOTE);
                return other.received.contains(VOTE);
            });
        }

        void assertCannotReach(int node, End other) throws Exception {
            locate(node, other.port);
            peers.send(node, VOTE);
            Eventually.holds("the attempt fails", () -> peers.absent(node));
            assertThat(other.received).isEmpty();
        }
    }

    @AfterEach
    void stop() {
        opened.forEach(Sockets::close);
    }

    @Test
    void aNodeWhoseProcessIsGoneIsToldOfAgainAndAgain() throws Exception {
        var sender = new End(0);
        var other = new End(1);
        var told = new LinkedBlockingQueue<Integer>();
        sender.peers.onDisconnect(told::add);
        sender.locate(1, other.port);
        sender.reach(1, other);
        assertThat(told).isEmpty();

        opened.getLast().close();

        assertThat(told.take()).as("with nothing to send").isOne();
        Eventually.holds("its refusals are told", () -> {
            sender.peers.send(1, VOTE);
            return told.size() >= 3;
        });
    }

    @Test
    void aLargeRopeArrivesWhole() throws Exception {
        var a = new End(0);
        var b = new End(1);
        a.locate(1, b.port);
        byte[] part = new byte[3 << 20];
        new Random(1).nextBytes(part);
        var snapshot =
                new Message(Part.RAFT, "p1", ByteString.copyFrom(part).concat(ByteString.copyFrom(part, 7, 9_999)));
        a.peers.send(1, snapshot);
        assertThat(b.received.take().equals(snapshot)).isTrue();
    }

    @Test
    void aMessageThatIsSentBehindALargeOneDoesNotPassIt() throws Exception {
        var a = new End(0);
        var b = new End(1);
        a.locate(1, b.port);
        a.reach(1, b);
        var large = ByteString.copyFrom(new byte[32 << 20]);
        var probe = ByteString.copyFromUtf8("probe");
        Wire wire = a.peers.wire(Part.RAFT, "p1");

        wire.send(1, large);
        wire.sendBehind(1, probe, large.size());

        var sizes = new ArrayList<Integer>();
        while (sizes.size() < 2) {
            Message next = b.received.take();
            if (!next.equals(VOTE)) {
                sizes.add(next.payload().size());
            }
        }
        assertThat(sizes).containsExactly(large.size(), probe.size());
    }

    @Test
    void votesPassBulkThatIsStuckAndTheBulkIsBounded() throws Exception {
        var a = new End(0);
        try (var stalled = new ServerSocket(0, 10, LOOPBACK)) {
            a.locate(1, stalled.getLocalPort());
            var segment = new Message(Part.LEDGER, "p1", ByteString.copyFrom(new byte[1 << 20]));
            for (int i = 0; i < 200; i++) {
                a.peers.send(1, segment);
            }
            assertThat(a.counters.get(NodeCounters.Count.PEER_MESSAGES_SHED)).isGreaterThan(0);
            try (Socket _ = stalled.accept()) {
                var b = new End(1);
                a.locate(1, b.port);
                a.reach(1, b);
                assertThat(b.received.take()).isEqualTo(VOTE);
            }
        }
    }

    @Test
    void aConnectionThatFallsSilentIsReplaced() throws Exception {
        var a = new End(0);
        var b = new End(1);
        try (var blackHole = new ServerSocket(0, 10, LOOPBACK)) {
            a.locate(1, blackHole.getLocalPort());
            a.peers.send(1, VOTE);
            try (Socket once = blackHole.accept()) {
                new DataInputStream(once.getInputStream()).readFully(new byte[Greeting.BYTES]);
                once.getOutputStream().write(Versions.OWN.newest());
                a.locate(1, b.port);
                a.reach(1, b);
            }
        }
        assertThat(a.peers.absent(1)).isFalse();
    }

    /** Says what a node answers to this greeting and a vote, until it hangs up. */
    private static byte[] answerTo(Versions versions, End node) throws IOException {
        var bytes =
                Unpooled.buffer().writeBytes(Greeting.of(versions, "c", 0, 1).bytes());
        StrangerFilter.introduction(ClusterOrigin.BLANK).writeFrame(bytes);
        VOTE.writeFrame(bytes);
        try (var socket = new Socket(LOOPBACK, node.port)) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
            socket.shutdownOutput();
            return socket.getInputStream().readAllBytes();
        }
    }

    @Test
    void aLaterReleaseThatStillSpeaksThisVersionIsListenedTo() throws Exception {
        var node = new End(1);
        int own = Versions.OWN.newest();

        assertThat(answerTo(new Versions(own, own + 2), node)).containsOnly(own);

        assertThat(node.received).containsExactly(VOTE);
        assertThat(node.peers.ofOtherReleases()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "100, 101"})
    void oneWithNoVersionInCommonIsToldSoAndNamed(int oldest, int newest) throws Exception {
        var node = new End(1);

        assertThat(answerTo(new Versions(oldest, newest), node)).containsExactly(Versions.OWN.newest());

        assertThat(node.received).isEmpty();
        assertThat(node.peers.ofOtherReleases()).containsExactly(0);
    }

    @Test
    void nothingIsSentToANodeThatAnswersInAnotherVersion() throws Exception {
        var a = new End(0);
        try (var later = new ServerSocket(0, 10, LOOPBACK)) {
            a.locate(1, later.getLocalPort());
            a.peers.send(1, VOTE);
            try (Socket socket = later.accept()) {
                new DataInputStream(socket.getInputStream()).readFully(new byte[Greeting.BYTES]);
                socket.getOutputStream().write(Versions.OWN.newest() + 1);
                Eventually.holds("it hangs up", () -> a.peers.absent(1));
            }
        }
        assertThat(a.counters.get(NodeCounters.Count.PEER_BYTES_SENT)).isZero();
    }

    @Test
    void aWrongClusterOrNodeIsNotListenedTo() throws Exception {
        var b = new End(1);
        new End("another", 0, null).assertCannotReach(1, b);
        new End(0).assertCannotReach(2, b);
    }

    @Test
    void withTlsEachEndMustBeTheNodeThatItClaims(@TempDir Path folder) throws Exception {
        var authority = Authority.create(folder);
        var honest = new End("c", 1, authority.credentials(Identity.node(1)));
        var maker = new End("c", 0, authority.credentials(new Identity(Role.MAKER, "0", Set.of())));
        var mislabelled = new End("c", 0, authority.credentials(Identity.node(2)));
        maker.assertCannotReach(1, honest);
        mislabelled.assertCannotReach(1, honest);
        new End(0).assertCannotReach(1, honest);
        honest.assertCannotReach(0, mislabelled);

        var genuine = new End("c", 0, authority.credentials(Identity.node(0)));
        genuine.locate(1, honest.port);
        genuine.reach(1, honest);
    }

    @Test
    void aCallIsAnsweredOrTimesOut() throws Exception {
        var a = new End(0);
        var b = new End(1);
        a.locate(1, b.port);
        b.locate(0, a.port);
        var length = new Calls.Kind<>("length", String.class, Integer.class);
        new Calls(b.peers, MACHINE).answer(length, text -> CompletableFuture.completedFuture(text.length()));
        var calls = new Calls(a.peers, MACHINE);
        assertThat(calls.ask(1, length, "four", Duration.ofSeconds(40)).get()).isEqualTo(4);
        assertThatThrownBy(() -> calls.ask(2, length, "", Duration.ofMillis(10)).get())
                .hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void mangledBytesCostOnlyTheirOwnConnection() throws Exception {
        var a = new End(0);
        var b = new End(1);
        new Calls(b.peers, MACHINE)
                .answer(new Calls.Kind<>("echo", String.class, String.class), CompletableFuture::completedFuture);
        var call = new Message(Part.CALL, "echo", ByteString.copyFromUtf8("12345678\"text\""));
        var frame = Unpooled.buffer();
        call.writeFrame(frame);
        byte[] sample =
                ByteBufUtil.getBytes(Unpooled.wrappedBuffer(a.peers.greeting(1).bytes(), frame, Unpooled.copyInt(0)));
        var random = new Random(1);
        for (int round = 0; round < 600; round++) {
            byte[] bytes = sample.clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
            try (var socket = new Socket(LOOPBACK, b.port)) {
                socket.getOutputStream().write(bytes);
                socket.shutdownOutput();
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(3);
            } catch (SocketException reset) {
                // The node hung up with some of it unread.
            }
        }
        a.locate(1, b.port);
        a.reach(1, b);
    }
}
