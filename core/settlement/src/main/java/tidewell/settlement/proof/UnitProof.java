package tidewell.settlement.proof;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tidewell.common.InputException;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.query.ChainScan;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.ReadAhead;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.UnitFinder;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.segment.UnitCounters;
import tidewell.settlement.segment.UnitRecords;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.ShardHead;
import tidewell.web.Json;
import tools.jackson.core.JsonGenerator;

/**
 * One unit's rows, with the hashes that tie them to a checkpoint, as JSON. Of other units it holds only salted hashes.
 */
public final class UnitProof {
    /**
     * All that one segment says of the unit.
     *
     * @param commands each is epoch, revision, proposed_us, setpoint_w, hold_ms, report, delivered_w, in_force_ms
     * @param late each is epoch, revision, report, delivered_w, in_force_ms
     * @param seed what the salt is made from, with the counters if there are any
     * @param counters each is epoch, revision, marks, start_clock_ms, up_j, down_j, fall_up_j, fall_down_j, and
     *     doubt_j if the marks say so
     * @param timeInDoubt the epoch and revision of each command whose time may be wrong. No hash of a proof covers it
     */
    public record Leaf(
            String link,
            List<String> segmentPath,
            List<String> unitPath,
            String salt,
            String owner,
            List<long[]> commands,
            List<long[]> late,
            String seed,
            List<long[]> counters,
            List<long[]> timeInDoubt) {}

    private final String unit;
    private final JsonGenerator json;
    private final Checkpoint checkpoint;
    private boolean begun;

    private UnitProof(String unit, Checkpoint checkpoint, JsonGenerator json) {
        this.unit = unit;
        this.checkpoint = checkpoint;
        this.json = json;
    }

    /** The record is what the checkpoint vouches for. Memory does not grow with the rows. */
    public static void write(PoolRecord record, Selection selection, Checkpoint checkpoint, OutputStream out)
            throws IOException {
        String unit = selection.unit().orElseThrow(() -> new InputException("a proof is of one unit: name it"));
        var proof = new UnitProof(unit, checkpoint, Json.MAPPER.createGenerator(out));
        MerkleTree top = Checkpoint.topTree(record.own().chain().tree().root(), checkpoint.shards());
        List<String> shards =
                checkpoint.shards().stream().map(ShardHead::getName).toList();
        for (String log : record.logs()) {
            if (record.concerns(log, selection)) {
                proof.add(record.log(log), selection, top.path(shards.indexOf(log) + 1));
            }
        }
        if (!proof.begun) {
            throw new InputException("no sealed segment of this period has the unit '" + unit
                    + "': check its name and pool, or add seal=true");
        }
        proof.json.writeEndArray().writeEndObject().flush();
    }

    private void add(LogRecord log, Selection selection, List<String> topPath) throws IOException {
        var scan = new ChainScan(log, selection);
        MerkleTree segments = log.chain().tree();
        var finder = new UnitFinder(unit);
        var ahead = new ReadAhead<String>();
        for (long number : scan.segments()) {
            SegmentFile file = scan.open(number);
            List<String> path = Stream.concat(segments.path(Math.toIntExact(number - 1)).stream(), topPath.stream())
                    .toList();
            for (int slot : finder.slotsIn(file)) {
                ahead.add(() -> Json.MAPPER.writeValueAsString(leaf(file, slot, path)), this::write);
            }
        }
        ahead.finish();
    }

    private void write(String leaf) {
        if (!begun) {
            begun = true;
            json.writeStartObject()
                    .writeStringProperty("format", "tidewell-proof 1")
                    .writeStringProperty("checkpoint", checkpoint.text())
                    .writeStringProperty("unit", unit)
                    .writeArrayPropertyStart("leaves");
        }
        json.writeRawValue(leaf);
    }

    private static Leaf leaf(SegmentFile file, int slot, List<String> segmentPath) throws IOException {
        var hasher = new SegmentHasher(file);
        int index = slot / Block.MAX_UNITS;
        int unit = slot % Block.MAX_UNITS;
        Names names = file.names(index);
        Block block = file.block(index);
        var inBlock = new MerkleTree(hasher.leaves(index, names, block));
        Optional<MerkleTree> blocks = treeOfBlocks(file, index, inBlock.root());
        List<String> unitPath = blocks.isPresent()
                ? Stream.concat(inBlock.path(unit).stream(), blocks.get().path(index).stream())
                        .toList()
                : new MerkleTree(hasher.digests().leaves()).path(slot);
        Hash seed = hasher.seedOf(slot, names);
        var counters = UnitCounters.of(file.revisions(), block, file.evidence().getRecords(), slot);
        return new Leaf(
                file.link().text(),
                segmentPath,
                unitPath,
                SegmentHasher.saltOf(seed, counters).toString(),
                names.getOwners(unit),
                commands(file.revisions(), block, unit),
                late(file.evidence().getRecords(), slot),
                seed.toString(),
                counters.rows().stream().map(UnitProof::values).toList(),
                timeInDoubt(file.revisions(), block, unit));
    }

    private static List<long[]> timeInDoubt(Revisions revisions, Block block, int unit) {
        return Arrays.stream(block.revision(), block.starts()[unit], block.starts()[unit + 1])
                .filter(revisions::timeInDoubt)
                .mapToLong(revision -> revisions.stamps()[revision])
                .mapToObj(stamp -> new long[] {Stamp.epoch(stamp), Stamp.revision(stamp)})
                .toList();
    }

    private static long[] values(UnitCounters.Row row) {
        return LongStream.concat(
                        LongStream.of(Stamp.epoch(row.stamp()), Stamp.revision(row.stamp())),
                        Arrays.stream(row.values()).asLongStream())
                .toArray();
    }

    /** A block's leaves are a whole subtree. Format 1 does not store the other blocks' roots, and no hash guards them. */
    private static Optional<MerkleTree> treeOfBlocks(SegmentFile file, int index, Hash root) throws IOException {
        var roots = new ArrayList<Hash>();
        for (int block = 0; block < file.blocks(); block++) {
            ByteString stored =
                    block == index ? root.toByteString() : file.names(block).getRoot();
            if (stored.size() != Hash.BYTES) {
                return Optional.empty();
            }
            roots.add(Hash.from(stored));
        }
        return Optional.of(new MerkleTree(roots))
                .filter(tree -> tree.root().equals(file.link().units()));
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
