package tidewell.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** One replica's view of a Raft group. Every call and every callback is on the replica's {@link Loop}. */
public interface ReplicatedLog {
    int NOBODY = -1;

    long term();

    /** The node believed to lead, or {@link #NOBODY}. */
    int leader();

    /** This replica leads, and has applied every entry of earlier terms. */
    boolean leads();

    /** This replica has passed the restart rule, and has applied all that was committed before it started. */
    boolean caughtUp();

    /** Its disk takes writes, what it holds gets committed, and it has applied what its leader had a moment ago. */
    default boolean keepsUp() {
        return true;
    }

    /** The nodes that hold a replica, voting or not. */
    List<Integer> members();

    /**
     * Appends an entry in the current term before returning. Entries commit in the order of their proposals.
     *
     * @return false if nothing was appended, so that the entry will never take effect
     */
    boolean propose(ByteString entry);

    /** The small entries that are proposed meanwhile share one write and one request, which leave when this returns. */
    default void together(Runnable proposals) {
        proposals.run();
    }

    /** Says true once this replica has applied all that was committed before the call, or false if it cannot tell. */
    void whenCurrent(Consumer<Boolean> then);

    /** Tries to make another replica the leader. */
    void handOver(int node);

    /** A leader whose disk lags then names its successor to this, which picks the moment for {@link #handOver}. */
    default void whenDiskLags(IntConsumer handOver) {}
}
