package tidewell.replication.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.replication.format.Roster;
import tidewell.replication.model.Lineup;

/**
 * A leader's next step from the roster that it has toward the one that is wanted. A step changes one node, new voters
 * come before old ones go, and no step leaves the group without a live majority.
 *
 * @param alive the node was heard just now
 * @param current the node holds the log, or all but its last moments
 * @param dead its process is gone, or it has long been silent
 * @param commitsWithoutTheDead an entry was appended and committed since a voter died
 */
record Membership(
        int self,
        Roster roster,
        Lineup wanted,
        Predicate<Integer> alive,
        Predicate<Integer> current,
        Predicate<Integer> dead,
        boolean commitsWithoutTheDead) {
    sealed interface Step {
        record Change(List<Integer> members, List<Integer> voters) implements Step {}

        record HandOver(int node) implements Step {}
    }

    /** No step is due until a node that is wanted comes, or a member dies. */
    static boolean lacksOnlyNewcomers(Roster roster, Lineup wanted) {
        return wanted.voters().isEmpty()
                || roster.getMembersList().stream()
                        .allMatch(node -> !wanted.leavers().contains(node)
                                && (wanted.voters().contains(node)
                                        ? roster.getVotersList().contains(node)
                                        : wanted.learners().contains(node)));
    }

    Optional<Step> next() {
        if (wanted.voters().isEmpty()) {
            return Optional.empty();
        }
        return dropLearner()
                .or(this::promote)
                .or(this::addLearner)
                .or(this::dropVoter)
                .or(this::dropDeadVoter);
    }

    private Optional<Step> dropLearner() {
        return learners()
                .filter(dead.or(node -> !wanted.members().contains(node)))
                .findFirst()
                .map(this::without);
    }

    private Optional<Step> promote() {
        return learners()
                .filter(alive.and(current).and(wanted.voters()::contains))
                .findFirst()
                .map(node -> new Step.Change(roster.getMembersList(), plus(roster.getVotersList(), node)));
    }

    /** Only a node that runs is added, since every restart waits for every member. */
    private Optional<Step> addLearner() {
        return wanted.members().stream()
                .filter(alive.and(dead.negate())
                        .and(node -> !roster.getMembersList().contains(node)))
                .findFirst()
                .map(node -> new Step.Change(plus(roster.getMembersList(), node), roster.getVotersList()));
    }

    private Optional<Step> dropVoter() {
        List<Integer> voters = roster.getVotersList();
        Optional<Integer> leaving =
                voters.stream().filter(node -> node != self && mayGo(node)).min(Comparator.comparing(alive::test));
        if (leaving.isPresent()) {
            return leaving.filter(node -> hasLiveMajority(minus(voters, node))).map(this::without);
        }
        return mayGo(self)
                ? wanted.voters().stream()
                        .filter(alive.and(current).and(voters::contains))
                        .findFirst()
                        .map(Step.HandOver::new)
                : Optional.empty();
    }

    /** A leaver waits for every wanted voter that runs, and leaves a commit as hard as it is among all of those. */
    private boolean mayGo(int voter) {
        List<Integer> voters = roster.getVotersList();
        List<Integer> missing =
                wanted.voters().stream().filter(node -> !voters.contains(node)).toList();
        if (missing.isEmpty()) {
            return !wanted.members().contains(voter);
        }
        return wanted.leavers().contains(voter)
                && missing.stream().noneMatch(alive)
                && (voters.size() - 1) / 2 >= wanted.voters().size() / 2;
    }

    /**
     * Every restart waits for every member, so a dead one leaves until it is back. Only an odd number of voters can lose one and still need as many for a commit, which is what the promises count on.
     */
    private Optional<Step> dropDeadVoter() {
        List<Integer> voters = roster.getVotersList();
        long others = voters.stream()
                .filter(node -> node != self)
                .filter(alive.and(current).and(dead.negate()))
                .count();
        if (!commitsWithoutTheDead || voters.size() % 2 == 0 || others < voters.size() / 2) {
            return Optional.empty();
        }
        return voters.stream()
                .filter(node -> node != self)
                .filter(dead)
                .findFirst()
                .map(this::without);
    }

    private boolean hasLiveMajority(List<Integer> voters) {
        return voters.stream().filter(alive.or(node -> node == self)).count() > voters.size() / 2;
    }

    private Stream<Integer> learners() {
        return roster.getMembersList().stream()
                .filter(node -> !roster.getVotersList().contains(node));
    }

    private Step without(int node) {
        return new Step.Change(minus(roster.getMembersList(), node), minus(roster.getVotersList(), node));
    }

    private static List<Integer> plus(List<Integer> nodes, int node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<Integer> minus(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
