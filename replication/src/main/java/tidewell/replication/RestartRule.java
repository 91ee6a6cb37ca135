package tidewell.replication;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import tidewell.replication.format.Roster;
import tidewell.replication.format.Standing;

/**
 * What a starting replica must learn before it takes part. Its disk may be empty or old, and it cannot tell. Whatever
 * it promised before, it promised to some other member, so it asks them all.
 */
final class RestartRule {
    /** The replica never votes in {@code term}, and supports only candidates whose log reaches {@code floor}. */
    record Outcome(int term, Position floor) {}

    private final int self;
    private final RandomGenerator random;
    private final Map<Integer, Standing> answers = new TreeMap<>();
    private long nonce;

    RestartRule(int self, RandomGenerator random) {
        this.self = self;
        this.random = random;
    }

    static Standing.Builder standing(int term, Position last, Roster committed, Roster latest) {
        return Standing.newBuilder()
                .setTerm(term)
                .setLastTerm(last.term())
                .setLastIndex(last.index())
                .setCommitted(committed)
                .setLatest(latest);
    }

    /** Forgets all answers. The new nonce keeps out those that were given before now. */
    void begin(Standing own) {
        nonce = random.nextLong();
        answers.clear();
        answers.put(self, own);
    }

    long nonce() {
        return nonce;
    }

    void heard(int node, Standing standing) {
        if (standing.getNonce() == nonce) {
            answers.put(node, standing);
        }
    }

    /** The members that have not answered. */
    List<Integer> waitingFor() {
        return unanswered(members());
    }

    /** Others are asked too, because the members that this replica remembers may all have left. */
    List<Integer> toAsk(Collection<Integer> others) {
        Set<Integer> nodes = members();
        nodes.addAll(others);
        return unanswered(nodes);
    }

    /** Empty logs found a group, unless one of the replicas knows that it was founded before. */
    boolean complete() {
        boolean historyMissing = outcome().floor().equals(Position.START)
                && answers.values().stream().anyMatch(Standing::getJoined);
        return waitingFor().isEmpty() && !historyMissing;
    }

    Outcome outcome() {
        int term = answers.values().stream().mapToInt(Standing::getTerm).max().orElseThrow();
        Position floor = answers.values().stream()
                .map(answer -> new Position(answer.getLastTerm(), answer.getLastIndex()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return new Outcome(term, floor);
    }

    /** Those of the newest roster that anyone knows to be committed, and of every later one that may yet be. */
    private Set<Integer> members() {
        Roster committed = answers.values().stream()
                .map(Standing::getCommitted)
                .max(Comparator.comparingLong(Roster::getIndex))
                .orElseThrow();
        Set<Integer> members = new TreeSet<>(committed.getMembersList());
        answers.values().stream()
                .map(Standing::getLatest)
                .filter(latest -> latest.getIndex() > committed.getIndex())
                .forEach(latest -> members.addAll(latest.getMembersList()));
        return members;
    }

    private List<Integer> unanswered(Set<Integer> nodes) {
        return nodes.stream().filter(node -> !answers.containsKey(node)).toList();
    }
}
