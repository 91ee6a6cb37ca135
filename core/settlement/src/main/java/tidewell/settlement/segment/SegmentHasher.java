package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;

/** Hashes what a segment says: a Merkle leaf for each unit, so that one unit's rows can be proved alone. */
public final class SegmentHasher {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int COMMAND_BYTES = 33;

    private final Segment segment;
    private final Revisions revisions;
    private final Deliveries late;
    private final byte[] salt;
    private final MessageDigest digest = Hash.digest();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    public SegmentHasher(Segment segment) throws IOException {
        this.segment = segment;
        this.revisions = segment.revisions();
        this.late = segment.evidence().getRecords();
        this.salt = segment.contents().getSalt().toByteArray();
    }

    /** Covers the salt, the settings, the revisions and the notices. */
    public Hash contents() throws IOException {
        Evidence notices = segment.evidence().toBuilder().clearRecords().build();
        return Hash.of(Hash.of(segment.contents().toByteArray()).bytes(), notices.toByteArray());
    }

    /** By slot. */
    public List<Hash> leaves() throws IOException {
        var leaves = new ArrayList<Hash>();
        for (int index = 0; index < segment.blocks(); index++) {
            Block block = segment.block(index);
            Names names = segment.names(index);
            for (int unit = 0; unit < block.units(); unit++) {
                leaves.add(leaf(index * Block.MAX_UNITS + unit, names, block, unit));
            }
        }
        return leaves;
    }

    /** Says nothing of the segment's salt, or of any other unit's. */
    public Hash saltOf(int slot) {
        digest.update(salt);
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(slot).array());
        return Hash.finish(digest);
    }

    private Hash leaf(int slot, Names names, Block block, int unit) {
        buffer.put(MerkleTree.LEAF).put(saltOf(slot).bytes());
        text(names.getUnits(unit));
        text(names.getOwners(unit));
        buffer.putInt(block.starts()[unit + 1] - block.starts()[unit]);
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            int revision = block.revision()[row];
            room().putLong(revisions.stamps()[revision])
                    .putLong(revisions.proposedMicros()[revision])
                    .putInt(block.setpointWatts()[row])
                    .putInt(block.holdMillis()[row])
                    .put(block.report()[row])
                    .putInt(block.deliveredWatts()[row])
                    .putInt(block.inForceMillis()[row]);
        }
        var records = UnitRecords.of(late, slot);
        for (int i = records.from(); i < records.to(); i++) {
            room().putLong(late.getStamps(i))
                    .put(Block.report(late.getFirstSinceBoot(i)))
                    .putInt(late.getDeliveredW(i))
                    .putInt(late.getInForceMs(i));
        }
        drain();
        return Hash.finish(digest);
    }

    private void text(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        buffer.putInt(bytes.length);
        drain();
        digest.update(bytes);
    }

    private ByteBuffer room() {
        if (buffer.remaining() < COMMAND_BYTES) {
            drain();
        }
        return buffer;
    }

    private void drain() {
        digest.update(buffer.flip());
        buffer.clear();
    }
}
