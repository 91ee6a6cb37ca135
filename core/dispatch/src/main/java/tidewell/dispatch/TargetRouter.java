package tidewell.dispatch;

import tidewell.protocol.ReplicatedLog;

/** Takes a target to whoever coordinates. If that node is lost, it goes to the successor without waiting for a retry. */
final class TargetRouter {
    private static final int CHECKED_EVERY_MILLIS = 20;

    /** More than a resting replica's summary takes to come back as an echo, beside the round trip. */
    private static final int UNHEARD_MILLIS = 1_400;

    /** A former coordinator that still runs sends three summaries in this time. */
    private static final int GONE_MILLIS = 300;

    private final Parts parts;
    private final Forwarder forwarder;
    private final Leadership leadership;
    private final long startedMillis;
    private boolean checkPlanned;

    TargetRouter(Parts parts, Forwarder forwarder, Leadership leadership) {
        this.parts = parts;
        this.forwarder = forwarder;
        this.leadership = leadership;
        startedMillis = parts.world().nowMillis();
    }

    void route(Attempt attempt) {
        int leader = parts.log().leader();
        if (leader != parts.world().node() && parts.peers().inReach(leader) && isHeardBy(leader)) {
            forwarder.forward(attempt, leader, parts.peers().echoOf(leader));
            planCheck();
        } else {
            leadership.offer(attempt);
        }
    }

    /** A target that is sent into a link which is down one way could only be answered with a doubt. */
    private boolean isHeardBy(int node) {
        long heardMillis = Math.max(startedMillis, parts.peers().inTouchMillis(node));
        return parts.world().nowMillis() - heardMillis
                < UNHEARD_MILLIS
                        + parts.peers().echoAllowanceMillis()
                        + parts.peers().roundTripMillis(node);
    }

    private void planCheck() {
        if (!checkPlanned && !forwarder.isIdle()) {
            checkPlanned = true;
            parts.world().loop().schedule(this::check, CHECKED_EVERY_MILLIS);
        }
    }

    private void check() {
        checkPlanned = false;
        // The answer of a pool with shards also waits for the way to them, their commit, and the way back.
        forwarder.expire(
                parts.state().settings().getShardsCount() == 0
                        ? 0
                        : Math.min(
                                2 * parts.peers().roundTripMillis(), Attempt.LONGEST_MILLIS - Attempt.PATIENCE_MILLIS));
        forwarder.abandonRecalled(node -> !parts.peers().heardWithin(node, GONE_MILLIS));
        if (forwarder.isIdle()) {
            return;
        }
        int leader = parts.log().leader();
        if (leader == parts.world().node() ? parts.log().leads() : leader != ReplicatedLog.NOBODY) {
            forwarder.recall(leader).forEach(this::route);
        } else if (!parts.peers().majorityInReach()) {
            forwarder.abandon();
        }
        planCheck();
    }
}
