package tidewell.node;

import java.time.Duration;
import tidewell.catalog.Directory;
import tidewell.catalog.StoredNodes;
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
import tidewell.settlement.Archive;

/** The switchboard of a node that knows a pool with two shards, and holds none of its logs. */
abstract class SwitchboardFixture extends BackupFixture {
    interface Use {
        void of(Switchboard switchboard) throws Exception;
    }

    void withSwitchboard(Use use) throws Exception {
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
                use.of(new Switchboard(pools, () -> directory, new Calls(peers, machine), machine, tally));
            }
        }
    }

    private Directory stored() {
        NodeConfig config = NodeConfig.read(cluster.config(0));
        return StoredNodes.directoryIn(config.data().resolve("catalog"), config.founders());
    }
}
