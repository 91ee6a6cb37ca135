package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.TargetState;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Phase;

/** Each change of a target's state is in the log, with its time, aim, band and deadline. */
class TimelineTest {
    private static final long SECOND = 1_000_000;

    private final Bench bench = new Bench();

    @Test
    void aTargetIsFollowedRampedAndEnded() {
        bench.answer(0, 1, 40_000);
        bench.node(0).planner.revisionsDue = 1;
        bench.run(30_000);

        assertThat(bench.allocations())
                .extracting(TargetState::of)
                .startsWith(
                        new TargetState.Following(0),
                        new TargetState.Following(0),
                        new TargetState.Ramping(30_000),
                        new TargetState.Ramping(20_000),
                        new TargetState.Ramping(10_000),
                        new TargetState.Ended());
        assertThat(bench.allocations())
                .extracting(revision -> seconds(revision.getPhase().getSinceUs()))
                .startsWith(0L, 0L, 10L, 11L, 12L, 13L)
                .allMatch(second -> second <= 13);
        assertThat(bench.allocations())
                .allMatch(revision -> seconds(revision.getPhase().getUntilUs()) == 10);
    }

    @Test
    void aChangeOfBandDeadlineOrKeepIsLoggedAtOnceThoughNoSetpointMoves() {
        bench.answer(0, 1, 40_000);
        bench.run(5_000);
        var pool = Bench.POOL.toBuilder().setBandPct(5).setDeadlineMs(6_000).setKeepTargetMs(60_000);
        bench.nodes.forEach(node -> node.replica.define(2, pool.build(), Bench.UNITS));
        bench.run(3_000);

        assertThat(bench.allocations())
                .extracting(Allocation::getPhase)
                .extracting(
                        phase -> seconds(phase.getSinceUs()),
                        phase -> seconds(phase.getUntilUs()),
                        Phase::getBandW,
                        Phase::getDeadlineMs)
                .containsExactly(tuple(0L, 10L, 1_200.0, 4_000), tuple(5L, 60L, 2_000.0, 6_000));
    }

    @Test
    void revisionsOfAnEarlierReleaseAreGivenTheSameTimeline() {
        bench.answer(0, 1, 40_000);
        bench.run(2_000);
        bench.answer(0, 2, -20_000);
        bench.run(30_000);

        List<Allocation> derived = new ArrayList<>(List.of(Allocation.getDefaultInstance()));
        for (Allocation revision : bench.allocations()) {
            Allocation old = revision.toBuilder().clearPhase().clearRunOut().build();
            derived.add(Timeline.complete(old, Bench.POOL, derived.getLast()));
        }

        assertThat(derived.subList(1, derived.size())).isEqualTo(bench.allocations());
    }

    private long seconds(long wallMicros) {
        return (wallMicros - bench.allocations().getFirst().getDueUs()) / SECOND;
    }
}
