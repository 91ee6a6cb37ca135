package tidewell.protocol;

import java.util.List;
import java.util.stream.IntStream;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

/**
 * Where a pool's units link to, as one of its logs sees it. A unit's bucket is its slot modulo the number of buckets.
 * A majority of the owning log's replicas hold each bucket, so that any minority can fail and leave it a holder.
 *
 * @param replicas those of this log
 * @param poolReplicas those of the pool's own log
 */
public record Layout(long version, List<Holder> replicas, List<Holder> poolReplicas, List<Bucket> buckets) {
    /** A node, and the host:port at which units reach it. */
    public record Holder(int node, String address) {}

    /** @param shard whose units these are, or {@link Shards#NONE} if the pool's own log steers them */
    public record Bucket(int shard, List<Holder> holders) {
        /** Each turn begins with the next replica, which spreads the buckets of one log over all of them. */
        public static Bucket heldBy(int shard, List<Holder> replicas, int turn) {
            return new Bucket(
                    shard,
                    IntStream.rangeClosed(0, replicas.size() / 2)
                            .mapToObj(i -> replicas.get((turn + i) % replicas.size()))
                            .toList());
        }
    }

    /** A pool with one log has a bucket for each replica. */
    public Layout(long version, List<Holder> replicas) {
        this(
                version,
                replicas,
                replicas,
                IntStream.range(0, replicas.size())
                        .mapToObj(turn -> Bucket.heldBy(Shards.NONE, replicas, turn))
                        .toList());
    }

    /** For a small pool among many. */
    public static Layout ofOneBucket(long version, List<Holder> replicas) {
        return new Layout(version, replicas, replicas, List.of(Bucket.heldBy(Shards.NONE, replicas, 0)));
    }

    public List<Holder> holdersOf(int bucket) {
        return buckets.get(bucket).holders();
    }

    /** Units keep the highest version that they have heard, so after a restore it must leap as the tokens do. */
    public Welcome.Builder welcome(long leap) {
        var welcome = Welcome.newBuilder().setLayoutVersion(leap + version);
        for (Bucket bucket : buckets) {
            var addresses = bucket.holders().stream().map(Holder::address).toList();
            welcome.addShards(ShardHolders.newBuilder().addAllAddresses(addresses));
        }
        return welcome;
    }

    /**
     * For admissions by a node that may be behind, since their units may have later slots by now. It has the lowest
     * version since the restore, so it replaces no slot that a current node has given.
     */
    public Welcome.Builder unsureWelcome(long leap) {
        return welcome(leap).setLayoutVersion(leap);
    }
}
