package tidewell.replication.raft;

import java.util.Optional;
import tidewell.replication.format.Envelope;
import tidewell.replication.model.Envelopes;

/**
 * Fills the place of a voter that a person has given up, until the replica that is back has a vote of its own. The word
 * gives the lost voter's vote. Its acknowledgements are those of the one that is back, so a commit still takes as many
 * disks. No entry of the state machine's is taken meanwhile.
 *
 * @param voters how many there were when it began
 */
public record StandInVoter(int gone, int back, int voters) {
    public static Optional<Envelope> vote(Envelope request) {
        var answer = Envelope.newBuilder().setTerm(request.getTerm());
        if (request.hasPreVote()) {
            return Optional.of(answer.setPreVoteGranted(true).build());
        }
        return request.hasVoteUnlessLed()
                ? Optional.of(answer.setVoteGranted(true).build())
                : Optional.empty();
    }

    /** Once it is a member, the one that is back gets requests of its own. */
    public boolean passesOn(Envelope request, RaftEngine engine) {
        return Envelopes.isRequest(request) && !isMember(engine);
    }

    public void receive(Envelope reply, RaftEngine engine) {
        boolean member = isMember(engine);
        if (member) {
            engine.receive(back, reply);
        }
        if (!member || reply.hasAppended()) {
            engine.receive(gone, reply);
        }
    }

    private boolean isMember(RaftEngine engine) {
        return engine.roster().getMembersList().contains(back);
    }
}
