package tidewell.replication;

import java.util.Optional;
import tidewell.replication.format.Envelope;

/**
 * Answers for a voter that a person has given up, where the group had already removed another member and cannot take
 * that one back without it. Half of an even number of voters holds every committed entry, so nothing is lost. It lasts
 * only until the roster has a new voter, and no entry of the state machine's is taken meanwhile.
 *
 * @param voters how many there were when it began
 */
record StandIn(int node, int voters) {
    /** What a follower that has the whole log would answer. */
    Optional<Envelope> answer(Envelope request) {
        var answer = Envelope.newBuilder().setTerm(request.getTerm());
        if (request.hasPreVote()) {
            answer.setPreVoteGranted(true);
        } else if (request.hasVoteUnlessLed()) {
            answer.setVoteGranted(true);
        } else if (Envelopes.isRequest(request) && !request.getWantsNoReply()) {
            answer.setAppended(Envelopes.EMPTY)
                    .setLogIndex(request.getLogIndex() + request.getEntriesCount())
                    .setFlow(request.getFlow())
                    .setQuery(request.getQuery());
        } else {
            return Optional.empty();
        }
        return Optional.of(answer.build());
    }
}
