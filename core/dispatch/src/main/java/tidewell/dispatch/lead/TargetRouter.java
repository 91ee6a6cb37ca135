package tidewell.dispatch.lead;

import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.peers.TargetForwarder;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.ReplicatedLog;

/** Takes a target to whoever coordinates. If that node is lost, it goes to the successor without waiting for a retry. */
public final class TargetRouter {
    private static final int CHECKED_EVERY_MILLIS = 20;

    /** More than a resting replica's summary takes to come back as an echo, beside the round trip. */
    private static final int UNHEARD_MILLIS = 1_400;

    /** A former coordinator that still runs sends three summaries in this time. */
    private static final int GONE_MILLIS = 300;

    private final ReplicaEnvironment environment;
    private final ReplicatedLog log;
    private final PoolState state;
    private final ReplicaPeers peers;
    private final TargetForwarder forwarder;
    private final Leadership leadership;
    private final long startedMillis;
    private boolean checkPlanned;

    public TargetRouter(
            ReplicaEnvironment environment,
            ReplicatedLog log,
            PoolState state,
            ReplicaPeers peers,
            TargetForwarder forwarder,
            Leadership leadership) {
        this.environment = environment;
        this.log = log;
        this.state = state;
        this.peers = peers;
        this.forwarder = forwarder;
        this.leadership = leadership;
        startedMillis = environment.nowMillis();
    }

    public void route(Attempt attempt) {
        int leader = log.leader();
        if (leader != environment.node() && peers.inReach(leader) && isHeardBy(leader)) {
            forwarder.forward(attempt, leader, peers.echoOf(leader));
            planCheck();
        } else {
            leadership.offer(attempt);
        }
    }

    /** A target that is sent into a link which is down one way could only be answered with a doubt. */
    private boolean isHeardBy(int node) {
        long heardMillis = Math.max(startedMillis, peers.inTouchMillis(node));
        return environment.nowMillis() - heardMillis
                < UNHEARD_MILLIS + peers.echoAllowanceMillis() + peers.roundTripMillis(node);
    }

    private void planCheck() {
        if (!checkPlanned && !forwarder.isIdle()) {
            checkPlanned = true;
            environment.loop().schedule(this::check, CHECKED_EVERY_MILLIS);
        }
    }

    private void check() {
        checkPlanned = false;
        // The answer of a pool with shards also waits for the way to them, their commit, and the way back.
        forwarder.expire(
                state.settings().getShardsCount() == 0
                        ? 0
                        : Math.min(2 * peers.roundTripMillis(), Attempt.LONGEST_MILLIS - Attempt.PATIENCE_MILLIS));
        forwarder.abandonRecalled(node -> !peers.heardWithin(node, GONE_MILLIS));
        if (forwarder.isIdle()) {
            return;
        }
        int leader = log.leader();
        if (leader == environment.node() ? log.leads() : leader != ReplicatedLog.NOBODY) {
            forwarder.recall(leader).forEach(this::route);
        } else if (!peers.majorityInReach()) {
            forwarder.abandon();
        }
        planCheck();
    }
}
