package tidewell.node;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.catalog.directory.StoredNodes;
import tidewell.common.InputException;
import tidewell.node.peer.ReleaseSurvey;
import tidewell.node.runtime.Sockets;
import tidewell.web.identity.Credentials;

/**
 * Holds up this release's first start on a folder while the other nodes run one that it cannot work with. Until then nothing
 * is written and no port is open, so the earlier release can be started again. It also refuses a new cluster of two founders.
 */
final class FirstStart {
    private static final Duration ASKING_GAP = Duration.ofMillis(250);
    private static final int ASKINGS_FOR_EACH_WARNING = 120;

    private FirstStart() {}

    static void awaitOtherNodes(NodeConfig config, Consumer<String> warn) throws InterruptedException {
        if (DataFolder.isClaimed(config)) {
            return;
        }
        Credentials credentials =
                Node.credentials(config, new RevokedSerials(config.data())).orElse(null);
        Map<Integer, InetSocketAddress> others = others(config);
        try (var sockets = new Sockets("survey", 1, credentials)) {
            var survey =
                    new ReleaseSurvey(sockets, config.cluster(), config.self().id());
            if (mayFoundWithOneOther(config) && !survey.anyAnswers(others)) {
                throw new InputException(config.file()
                        + ", nodes: a cluster is founded with one node, or with three or more, since two keep their"
                        + " catalog on one disk. List one node or three. If this node has a new disk in a cluster that"
                        + " two nodes founded earlier, start the other one first.");
            }
            List<Integer> inTheWay = survey.inTheWay(others);
            for (int asked = 0; !inTheWay.isEmpty(); asked++) {
                if (asked % ASKINGS_FOR_EACH_WARNING == 0) {
                    warn.accept(
                            ("nodes %s run a release that cannot work with this one, so node %d waits, and has changed"
                                            + " nothing. Restart all nodes on one release, at the same time. This one then goes on by"
                                            + " itself. See \"An upgrade\" in the runbook.")
                                    .formatted(inTheWay, config.self().id()));
                }
                Thread.sleep(ASKING_GAP);
                inTheWay = survey.inTheWay(others);
            }
        }
    }

    /** Two such nodes never answer each other, since each asks before it opens a port. */
    private static boolean mayFoundWithOneOther(NodeConfig config) {
        return config.founders().size() == 2
                && config.founders().contains(config.self())
                && !DataFolder.isLabelled(config)
                && StoredNodes.directoryIn(config.witness(), config.founders()).version() == 0;
    }

    private static Map<Integer, InetSocketAddress> others(NodeConfig config) {
        var others = new TreeMap<Integer, InetSocketAddress>();
        StoredNodes.in(config.data().resolve("catalog"), config.founders())
                .forEach(node -> others.put(node.id(), config.peerAddress(node)));
        others.remove(config.self().id());
        return others;
    }
}
