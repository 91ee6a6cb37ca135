package tidewell.replication;

import java.util.List;
import java.util.Optional;

/**
 * Where a replica stands, for a person.
 *
 * @param waitingFor the members that it cannot go on without
 * @param need what a person can say to end the wait
 * @param diskProblem a write that keeps failing, or damage that is not yet repaired
 * @param unwrittenMillis how long the oldest write that is not yet durable has waited
 * @param conflict which replica has another history, this one or a peer
 * @param voters without any whose vote is not yet committed
 */
public record ReplicaStatus(
        Phase phase,
        List<Integer> waitingFor,
        Need need,
        Optional<String> diskProblem,
        long unwrittenMillis,
        Optional<String> conflict,
        long term,
        int leader,
        List<Integer> voters,
        long lastIndex,
        long appliedIndex) {
    /** It has lost entries, and no node that could bring them back is away. */
    public boolean beyondRepair() {
        return need == Need.WORD_FOR_DAMAGE && waitingFor.isEmpty();
    }

    public enum Phase {
        /** It neither votes nor acknowledges until every other member has answered. */
        ASKING,
        CATCHING_UP,
        CURRENT
    }

    /** Each is given by {@link RaftLog#vouch}. */
    public enum Need {
        NOTHING,
        /** The restart rule lacks answers. */
        WORD_FOR_DISK,
        /** It has lost entries, and those who could repair it are away, damaged too, or none. The word must accept that. */
        WORD_FOR_DAMAGE,
        /** It began empty, and cannot tell a replaced disk from one that never had an entry. The word must accept a loss. */
        WORD_FOR_EMPTY_DISK,
        /** Half of the voters are lost, and the word must name them. */
        WORD_FOR_LOST_VOTERS;

        /** The replica may lack entries that it once acknowledged. */
        public boolean isForALoss() {
            return this == WORD_FOR_DAMAGE || this == WORD_FOR_EMPTY_DISK;
        }
    }
}
