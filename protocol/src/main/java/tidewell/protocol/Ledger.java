package tidewell.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;

/** Keeps a pool's record for good. It is part of the replicated state, and is called on the replica's loop. */
public interface Ledger {
    /**
     * Takes each committed entry that is not void, in order. After a restart they come again from the snapshot on.
     * Delivery records are only in {@code encoded}: see {@link LoggedRecords}.
     */
    void record(Entry entry, ByteString encoded);

    /** Asked of the coordinator about once a second. What it gives may come back as an entry's {@code ledger}. */
    Optional<ByteString> proposal();

    /** Takes each fresh report of one of this log's units. The row is good only during this call. */
    default void heard(ReportRow report) {}

    /** While they are left unread, a unit's silence says nothing of the unit. */
    default void leavesReportsUnread(boolean unread) {}

    /** The unit in this slot offers a record that is not taken, since the log sent it no such command or not so many. */
    default void refusedRecord(int slot) {}

    /** Whether it has something to file that needs a revision, which a log with no units left makes only on request. */
    default boolean awaitsRevision() {
        return false;
    }

    /** Its record is on none of its replicas, and waits for a restore. What such a log lacks may exist all the same. */
    default boolean isLost() {
        return false;
    }

    /** While it has none, records wait, and units repeat those that the log's queue cannot hold. */
    default boolean hasRoomForRecords() {
        return true;
    }

    /** Why the pool must take no new target, while its record has no room for one. */
    default Optional<String> refusal() {
        return Optional.empty();
    }

    /** Added to each term to make a token. A pool restored from a backup has a new log, and its units do not. */
    default long tokenBase() {
        return 0;
    }

    /** New epochs lie above this, for the same reason. */
    default long epochBase() {
        return 0;
    }

    /**
     * Among the commands that a restore brought, the stamp of one to this slot that is no later than {@code stamp}, or
     * else of the slot's first, or else {@link Long#MAX_VALUE}. Empty while that is being looked up: ask again.
     */
    default OptionalLong restoredCommand(int slot, long stamp) {
        return OptionalLong.of(Long.MAX_VALUE);
    }

    /** The order that overrode the operator at the end of the record which a restore brought, if any did. */
    default Order restoredOrder() {
        return Order.getDefaultInstance();
    }

    /** Those that this record had declared ahead. */
    default Declarations restoredBaselines() {
        return Declarations.getDefaultInstance();
    }

    /** See {@link StateMachine#snapshot}. It covers all that is not yet sealed on a majority. */
    List<ByteString> snapshot();

    void restore(List<ByteString> chunks);
}
