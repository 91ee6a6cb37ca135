package tidewell.settlement.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Revision;

/** Release 0.6.0 sealed any number of records of no command. Here the unit has one, in the first of two revisions. */
class InventedRecordsTest {
    @Test
    void aScanHoldsOnlyThoseThatCanBearOnACommand(@TempDir Path root) throws IOException {
        var records = Deliveries.newBuilder();
        for (long stamp = Stamp.of(1, 0); stamp < Stamp.of(3, 0); stamp++) {
            records.addSlots(0)
                    .addStamps(stamp)
                    .addDeliveredW(0)
                    .addInForceMs(0)
                    .addFirstSinceBoot(false);
        }
        List<Revision> revisions = List.of(revision(1), revision(2));
        var draft = new Draft(
                Contents.newBuilder().addAllRevisions(revisions).build(),
                Revisions.of(revisions),
                Evidence.newBuilder().setRecords(records).build(),
                _ -> Names.getDefaultInstance(),
                List.of(Block.allocate(new int[] {0, 1})));
        var link = new Link("p", 1, Hash.ZERO, 0, Stamp.of(2, 0), 1, 0, 0, 0, Hash.ZERO, Hash.ZERO);
        var folder = new SegmentFolder(root);
        folder.write(SegmentFolder.fileName(1), SegmentFile.encode(link, draft));

        var held = new ArrayList<Long>();
        new Scan(Chain.in(folder), Optional.empty(), Selection.ALL).slices(part -> {
            part.late().forEach(late -> held.addAll(late.records().getStampsList()));
            return _ -> {};
        });

        assertThat(held.size()).isEqualTo(2);
        assertThat(held).containsExactly(Stamp.of(1, 0), Stamp.of(1, 1));
    }

    private static Revision revision(long epoch) {
        return Revision.newBuilder()
                .setAllocation(Allocation.newBuilder().setEpoch(epoch))
                .build();
    }
}
