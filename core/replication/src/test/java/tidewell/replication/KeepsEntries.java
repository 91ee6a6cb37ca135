package tidewell.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.StateMachine;

/** A state machine whose state is the entries that it has applied. */
class KeepsEntries implements StateMachine {
    final List<ByteString> applied = new ArrayList<>();

    @Override
    public void appended(long term, ByteString entry) {}

    @Override
    public void apply(long term, ByteString entry) {
        applied.add(entry);
    }

    @Override
    public List<ByteString> snapshot() {
        return List.copyOf(applied);
    }

    @Override
    public void restore(List<ByteString> chunks) {
        applied.clear();
        applied.addAll(chunks);
    }
}
