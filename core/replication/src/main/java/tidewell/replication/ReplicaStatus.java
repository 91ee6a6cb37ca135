package tidewell.replication;

import java.util.List;
import java.util.Optional;

/**
 * Where a replica stands, for a person.
 *
 * @param waitingFor the members whose answer the restart rule still needs. Past that, the silent voters without which a member that is back cannot be taken in
 * @param diskProblem a write that keeps failing, or damage that is not yet repaired
 */
public record ReplicaStatus(
        Phase phase,
        List<Integer> waitingFor,
        Optional<String> diskProblem,
        long term,
        int leader,
        List<Integer> voters,
        long lastIndex,
        long appliedIndex) {
    public enum Phase {
        /** It neither votes nor acknowledges until every other member has answered. */
        ASKING,
        CATCHING_UP,
        CURRENT
    }
}
