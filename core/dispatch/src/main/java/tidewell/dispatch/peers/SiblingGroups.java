package tidewell.dispatch.peers;

import java.util.List;
import tidewell.dispatch.host.GroupWire;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;

/** Which of its pool's logs a replica belongs to, and its way to the others. */
public final class SiblingGroups {
    private final int shard;
    private final GroupWire wire;
    private List<Layout.Holder> poolReplicas = List.of();

    public SiblingGroups(int shard, GroupWire wire) {
        this.shard = shard;
        this.wire = wire;
    }

    /** {@link Shards#NONE} in the pool's own log. */
    public int shard() {
        return shard;
    }

    public boolean isShard() {
        return shard != Shards.NONE;
    }

    public void layout(Layout layout) {
        poolReplicas = layout.poolReplicas();
    }

    public List<Layout.Holder> poolReplicas() {
        return poolReplicas;
    }

    public void send(int node, int toShard, GroupMessage.Builder message) {
        wire.send(node, toShard, message.build().toByteString());
    }
}
