package tidewell.replication.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.StateMachine;
import tidewell.replication.model.Position;

class ApplierTest {
    private static final class Broken implements StateMachine {
        @Override
        public void appended(long term, ByteString entry) {}

        @Override
        public void apply(long term, ByteString entry) {
            throw new IllegalStateException("half applied");
        }

        @Override
        public List<ByteString> snapshot() {
            return List.of();
        }

        @Override
        public void restore(List<ByteString> chunks) {}
    }

    @Test
    void aFailureInsideRaftsStepIsThrownAgainAfterIt() {
        var applier = new Applier(new Broken());
        applier.committed(new Position(1, 1), ByteString.EMPTY);

        assertThatThrownBy(applier::snapshotPieces).hasMessage("half applied");
        assertThatThrownBy(applier::drain).hasMessage("half applied");
    }
}
