package tidewell.replication;

import java.util.List;
import java.util.stream.Stream;

/**
 * The members that a group should have.
 *
 * @param voters those that should vote, whether they run or not
 * @param learners those that get the log and are not promoted yet. One that votes already keeps its vote.
 * @param leavers those that may go even while one of the voters is away. Any other that is not listed goes only once
 *     all of the voters vote.
 */
public record Lineup(List<Integer> voters, List<Integer> learners, List<Integer> leavers) {
    public static Lineup of(List<Integer> voters) {
        return new Lineup(List.copyOf(voters), List.of(), List.of());
    }

    public List<Integer> members() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }
}
