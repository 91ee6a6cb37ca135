package tidewell.verification.world;

import com.google.protobuf.ByteString;
import tidewell.protocol.StateMachine;
import tidewell.protocol.Wire;
import tidewell.replication.RaftLog;

/** What a process runs on top of its log. */
public interface Tenant extends StateMachine {
    @FunctionalInterface
    interface Factory<T extends Tenant> {
        T create(int node, Life life, Wire wire);
    }

    void start(RaftLog log);

    /** The other end of the tenant's own wire. */
    default void receive(int node, ByteString message) {}
}
