package tidewell.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.Move;
import tidewell.catalog.wire.PoolRow;

class StoredMoveTest {
    /** Up to 0.4.0 a newcomer got its vote as soon as it had the log, and the catalog may still hold such a move. */
    @Test
    void aNewcomerThatWasStoredAsAVoterKeepsItsVote() {
        var pool = PoolRow.newBuilder()
                .addAllReplicas(List.of(0, 1, 2))
                .setMove(Move.newBuilder().setNode(3).setReplaces(2));

        assertThat(Lineups.of(pool.build()).voters()).containsExactly(0, 1, 2, 3);
    }
}
