package tidewell.node.pool;

import java.nio.file.Path;
import tidewell.node.peer.NodePeers;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.NodeCounters;
import tidewell.planner.KindExchange;
import tidewell.protocol.Clock;
import tidewell.settlement.Archive;

/**
 * What a node's pools share.
 *
 * @param logs the folder that holds a folder for each pool's log
 * @param clock the one that the nodes agree on
 */
public record SharedPoolServices(
        int node,
        Path logs,
        Machine machine,
        Clock clock,
        NodePeers peers,
        Archive archive,
        NoticeBoard notices,
        NodeCounters counters,
        KindExchange kinds) {
    /** For a node that has just started. */
    public SharedPoolServices(
            int node,
            Path logs,
            Machine machine,
            Clock clock,
            NodePeers peers,
            Archive archive,
            NoticeBoard notices,
            NodeCounters counters) {
        this(node, logs, machine, clock, peers, archive, notices, counters, new KindExchange());
    }
}
