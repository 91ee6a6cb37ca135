package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import tidewell.common.InputException;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

/** A pool's record in a folder on this machine, with its shards' folders beside it. */
final class StoredRecord {
    private StoredRecord() {}

    static PoolRecord open(SegmentFolder folder, Question question) throws IOException {
        return open(folder, Chain.in(folder), question);
    }

    static PoolRecord open(SegmentFolder folder, Chain whole, Question question) throws IOException {
        SegmentFile newest = whole.open(whole.head().number());
        boolean sharded = !newest.isStub()
                && (newest.contents().getSettings().getShardsCount() > 0
                        || newest.contents().getShardsCount() > 0);
        if (sharded && !Files.exists(folder.path().resolve(Checkpoint.FILE))) {
            throw new InputException(folder.path()
                    + " is of a pool with shards, which no one node has all of: read a backup, or ask a node");
        }
        Chain own = question.cut(whole);
        return PoolRecord.sealed(own, sharded ? PoolRecord.shardHeads(own) : List.of(), head -> {
            SegmentFolder shard = folder.ofShard(head.getName());
            if (!Files.isDirectory(shard.path())) {
                throw new InputException(
                        shard.path() + " is missing: the pool's record needs the folders of all its shards");
            }
            return Chain.in(shard).asOf(head.getSegments());
        });
    }
}
