package tidewell.dispatch.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.replay.PlannerCheckpoint.Piece;

class PlannerCheckpointTest {
    @ParameterizedTest
    @ValueSource(strings = {"new", "newest!", "newer and longer"})
    void aNewPieceLeavesAloneTheOneThatAReplayHolds(String lessons) {
        var checkpoint = new PlannerCheckpoint();
        var older = new Piece(0, 2, ByteString.copyFromUtf8("earlier"), 1_000);
        var newer = new Piece(0, 3, ByteString.copyFromUtf8(lessons), 5_000);
        checkpoint.put(older);
        var held = checkpoint.piecesOf(0, 2);

        checkpoint.put(newer);

        assertThat(held).containsExactly(older);
        assertThat(checkpoint.pieceFrom(0)).contains(newer);
        assertThat(checkpoint.takenMillis(0)).contains(5_000L);
    }
}
