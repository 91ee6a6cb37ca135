package tidewell.replication.raft;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import tidewell.protocol.StateMachine;
import tidewell.replication.model.Position;
import tidewell.replication.model.Snapshot;

/**
 * Holds calls to the state machine until Raft has finished its step. Followers are thus told of a commit before the
 * leader spends time applying it, and the state machine may propose from inside any call.
 */
public final class Applier {
    private final StateMachine machine;
    private final Deque<Runnable> calls = new ArrayDeque<>();
    private Position applied = Position.START;

    public Applier(StateMachine machine) {
        this.machine = machine;
    }

    void appended(int term, ByteString entry) {
        calls.add(() -> machine.appended(term, entry));
    }

    void committed(Position position, Object operation) {
        calls.add(() -> {
            applied = position;
            if (operation instanceof ByteString entry) {
                machine.apply(position.term(), entry);
            }
        });
    }

    void restore(Snapshot snapshot) {
        calls.add(() -> {
            applied = snapshot.position();
            machine.restore(Snapshot.join(snapshot.pieces()));
        });
    }

    /** This alone runs inside Raft's step, where a failure would only be logged. So it is thrown again after it. */
    List<ByteString> snapshotPieces() {
        try {
            drain();
            return Snapshot.cut(machine.snapshot());
        } catch (RuntimeException | Error failure) {
            calls.addFirst(() -> {
                throw failure;
            });
            throw failure;
        }
    }

    public void drain() {
        for (Runnable call = calls.poll(); call != null; call = calls.poll()) {
            call.run();
        }
    }

    public Position applied() {
        return applied;
    }
}
