package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.catalog.Directory;
import tidewell.catalog.StoredNodes;
import tidewell.node.mqtt.ClientLink;
import tidewell.node.mqtt.Links;
import tidewell.node.peer.Calls;
import tidewell.node.peer.SocketPeers;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.Premises;
import tidewell.node.pool.Switchboard;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
import tidewell.node.runtime.Tally;
import tidewell.protocol.unit.Hello;
import tidewell.settlement.Archive;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** In a pool with shards they wait for a thread of their own. */
@Timeout(120)
class LargeHellosTest extends BackupFixture {
    private static final ByteString HELLO = Hello.newBuilder()
            .addAllUnits(Collections.nCopies(4_096, "unknown"))
            .build()
            .toByteString();

    private final List<String> answered = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> allWait = new CompletableFuture<>();

    @Test
    void oneMakersFloodOverManyLinksDelaysAnotherByATurn() throws Exception {
        apply("pools", "pool,sold_kw,shards\np,10,2\n");
        Eventually.holds("it has shards", () -> !stored().shardsOf("p").isEmpty());
        Directory directory = stored();
        var clock = new ProcessClock();
        var machine = new RealMachine(clock);
        var tally = new Tally();
        try (var sockets = new Sockets("test", 1, null);
                var worker = machine.worker("archive")) {
            var archive = new Archive(folder.resolve("archive"), 0, Duration.ZERO, clock, worker);
            var peers = new SocketPeers("c", 0, sockets, clock, tally);
            var board = new NoticeBoard(clock, (_, _) -> {});
            var premises = new Premises(0, folder.resolve("pools"), machine, clock, peers, archive, board, tally);
            try (var pools = new HostedPools(premises, _ -> {})) {
                flood(new Switchboard(pools, () -> directory, new Calls(peers, machine), machine, tally));
            }
        }

        assertThat(answered.indexOf("modest")).isBetween(0, 3);
    }

    private void flood(Switchboard switchboard) throws Exception {
        for (int link = 0; link < 50; link++) {
            switchboard.hello(linkOf("greedy"), HELLO);
        }
        switchboard.hello(linkOf("modest"), HELLO);
        allWait.complete(true);
        Eventually.holds("all are answered", () -> answered.size() == 51);
    }

    private Directory stored() {
        NodeConfig config = NodeConfig.read(cluster.config(0));
        return StoredNodes.directoryIn(config.data().resolve("catalog"), config.founders());
    }

    private ClientLink linkOf(String maker) {
        return Links.of(new Identity(Role.MAKER, maker, Set.of()), () -> {
            allWait.join();
            answered.add(maker);
        });
    }
}
