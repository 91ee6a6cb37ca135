package tidewell.node.pool;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tidewell.catalog.directory.Placement;
import tidewell.protocol.Shards;
import tidewell.protocol.unit.Reports;
import tidewell.protocol.unit.Welcome;

/**
 * Which log steers each of a pool's buckets, at one version of the catalog.
 *
 * @param groupByBucket empty for a pool with one log
 * @param unfinishedPool the pool's own log, while it still has units to hand over to its shards
 */
record Routes(
        long version,
        long layoutVersion,
        Welcome directions,
        Welcome unsureDirections,
        List<String> groupByBucket,
        Optional<String> unfinishedPool) {
    static final Routes UNKNOWN =
            new Routes(-1, -1, Welcome.getDefaultInstance(), Welcome.getDefaultInstance(), List.of(), Optional.empty());

    static Routes of(long version, Placement pool) {
        List<String> groups = pool.settings().getShardsCount() == 0
                ? List.of()
                : pool.layout().buckets().stream()
                        .map(bucket -> Shards.group(pool.pool(), bucket.shard()))
                        .toList();
        return new Routes(
                version,
                pool.layout().version(),
                pool.directions(),
                pool.layout().unsureWelcome(pool.settings().getLeap()).build(),
                groups,
                Optional.of(pool.pool()).filter(groups::contains));
    }

    boolean sharded() {
        return !groupByBucket.isEmpty();
    }

    String groupOfSlot(int slot) {
        return groupByBucket.get(Math.floorMod(slot, groupByBucket.size()));
    }

    /** A message that is malformed goes to some log too, which tells its client. */
    String groupOfReports(ByteString payload) {
        CodedInputStream fields = payload.newCodedInput();
        try {
            for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
                if (tag == (Reports.SHARD_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT)) {
                    return groupOfSlot(fields.readUInt32());
                }
                fields.skipField(tag);
            }
            return groupOfSlot(0);
        } catch (IOException _) {
            return groupOfSlot(0);
        }
    }
}
