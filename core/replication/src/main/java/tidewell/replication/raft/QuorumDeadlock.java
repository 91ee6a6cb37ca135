package tidewell.replication.raft;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidewell.protocol.ReplicatedLog;
import tidewell.replication.format.Standing;
import tidewell.replication.liveness.NodePresence;
import tidewell.replication.liveness.RaftTime;
import tidewell.replication.liveness.RoundTrip;
import tidewell.replication.model.Position;

/**
 * A group removed a dead member, and then lost a voter before that one was back. Most replicas run, but only half of the
 * voters, so they can elect nobody. They must not go on by themselves: the lost voter may be starting on an old disk, and
 * rely on this roster, or may have gone on with a later one. On a person's word that it is gone, it gets a {@link StandInVoter}.
 */
public final class QuorumDeadlock {
    /** Beyond a round trip. An answer to an older question says too little of what its sender has done with the lost voters since. */
    private static final long FRESH_MILLIS = 1_000;

    /** More elections than the lost voters can have held unseen, so that no term, and no token, is used twice. */
    private static final int TERMS_SKIPPED = 1_000;

    private final int self;
    private final RaftTime time;
    private final RoundTrip roundTrip;
    private final long nonceAtTimeZero;
    private final NodePresence presence;
    private final LogLineage lineage;
    private final Map<Integer, Standing> standings = new TreeMap<>();
    private Optional<StandInVoter> standIn = Optional.empty();
    private boolean givingUp;

    /** @param nonceAtTimeZero random, so that no answer to another process counts */
    public QuorumDeadlock(
            int self,
            NodePresence presence,
            LogLineage lineage,
            RaftTime time,
            RoundTrip roundTrip,
            long nonceAtTimeZero) {
        this.roundTrip = roundTrip;
        this.nonceAtTimeZero = nonceAtTimeZero;
        this.time = time;
        this.self = self;
        this.presence = presence;
        this.lineage = lineage;
    }

    /** For a question that leaves now. It dates the answer, which may be long on its way. */
    public long nonce() {
        return nonceAtTimeZero + time.realMillis();
    }

    public void answered(int node, Standing standing) {
        if (isFresh(standing) && (!isFresh(node) || ageMillis(standing) <= ageMillis(standing(node)))) {
            standings.put(node, standing);
        }
    }

    /** The voters that would have to be given up. Only a replica that can be elected without them names any. */
    public List<Integer> lostVoters(RaftEngine engine, List<Integer> wanted) {
        List<Integer> voters = engine.roster().getVotersList();
        List<Integer> lost =
                voters.stream().filter(node -> node != self && !able(node)).toList();
        boolean stuck = engine.leader() == ReplicatedLog.NOBODY
                && !givingUp
                && voters.contains(self)
                && 2 * lost.size() == voters.size()
                && back(engine, wanted).isPresent()
                && Stream.concat(wanted.stream(), voters.stream())
                        .filter(node -> node != self && able(node))
                        .allMatch(this::isFresh)
                && others().noneMatch(node -> outranks(node, engine));
        return stuck ? lost : List.of();
    }

    /** Does nothing, and says so, unless every lost voter is among those that are gone. */
    public boolean giveUp(Collection<Integer> gone, RaftEngine engine, List<Integer> wanted) {
        List<Integer> lost = lostVoters(engine, wanted);
        if (lost.isEmpty() || !gone.containsAll(lost)) {
            return false;
        }
        var next = new StandInVoter(
                lost.getFirst(),
                back(engine, wanted).orElseThrow(),
                engine.roster().getVotersCount());
        engine.skipToTerm(TERMS_SKIPPED
                + others().mapToInt(node -> standing(node).getTerm()).reduce(engine.term(), Math::max));
        givingUp = true;
        lineage.branch(Stream.concat(Stream.of(self), others()).toList(), lost, engine.logEnd(), () -> {
            givingUp = false;
            standIn = Optional.of(next);
        });
        return true;
    }

    public Optional<StandInVoter> standIn(RaftEngine engine) {
        standIn = standIn.filter(it -> engine.roster().getVotersCount() == it.voters());
        return standIn;
    }

    /** Only an emptied disk lets a voter that was given up be heard again, and then it speaks for itself. */
    public void heard(int node) {
        standIn = standIn.filter(it -> it.gone() != node);
    }

    private Optional<Integer> back(RaftEngine engine, List<Integer> wanted) {
        return others().filter(node -> wanted.contains(node)
                        && !engine.roster().getVotersList().contains(node))
                .findFirst();
    }

    /** What a learner alone holds was never committed, unless it knows of a promotion that this replica missed. */
    private boolean outranks(int node, RaftEngine engine) {
        Standing theirs = standing(node);
        List<Integer> voters = engine.roster().getVotersList();
        return !engine.last().reaches(new Position(theirs.getLastTerm(), theirs.getLastIndex()))
                && (voters.contains(node) || !theirs.getLatest().getVotersList().equals(voters));
    }

    private boolean isFresh(int node) {
        return standings.containsKey(node) && isFresh(standing(node));
    }

    private boolean isFresh(Standing answer) {
        long ageMillis = ageMillis(answer);
        return ageMillis >= 0 && ageMillis <= FRESH_MILLIS + roundTrip.millis();
    }

    private long ageMillis(Standing answer) {
        return nonce() - answer.getNonce();
    }

    private Stream<Integer> others() {
        return standings.keySet().stream().filter(node -> node != self && able(node));
    }

    private boolean able(int node) {
        return presence.alive(node) && !standing(node).getCannotWrite();
    }

    private Standing standing(int node) {
        return standings.getOrDefault(node, Standing.getDefaultInstance());
    }
}
