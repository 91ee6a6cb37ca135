package tidewell.node;

import java.time.Duration;
import tidewell.catalog.directory.Directory;
import tidewell.catalog.directory.StoredNodes;
import tidewell.node.peer.Calls;
import tidewell.node.peer.SocketPeers;
import tidewell.node.pool.HostedPools;
import tidewell.node.pool.NoticeBoard;
import tidewell.node.pool.SharedPoolServices;
import tidewell.node.pool.Switchboard;
import tidewell.node.runtime.NodeCounters;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.Sockets;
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
        var counters = new NodeCounters();
        try (var sockets = new Sockets("test", 1, null);
                var worker = machine.worker("archive")) {
            var archive = new Archive(folder.resolve("archive"), 0, Duration.ZERO, clock, worker);
            var peers = new SocketPeers("c", 0, sockets, clock, counters);
            var board = new NoticeBoard(clock, (_, _) -> {});
            var services =
                    new SharedPoolServices(0, folder.resolve("pools"), machine, clock, peers, archive, board, counters);
            try (var pools = new HostedPools(services, _ -> {})) {
                use.of(new Switchboard(pools, () -> directory, new Calls(peers, machine), machine, counters));
            }
        }
    }

    private Directory stored() {
        NodeConfig config = NodeConfig.read(cluster.config(0));
        return StoredNodes.directoryIn(config.data().resolve("catalog"), config.founders());
    }
}
