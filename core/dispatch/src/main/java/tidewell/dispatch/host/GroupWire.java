package tidewell.dispatch.host;

import com.google.protobuf.ByteString;

/** Reaches the other logs of the same pool, on any node. Messages may be lost, late, repeated or reordered. */
@FunctionalInterface
public interface GroupWire {
    /**
     * Never blocks.
     *
     * @param shard whose replica it is for, or {@code Shards.NONE} for the pool's own
     */
    void send(int node, int shard, ByteString message);
}
