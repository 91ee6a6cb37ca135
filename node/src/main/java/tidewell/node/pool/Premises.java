package tidewell.node.pool;

import java.nio.file.Path;
import tidewell.node.peer.Peers;
import tidewell.node.runtime.Tally;
import tidewell.protocol.Clock;
import tidewell.settlement.Archive;

/**
 * What a node's pools share.
 *
 * @param logs the folder that holds a folder for each pool's log
 */
public record Premises(
        int node, Path logs, Clock clock, Peers peers, Archive archive, NoticeBoard notices, Tally tally) {}
