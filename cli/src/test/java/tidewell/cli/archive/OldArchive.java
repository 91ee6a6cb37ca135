package tidewell.cli.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Revision;

/**
 * Writes 60 days of a pool's segments, as many as the largest pool of 60,000 units seals but with 20 units in each.
 * The argument is the pool's folder. The commands that time it are in journal/decisions/old-archives.md.
 */
public final class OldArchive {
    private static final int SEGMENTS = 104_000;
    private static final int UNITS = 20;
    private static final int EPOCHS = 25;
    /** 2026-11-01T00:00Z. */
    private static final long START_MICROS = 1_793_491_200_000_000L;

    private OldArchive() {}

    public static void main(String[] arguments) throws IOException {
        var folder = new SegmentFolder(Files.createDirectories(Path.of(arguments[0])));
        var names = Names.newBuilder();
        IntStream.range(0, UNITS).forEach(unit -> names.addUnits("u" + unit).addOwners(""));
        Block block = rows();
        Link head = Link.origin("p01");
        while (head.number() < SEGMENTS) {
            Contents contents = contents(head.number() * EPOCHS + 1);
            var revisions = Revisions.of(contents.getRevisionsList());
            var draft =
                    new Draft(contents, revisions, Evidence.getDefaultInstance(), _ -> names.build(), List.of(block));
            var hasher = new SegmentHasher(draft);
            head = new Link(
                    "p01",
                    head.number() + 1,
                    head.hash(),
                    head.throughStamp(),
                    revisions.stamps()[EPOCHS - 1],
                    head.throughStamp() + 1,
                    revisions.proposedMicros()[0],
                    revisions.proposedMicros()[EPOCHS - 1],
                    block.rows(),
                    hasher.contents(),
                    new MerkleTree(hasher.digests().leaves()).root());
            Files.write(folder.file(head.number()), SegmentFile.encode(head, draft));
        }
    }

    private static Block rows() {
        Block block = Block.allocate(
                IntStream.rangeClosed(0, UNITS).map(unit -> unit * EPOCHS).toArray());
        for (int row = 0; row < block.rows(); row++) {
            block.revision()[row] = row % EPOCHS;
            block.setpointWatts()[row] = 1_000;
            block.holdMillis()[row] = 4_000;
            block.setRecord(row, false, 1_000, 2_000);
        }
        return block;
    }

    private static Contents contents(long firstEpoch) {
        var contents = Contents.newBuilder().setSettings(Pools.defaults("p01", 100_000));
        for (long epoch = firstEpoch; epoch < firstEpoch + EPOCHS; epoch++) {
            long micros = START_MICROS + (epoch - 1) * 2_000_000;
            contents.addRevisions(Revision.newBuilder()
                    .setToken(1)
                    .setAllocation(Allocation.newBuilder()
                            .setEpoch(epoch)
                            .setTargetW(UNITS * 1_000)
                            .setDueUs(micros)
                            .setProposedUs(micros)));
        }
        return contents.build();
    }
}
