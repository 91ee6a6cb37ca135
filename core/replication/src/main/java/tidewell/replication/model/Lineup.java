package tidewell.replication.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The members that a group should have.
 *
 * @param voters those that should vote, whether they run or not
 * @param learners those that get the log and are not promoted yet. One that votes already keeps its vote.
 * @param leavers those that may go even while one of the voters is away. Any other that is not listed goes only once
 *     all of the voters vote.
 * @param version rises with each change, so that a replica can tell from its peers that it has missed one
 */
public record Lineup(List<Integer> voters, List<Integer> learners, List<Integer> leavers, long version) {
    public static Lineup of(List<Integer> voters) {
        return new Lineup(List.copyOf(voters), List.of(), List.of(), 0);
    }

    /** For a leader that has missed a change: it goes on mending the group, but lets none of these go. */
    public Lineup keeping(List<Integer> present) {
        var kept = Stream.concat(learners.stream(), present.stream().filter(node -> !voters.contains(node)));
        return new Lineup(voters, kept.distinct().toList(), List.of(), version);
    }

    public List<Integer> members() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }
}
