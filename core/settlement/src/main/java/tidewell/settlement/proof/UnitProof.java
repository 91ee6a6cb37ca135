package tidewell.settlement.proof;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidewell.input.InputException;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.UnitFinder;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.segment.UnitRecords;

/**
 * One unit's rows, with the hashes that tie them to a checkpoint, in the shape of its JSON. Of other units it holds
 * only salted hashes.
 */
public record UnitProof(String format, String checkpoint, String unit, List<Leaf> leaves) {
    private static final int MAX_SEGMENTS = 4_096;

    /**
     * All that one segment says of the unit.
     *
     * @param commands each is epoch, revision, proposed_us, setpoint_w, hold_ms, report, delivered_w, in_force_ms
     * @param late each is epoch, revision, report, delivered_w, in_force_ms
     */
    public record Leaf(
            String link,
            List<String> segmentPath,
            List<String> unitPath,
            String salt,
            String owner,
            List<long[]> commands,
            List<long[]> late) {}

    /** The scan is of this chain, and the checkpoint is of its head. */
    public static UnitProof of(String unit, Chain chain, Scan scan, Checkpoint checkpoint) throws IOException {
        var numbers = scan.segments();
        if (numbers.size() > MAX_SEGMENTS) {
            throw new InputException("this proof would span " + numbers.size() + " segments, and the limit is "
                    + MAX_SEGMENTS + ": ask for a shorter period");
        }
        MerkleTree segments = chain.tree();
        var finder = new UnitFinder(unit);
        var leaves = new ArrayList<Leaf>();
        for (long number : numbers) {
            SegmentFile file = scan.open(number);
            for (int slot : finder.slotsIn(file)) {
                var hasher = new SegmentHasher(file);
                leaves.add(new Leaf(
                        file.link().text(),
                        segments.path(Math.toIntExact(number - 1)),
                        new MerkleTree(hasher.digests().leaves()).path(slot),
                        hasher.saltOf(slot).toString(),
                        file.names(slot / Block.MAX_UNITS).getOwners(slot % Block.MAX_UNITS),
                        commands(file.revisions(), file.block(slot / Block.MAX_UNITS), slot % Block.MAX_UNITS),
                        late(file.evidence().getRecords(), slot)));
            }
        }
        if (leaves.isEmpty()) {
            throw new InputException("no sealed segment of this period has the unit '" + unit
                    + "': check its name and pool, or add seal=true");
        }
        return new UnitProof("tidewell-proof 1", checkpoint.text(), unit, leaves);
    }

    private static List<long[]> commands(Revisions revisions, Block block, int unit) {
        var rows = new ArrayList<long[]>();
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            long stamp = revisions.stamps()[block.revision()[row]];
            rows.add(new long[] {
                Stamp.epoch(stamp),
                Stamp.revision(stamp),
                revisions.proposedMicros()[block.revision()[row]],
                block.setpointWatts()[row],
                block.holdMillis()[row],
                block.report()[row],
                block.deliveredWatts()[row],
                block.inForceMillis()[row]
            });
        }
        return rows;
    }

    private static List<long[]> late(Deliveries records, int slot) {
        var rows = new ArrayList<long[]>();
        var range = UnitRecords.of(records, slot);
        for (int i = range.from(); i < range.to(); i++) {
            long stamp = records.getStamps(i);
            rows.add(new long[] {
                Stamp.epoch(stamp),
                Stamp.revision(stamp),
                Block.report(records.getFirstSinceBoot(i)),
                records.getDeliveredW(i),
                records.getInForceMs(i)
            });
        }
        return rows;
    }
}
