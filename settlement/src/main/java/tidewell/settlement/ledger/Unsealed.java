package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import tidewell.protocol.log.Entry;
import tidewell.settlement.wire.UnsealedEntry;

/**
 * A log entry that is not yet wholly in sealed segments. It is kept encoded, which is smaller and makes a snapshot
 * free of copying.
 *
 * @param seenMillis when this replica got it, which is no part of the replicated state
 */
record Unsealed(UnsealedEntry place, ByteString bytes, long seenMillis) {
    boolean isAllocation() {
        return place.hasProposedUs();
    }

    Entry parse() {
        try {
            return Entry.parseFrom(bytes);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("an entry that was encoded here does not parse", impossible);
        }
    }
}
