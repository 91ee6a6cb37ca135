package tidewell.dispatch;

import tidewell.protocol.ReplicatedLog;

/** Decides when a follower may {@linkplain Skimmer skim}: while its leader can be counted on to steer and to judge. */
final class Attention {
    /** No later than an election begins, so that a successor has caught up long before its fence wait is over. */
    private static final int FALTERING_MILLIS = 280;

    /**
     * A shard's follower judges nothing, so it can wait for the election. On a full machine every leader falters, and
     * followers that then read all reports would keep it full.
     */
    private static final int SHARD_FALTERING_MILLIS = 1_500;

    /** The leader's last tick has been heard of. */
    private static final int PROMPT_MILLIS = 150;

    /** With a longer round trip the coordinator's last verdict would come too late for a follower to wait for it. */
    private static final int NEAR_MILLIS = 60;

    /** Longer than a deadline, so that the targets of a failover are judged in full. */
    static final int STEADY_MILLIS = 5_000;

    private final Parts parts;
    private final Skimmer skimmer;
    private long steadySinceMillis;

    Attention(Parts parts, Skimmer skimmer) {
        this.parts = parts;
        this.skimmer = skimmer;
        steadySinceMillis = parts.world().nowMillis();
    }

    void tick() {
        if (!isLeaderSteady()) {
            steadySinceMillis = parts.world().nowMillis();
        }
        skimmer.skim(parts.world().nowMillis() - steadySinceMillis >= STEADY_MILLIS);
    }

    private boolean isLeaderSteady() {
        int leader = parts.log().leader();
        Peers peers = parts.peers();
        return leader != ReplicatedLog.NOBODY
                && leader != parts.world().node()
                && (parts.groups().isShard()
                        ? peers.heardWithin(leader, SHARD_FALTERING_MILLIS)
                        : peers.heardWithin(leader, FALTERING_MILLIS) && peers.roundTripMillis(leader) <= NEAR_MILLIS);
    }

    /** For a question about single units, which is likely to be asked again. */
    void catchUpNow() {
        steadySinceMillis = parts.world().nowMillis();
        skimmer.catchUp();
    }

    Role role(boolean leading) {
        if (!parts.peers().majorityInReach()) {
            return Role.CUT_OFF;
        }
        boolean defers =
                skimmer.isSkimming() && parts.peers().heardWithin(parts.log().leader(), PROMPT_MILLIS);
        return leading ? Role.COORDINATOR : defers ? Role.SKIMMING : Role.FOLLOWER;
    }
}
