package tidewell.settlement.proof;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tidewell.settlement.ledger.ShardNotes;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.ShardHead;

/** Checks a pool's folder and those of its shards against each other and against checkpoints. */
public final class PoolAudit {
    private PoolAudit() {}

    /**
     * @param kept checked beside the folder's own. Those of other pools are passed over
     * @return a result for the pool's own chain, and then one for each shard that has segments
     */
    public static List<ChainAudit.Result> check(SegmentFolder folder, List<Checkpoint> kept, ChainAudit.Scope scope)
            throws IOException {
        ChainAudit.Result own = ChainAudit.check(folder, scope);
        List<Checkpoint> trusted = kept.stream()
                .filter(checkpoint -> checkpoint.pool().equals(own.head().pool()) || !checkpoint.isSignedByItsKey())
                .toList();
        var checkpoints = new ArrayList<>(trusted);
        Path beside = folder.path().resolve(Checkpoint.FILE);
        if (scope instanceof ChainAudit.Scope.Excerpt || Files.exists(beside)) {
            Checkpoint stored = Checkpoint.read(beside);
            // A backup's may be of an update that fetched its segments, and was cut short before it listed them.
            if (stored.segments() <= own.head().number() || stored.segments() > folder.highest()) {
                checkpoints.add(stored);
            }
        }
        for (Checkpoint checkpoint : checkpoints) {
            compare(own.chain(), own.first(), checkpoint);
        }
        checkGuarantors(own, trusted.isEmpty() ? checkpoints : trusted);
        var results = new ArrayList<>(List.of(own));
        // A node holds only some of a pool's shards, and has no checkpoint in its folder.
        if (!checkpoints.isEmpty() || scope instanceof ChainAudit.Scope.Listed) {
            results.addAll(checkShards(folder, own.chain(), checkpoints, scope));
        }
        return results;
    }

    /** Checks only that the pool's own folder ends where the checkpoint does. */
    public static void checkHead(SegmentFolder folder, Checkpoint checkpoint) throws IOException {
        compare(Chain.in(folder), checkpoint.segments(), checkpoint);
    }

    public static void checkHead(SegmentFolder folder, ShardHead head) throws IOException {
        ChainAudit.compare(
                Chain.in(folder),
                head.getSegments(),
                head.getSegments(),
                Hash.from(head.getHead()),
                "its pool's chain");
    }

    private static void compare(Chain chain, long first, Checkpoint checkpoint) throws IOException {
        if (!checkpoint.isSignedByItsKey()) {
            throw new AuditFailure(name(checkpoint) + " is altered: its signature is wrong");
        }
        long number = checkpoint.segments();
        ChainAudit.compare(chain, first, number, checkpoint.head(), name(checkpoint));
        if (first == 1
                && !Checkpoint.topTree(chain.asOf(number).tree().root(), checkpoint.shards())
                        .root()
                        .equals(checkpoint.tree())) {
            throw ChainAudit.altered(number, name(checkpoint));
        }
    }

    private static void checkGuarantors(ChainAudit.Result own, List<Checkpoint> checkpoints) throws AuditFailure {
        if (!checkpoints.stream().map(Checkpoint::key).toList().containsAll(own.guarantors())) {
            throw new AuditFailure(
                    "some segments lack their owners, and their rows are signed by a key that is in none of the checkpoints. If the pool was restored, add a --checkpoint from after that");
        }
    }

    private static List<ChainAudit.Result> checkShards(
            SegmentFolder folder, Chain own, List<Checkpoint> checkpoints, ChainAudit.Scope scope) throws IOException {
        List<ShardHead> noted = own.open(own.head().number()).isStub() ? List.of() : PoolRecord.shardHeads(own);
        for (Checkpoint checkpoint : checkpoints) {
            if (!ShardNotes.cover(noted, checkpoint.shards())) {
                throw new AuditFailure(
                        "segment " + own.head().number() + " lacks shards that " + name(checkpoint) + " vouches for");
            }
        }
        var results = new ArrayList<ChainAudit.Result>();
        for (ShardHead head : noted) {
            if (head.getSegments() > 0) {
                try {
                    results.add(checkShard(folder.ofShard(head.getName()), head, checkpoints, scope));
                } catch (AuditFailure failure) {
                    throw new AuditFailure("in " + head.getName() + ", " + failure.getMessage());
                }
            }
        }
        return results;
    }

    private static ChainAudit.Result checkShard(
            SegmentFolder folder, ShardHead noted, List<Checkpoint> checkpoints, ChainAudit.Scope scope)
            throws IOException {
        ChainAudit.Result result = ChainAudit.check(folder, scope);
        ChainAudit.compare(
                result.chain(), result.first(), noted.getSegments(), Hash.from(noted.getHead()), "its pool's chain");
        checkGuarantors(result, List.of());
        for (Checkpoint checkpoint : checkpoints) {
            for (ShardHead vouched : checkpoint.shards()) {
                if (vouched.getName().equals(noted.getName())) {
                    ChainAudit.compare(
                            result.chain(),
                            result.first(),
                            vouched.getSegments(),
                            Hash.from(vouched.getHead()),
                            name(checkpoint));
                }
            }
        }
        return result;
    }

    private static String name(Checkpoint checkpoint) {
        return "the checkpoint of " + checkpoint.segments() + " segments";
    }
}
