package tidewell.replication;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.protocol.ReplicatedLog;
import tidewell.replication.format.Envelope;
import tidewell.replication.format.Standing;

/**
 * A group removed a dead member, and then lost a voter before that one was back. Most replicas run, but only half of the
 * voters, so they can elect nobody. They must not go on by themselves: the silent voter may be starting on an old disk,
 * and rely on this roster. On a person's word that it is gone, this gives it a {@link StandIn}.
 */
final class Deadlock {
    /** A word that found nothing to do is not kept for some later deadlock. */
    private static final long WORD_KEPT_MILLIS = 10_000;

    private final int self;
    private final Presence presence;
    private final RaftTime time;
    private long wordUntilMillis;
    private Optional<StandIn> standIn = Optional.empty();

    Deadlock(int self, Presence presence, RaftTime time) {
        this.self = self;
        this.presence = presence;
        this.time = time;
    }

    /** The voters that it waits for, or none if it is not in this state. */
    List<Integer> waitingFor(Engine engine, List<Integer> wanted) {
        if (engine.leader() != ReplicatedLog.NOBODY) {
            return List.of();
        }
        List<Integer> voters = engine.roster().getVotersList();
        List<Integer> silent = voters.stream()
                .filter(node -> node != self && !presence.alive(node))
                .toList();
        boolean oneIsBack = wanted.stream().anyMatch(node -> !voters.contains(node) && presence.alive(node));
        return oneIsBack && voters.contains(self) && 2 * silent.size() == voters.size() ? silent : List.of();
    }

    void vouch() {
        wordUntilMillis = time.runMillis() + WORD_KEPT_MILLIS;
    }

    /** If the one that is back has the longer log, it was promoted after all, and can be elected as usual. */
    void answered(int node, Standing standing, Engine engine, List<Integer> wanted) {
        List<Integer> voters = engine.roster().getVotersList();
        if (time.runMillis() < wordUntilMillis
                && wanted.contains(node)
                && !voters.contains(node)
                && engine.last().reaches(new Position(standing.getLastTerm(), standing.getLastIndex()))) {
            waitingFor(engine, wanted).stream().findFirst().ifPresent(silent -> {
                wordUntilMillis = 0;
                standIn = Optional.of(new StandIn(silent, voters.size()));
            });
        }
    }

    boolean standsIn() {
        return standIn.isPresent();
    }

    void tick(Engine engine) {
        standIn = standIn.filter(
                it -> !presence.alive(it.node()) && engine.roster().getVotersCount() == it.voters());
    }

    void sent(int node, Envelope request, Consumer<Envelope> answered) {
        standIn.filter(it -> it.node() == node)
                .flatMap(it -> it.answer(request))
                .ifPresent(answered);
    }
}
