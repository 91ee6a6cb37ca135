package tidewell.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.Delta;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.NodeRow.Seat;
import tidewell.catalog.wire.Poll;
import tidewell.catalog.wire.PoolRow;

class MixedReleasesTest {
    private static final Poll OLD = Poll.getDefaultInstance();
    private static final Poll NEW =
            Poll.newBuilder().setKnowsEnergySchedules(true).build();

    @Test
    void theFirstEnergyScheduleWaitsUntilEveryNodeIsHeardToFollowIt() {
        assertThatThrownBy(() -> load(Map.of(0, NEW, 1, OLD))).hasMessageContaining("nodes [1, 2] are older or down");
        assertThatCode(() -> load(Map.of(0, NEW, 1, NEW, 2, NEW))).doesNotThrowAnyException();
    }

    /** Its leader goes on only once the newcomer votes. */
    @Test
    void aCopyThatTheReleaseBeforeBeganGivesTheNewcomerItsVote() {
        var pool = PoolRow.newBuilder()
                .addAllReplicas(List.of(0, 1, 2))
                .setMove(Move.newBuilder().setNode(3).setReplaces(2));

        assertThat(Lineups.of(pool.build()).voters()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aNewcomerWaitsForItsVoteOnlyIfNoMemberOfTheCatalogMayRunTheReleaseBefore() {
        var rows = Delta.newBuilder().setVersion(9);
        for (int id = 0; id < 5; id++) {
            rows.addNodesBuilder()
                    .setId(id)
                    .setSeat(id < 3 ? Seat.MEMBER : Seat.NONE)
                    .setStagesMoves(id < 4);
        }
        var blank = Directory.founding(List.of());
        assertThat(Mover.copyTo(3, blank.with(rows.build())).getWaits()).isTrue();
        assertThat(Mover.copyTo(4, blank.with(rows.build())).getWaits()).isFalse();

        rows.getNodesBuilder(1).clearStagesMoves();
        assertThat(Mover.copyTo(3, blank.with(rows.build())).getWaits()).isFalse();
    }

    @Test
    void aPlacementNamesTheReplicasThatMayRunTheReleaseBefore() {
        var rows = Delta.newBuilder().setVersion(9);
        for (int id = 0; id < 4; id++) {
            rows.addNodesBuilder().setId(id).setStagesMoves(id < 2);
        }
        PoolRow pool = PoolRow.newBuilder().addAllReplicas(List.of(0, 1, 2)).build();

        assertThat(Directory.founding(List.of())
                        .with(rows.build())
                        .placement(pool)
                        .notUpgraded())
                .containsExactly(2);
    }

    private static void load(Map<Integer, Poll> polls) {
        var nodes = IntStream.range(0, 3)
                .mapToObj(id -> new NodeAddress(id, "host" + id, 1, 2, 3))
                .toList();
        ScheduleEditor.requireAllCanFollow(
                Directory.founding(nodes), new Census(0, polls, Map.of(), Map.of(), List.of()));
    }
}
