package tidewell.settlement.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tidewell.input.InputException;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.ShardHead;

/** One pool's folder in a backup, checked with those of its shards. {@code head} is the link of its last segment. */
record Backup(SegmentFolder folder, Link head, List<ShardHead> shardHeads, List<Shard> shards) {
    static final String SETTINGS = "pool.csv";
    static final String UNITS = "units.csv";

    /** By pool name. */
    static List<Backup> readAll(Path root) throws IOException {
        var pools = new ArrayList<Backup>();
        for (SegmentFolder folder : SegmentFolder.allIn(root)) {
            String name = folder.path().getFileName().toString();
            if (Shards.poolOf(name).equals(name)) {
                pools.add(read(folder.path()));
            }
        }
        if (pools.isEmpty()) {
            throw new InputException(root + " is not a backup: name a folder that `tidewell backup` wrote");
        }
        return pools;
    }

    private static Backup read(Path pool) throws IOException {
        for (String table : List.of(SETTINGS, UNITS)) {
            if (!Files.isRegularFile(pool.resolve(table))) {
                throw new InputException(
                        pool.resolve(table) + " is missing: name a folder that `tidewell backup` finished");
            }
        }
        var folder = new SegmentFolder(pool);
        if (folder.numbers().getCount() == 0 && !Files.exists(pool.resolve(Checkpoint.FILE))) {
            return new Backup(folder, Link.origin(pool.getFileName().toString()), List.of(), List.of());
        }
        try {
            List<ChainAudit.Result> results = PoolAudit.check(folder, List.of(), false);
            if (results.stream().anyMatch(result -> result.withheld() > 0)) {
                throw new AuditFailure("some segments lack their owners");
            }
            Link head = results.getFirst().head();
            Contents newest = folder.open(head.number()).contents();
            if (newest.getShardsCount() > 0 && !Files.exists(pool.resolve(Checkpoint.FILE))) {
                throw new AuditFailure(Checkpoint.FILE + " is missing");
            }
            return new Backup(
                    folder, head, newest.getShardsList(), newest.getSettings().getShardsList());
        } catch (AuditFailure failure) {
            throw new InputException(
                    pool + ": " + failure.getMessage() + ". Nothing was restored: use another copy of that file",
                    failure);
        }
    }

    String pool() {
        return folder.path().getFileName().toString();
    }

    byte[] table(String name) throws IOException {
        return Files.readAllBytes(folder.path().resolve(name));
    }

    long units() throws IOException {
        return Files.readAllLines(folder.path().resolve(UNITS)).size() - 1L;
    }

    /** The cluster that signed this has no record of the pool but the one in this backup. */
    boolean accountsFor(Checkpoint checkpoint) {
        return checkpoint.segments() == 0 || checkpoint.head().equals(head.hash());
    }
}
