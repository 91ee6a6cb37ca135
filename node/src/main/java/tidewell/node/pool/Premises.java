package tidewell.node.pool;

import java.nio.file.Path;
import tidewell.node.peer.Peers;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.Tally;
import tidewell.planner.KindExchange;
import tidewell.protocol.Clock;
import tidewell.settlement.Archive;

/**
 * What a node's pools share.
 *
 * @param logs the folder that holds a folder for each pool's log
 * @param clock the one that the nodes agree on
 */
public record Premises(
        int node,
        Path logs,
        Machine machine,
        Clock clock,
        Peers peers,
        Archive archive,
        NoticeBoard notices,
        Tally tally,
        KindExchange kinds) {
    /** For a node that has just started. */
    public Premises(
            int node,
            Path logs,
            Machine machine,
            Clock clock,
            Peers peers,
            Archive archive,
            NoticeBoard notices,
            Tally tally) {
        this(node, logs, machine, clock, peers, archive, notices, tally, new KindExchange());
    }
}
