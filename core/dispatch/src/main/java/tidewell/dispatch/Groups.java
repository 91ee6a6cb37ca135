package tidewell.dispatch;

import java.util.List;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;

/** Which of its pool's logs a replica belongs to, and its way to the others. */
final class Groups {
    private final int shard;
    private final GroupWire wire;
    private List<Layout.Holder> poolReplicas = List.of();

    Groups(int shard, GroupWire wire) {
        this.shard = shard;
        this.wire = wire;
    }

    /** {@link Shards#NONE} in the pool's own log. */
    int shard() {
        return shard;
    }

    boolean isShard() {
        return shard != Shards.NONE;
    }

    void layout(Layout layout) {
        poolReplicas = layout.poolReplicas();
    }

    List<Layout.Holder> poolReplicas() {
        return poolReplicas;
    }

    void send(int node, int toShard, GroupMessage.Builder message) {
        wire.send(node, toShard, message.build().toByteString());
    }
}
