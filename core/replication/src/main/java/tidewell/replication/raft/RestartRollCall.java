package tidewell.replication.raft;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.replication.format.Ballot;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.LogEnd;
import tidewell.replication.format.LogItem;
import tidewell.replication.format.Standing;
import tidewell.replication.model.Lineup;
import tidewell.replication.model.RaftCodec;
import tidewell.replication.model.RaftGroup;
import tidewell.replication.model.RestartRule;
import tidewell.replication.storage.LogRecovery;
import tidewell.replication.storage.StoredState;
import tidewell.replication.storage.UnsentEntries;

/** Asks and answers under the {@link RestartRule}, and starts the {@link RaftEngine} once the rule is passed. */
public final class RestartRollCall {
    /** Running members call on a node several times in this. */
    private static final long LISTEN_MILLIS = 2_000;

    private final RaftEngine.Parts parts;
    private final LogLineage lineage;
    private final RandomGenerator random;
    private final RestartRule rule;

    /** It started with entries lost, and no person has accepted that. */
    private boolean damaged;

    private boolean acceptedDamage;
    private boolean mostAreDamaged;
    private List<Integer> stuckAhead = List.of();
    private List<Integer> aliveAtTheWord = List.of();

    private StoredState stored;
    private LogEnd storedEnd;
    private @Nullable RaftEngine engine;
    private boolean passed;

    public RestartRollCall(
            RaftEngine.Parts parts, LogRecovery.Found found, LogLineage lineage, RandomGenerator random) {
        this.parts = parts;
        this.lineage = lineage;
        this.random = random;
        stored = UnsentEntries.voided(found.stored(), parts.group().founders());
        storedEnd = stored.logEnd(parts.group().founders());
        damaged = found.damage().isPresent();
        rule = new RestartRule(parts.group().self(), found.ballot().getLostEntries(), random);
        rule.begin(standing().build());
        if (rule.alone() && !rule.noHistory()) {
            listen();
        }
    }

    /** There is none until the first round is complete. */
    public @Nullable RaftEngine engine() {
        return engine;
    }

    public Standing.Builder standing() {
        RaftGroup group = parts.group();
        return (engine == null ? stored.standing(group.founders()) : engine.standing())
                .setJoined(group.joined())
                .setDamaged(lacksEntries())
                .setCannotWrite(parts.store().cannotWrite());
    }

    public LogEnd logEnd() {
        return engine == null ? storedEnd : engine.logEnd();
    }

    public void expect(Lineup lineup) {
        rule.expect(lineup);
    }

    public void listen() {
        rule.listening(true);
        parts.loop().schedule(() -> rule.listening(false), LISTEN_MILLIS);
    }

    public void vouch(boolean acceptsALoss) {
        acceptedDamage |= acceptsALoss;
        damaged = false;
        if (engine != null) {
            engine.elections().acceptDamage();
            rule.passOverTheStuck();
        }
        aliveAtTheWord = List.copyOf(parts.presence().alive());
        finishRound();
    }

    /** It has had its word, and a peer that runs still has what it lacks. So it waits for a leader, and a second word changes nothing. */
    public boolean awaitsOnlyALeader() {
        return engine != null
                && !aliveAtTheWord.isEmpty()
                && !damaged
                && stuckAhead.isEmpty()
                && engine.elections().hasFloorWithin(rule.outcome().floor())
                && rule.answered().stream()
                        .allMatch(node -> node == parts.group().self() || aliveAtTheWord.contains(node));
    }

    /** The founders stay what every replica takes them for, and the first entry is a roster of this replica alone. */
    public boolean foundAlone() {
        if (passed || !rule.noHistory()) {
            return false;
        }
        int term = rule.outcome().term() + 1;
        List<Integer> self = List.of(parts.group().self());
        var roster = LogItem.newBuilder()
                .setIndex(1)
                .setTerm(term)
                .setRoster(RaftCodec.roster(1, self, self))
                .build();
        parts.store().ballot(Ballot.newBuilder().setTerm(term).build());
        parts.store().append(roster);
        parts.store().committed(roster.getIndex());
        stored = new StoredState(term, Optional.empty(), List.of(roster), roster.getIndex());
        storedEnd = stored.logEnd(self);
        rule.begin(standing().build());
        finishRound();
        return true;
    }

    public List<Integer> waitingFor() {
        return passed && engine == null ? List.of() : rule.waitingFor();
    }

    /** As of the last full round: see {@link RestartRule#stuckAhead}. */
    public List<Integer> stuckAhead() {
        return stuckAhead;
    }

    /** It is known to have lost entries, and has yet to get them back. */
    public boolean lacksEntries() {
        return damaged && mustAsk();
    }

    /** No peer can be relied on to have them. */
    public boolean beyondRepair() {
        return lacksEntries() && (passed ? mostAreDamaged : rule.damagedAndAlone());
    }

    /**
     * A replica asks on while it is behind, because the entry that set its floor may have been lost before it was
     * committed.
     */
    public boolean mustAsk() {
        return engine == null
                || !engine.elections().reachesFloor()
                || engine.elections().doubtsFloor();
    }

    public void heard(int node, long lineupVersion) {
        rule.noticed(node, lineupVersion);
    }

    public void forked(int node) {
        rule.forked(node);
    }

    public void tick() {
        // A peer that restarts may come back with less than it answered.
        if (!aliveAtTheWord.stream().allMatch(parts.presence()::alive)) {
            aliveAtTheWord = List.of();
        }
        if (mustAsk()) {

            if (rule.complete()) {
                finishRound();
            }
            rule.forgetThoseLetGo(parts.presence().alive());
            rule.toAsk(parts.presence().alive()).forEach(node -> ask(node, nonce()));
        }
    }

    public long nonce() {
        return rule.nonce();
    }

    public void ask(int node, long nonce) {
        parts.sender().send(node, Envelope.newBuilder().setAskWithNonce(nonce).build());
    }

    public void answer(int asker, long nonce) {
        Standing.Builder own = standing().setNonce(nonce);
        tell(asker, own);
        if (engine != null && engine.leads() && !own.getLatest().getVotersList().contains(asker)) {
            engine.confirmCommitIndex(_ -> excuseIfNoVoter(asker, standing().setNonce(nonce)));
        }
    }

    /** For the replica that a {@link StandInVoter} rests on, which must not wait for those that were given up. */
    public void excuse(int asker, long nonce) {
        tell(asker, standing().setNonce(nonce).setAskerHasNoVote(true));
    }

    public void answered(int node, Standing standing) {
        rule.heard(node, standing);
        if (rule.complete()) {
            finishRound();
        }
    }

    private void excuseIfNoVoter(int asker, Standing.Builder own) {
        if (!own.getCommitted().getVotersList().contains(asker)
                && !own.getLatest().getVotersList().contains(asker)) {
            tell(asker, own.setAskerHasNoVote(true));
        }
    }

    private void tell(int asker, Standing.Builder own) {
        parts.sender().send(asker, Envelope.newBuilder().setStanding(own).build());
    }

    private void finishRound() {
        RestartRule.Outcome outcome = rule.outcome();
        mostAreDamaged = outcome.mostDamaged();
        stuckAhead = rule.stuckAhead();
        if (engine != null) {
            engine.elections().heardAgain(outcome);
            rule.begin(standing().build());
        } else if (!passed) {
            passed = true;
            if (storedEnd.getIndex() == 0 && !rule.noHistory() && !parts.store().holdsUnfinishedCopy()) {
                parts.store().beginCopy();
            }
            whenFitToStart(() -> {
                engine = new RaftEngine(parts, stored, outcome, damaged, new Random(random.nextLong()));
                engine.start(stored.committedIndex());
                stored = StoredState.NOTHING;
                rule.begin(standing().build());
            });
        }
    }

    /** MicroRaft makes a sole voter leader as it starts, and commits all that it has read, so that must be durable. */
    private void whenFitToStart(Runnable start) {
        if (rule.noHistory() && parts.group().foundsAlone()) {
            lineage.found(start);
        } else if (rule.alone()) {
            lineage.branch(rule.answered(), List.of(), storedEnd, start);
        } else if (acceptedDamage && rule.mostHaveAnswered()) {
            // With fewer, this one may only be cut off, and would keep out a sound majority.
            lineage.branchAfterDamage(rule.answered(), rule.outcome().floor(), start);
        } else if (rule.noHistory() && parts.group().era() > 0) {
            lineage.foundAgain(start);
        } else if (standing().getLatest().getVotersCount() == 1) {
            parts.store().whenDurable(start);
        } else {
            start.run();
        }
    }
}
