package tidewell.protocol;

import com.google.protobuf.ByteString;
import java.util.List;

/** What a {@link ReplicatedLog} drives, on the replica's {@link Loop}, and never from inside a call to the log. */
public interface StateMachine {
    /**
     * An entry has reached this replica's log and may yet be overwritten. It comes before the entry is applied, and
     * is left out for entries read back from disk or covered by a snapshot.
     */
    void appended(long term, ByteString entry);

    /** An entry is committed: a majority has it on disk. {@code term} is the term that it was appended in. */
    void apply(long term, ByteString entry);

    /** The whole state, in chunks that are equal on every replica at this point of the log. */
    List<ByteString> snapshot();

    /** Replaces the whole state. */
    void restore(List<ByteString> chunks);
}
