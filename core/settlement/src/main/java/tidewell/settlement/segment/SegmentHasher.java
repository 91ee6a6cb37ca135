package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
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
    /** A command with its record, and that record's counters. */
    private static final int MOST_ROW_BYTES = 33 + UnitCounters.MOST_ROW_BYTES;

    /**
     * @param leaves by slot
     * @param rows {@code rows_hash} in archive.proto
     * @param handovers {@code handovers_hash} there
     */
    public record Digests(List<Hash> leaves, ByteString rows, ByteString handovers) {}

    private final Segment segment;
    private final Revisions revisions;
    private final Deliveries late;
    private final byte[] salt;
    private final MessageDigest digest = Hash.digest();
    private final MessageDigest rowsDigest = Hash.digest();

    /** What the hash of the rows has yet to take. */
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    public SegmentHasher(Segment segment) throws IOException {
        this.segment = segment;
        this.revisions = segment.revisions();
        this.late = segment.evidence().getRecords();
        this.salt = segment.contents().getSalt().toByteArray();
    }

    /** Covers the salt, the settings, the revisions, the notices and the hash of the changes. */
    public Hash contents() throws IOException {
        Evidence notices =
                segment.evidence().toBuilder().clearRecords().clearChanges().build();
        return Hash.of(Hash.of(segment.contents().toByteArray()).bytes(), notices.toByteArray());
    }

    /** Decodes every block. */
    public Digests digests() throws IOException {
        var leaves = new ArrayList<Hash>();
        var handovers = new ByteArrayOutputStream();
        buffer.clear();
        rowsDigest.reset();
        for (int index = 0; index < segment.blocks(); index++) {
            Names names = segment.names(index);
            leaves.addAll(leaves(index, names, segment.block(index)));
            if (names.getHandoversCount() > 0) {
                handovers.write(ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
                names.toBuilder().clearUnits().clearOwners().clearRoot().build().writeDelimitedTo(handovers);
            }
        }
        drain();
        return new Digests(
                leaves,
                ByteString.copyFrom(rowsDigest.digest()),
                handovers.size() == 0
                        ? ByteString.EMPTY
                        : Hash.of(handovers.toByteArray()).toByteString());
    }

    /** Of one block. They mean nothing where the owners are withheld. */
    public List<Hash> leaves(int index, Names names, Block block) {
        var leaves = new ArrayList<Hash>();
        for (int unit = 0; unit < block.units(); unit++) {
            leaves.add(leaf(index * Block.MAX_UNITS + unit, names, block, unit));
        }
        return leaves;
    }

    /**
     * A leaf takes in the unit's counters through its salt, so a verifier that knows nothing of them still checks all
     * its other rows.
     */
    public static Hash saltOf(Hash seed, UnitCounters counters) {
        return saltOf(seed, counters.bytes(), Hash.digest());
    }

    private static Hash saltOf(Hash seed, ByteBuffer counters, MessageDigest digest) {
        if (!counters.hasRemaining()) {
            return seed;
        }
        digest.update(seed.bytes());
        digest.update(counters);
        return Hash.finish(digest);
    }

    /** Says nothing of the segment's salt, or of any other unit's. */
    public Hash seedOf(int slot, Names names) {
        digest.update(salt);
        digest.update(names.getLeafSecret().toByteArray());
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(slot).array());
        return Hash.finish(digest);
    }

    /** Its parts are written once, as the hash of the rows takes them. The leaf takes the same bytes in its own order. */
    private Hash leaf(int slot, Names names, Block block, int unit) {
        var records = UnitRecords.of(late, slot);
        int commands = block.starts()[unit + 1] - block.starts()[unit];
        ByteString name = names.getUnitsBytes(unit);
        makeRoom(name.size() + (commands + records.to() - records.from()) * MOST_ROW_BYTES + 4 * Integer.BYTES);
        int countAt = buffer.position();
        int countersAt = countAt + Integer.BYTES;
        int counters = UnitCounters.put(revisions, block, unit, late, records, buffer.position(countersAt));
        Hash unitSalt = saltOf(seedOf(slot, names), buffer.slice(countersAt, buffer.position() - countersAt), digest);
        // No name has a negative length.
        buffer.putInt(countAt, -counters).position(counters == 0 ? countAt : buffer.position());
        int nameAt = buffer.position();
        name.copyTo(buffer.putInt(name.size()));
        digest.update(MerkleTree.LEAF);
        digest.update(unitSalt.bytes());
        digest.update(buffer.array(), nameAt, buffer.position() - nameAt);
        digest.update(counted(segment.withholdsOwners() ? "" : names.getOwners(unit)));
        int rowsAt = buffer.putInt(records.to() - records.from()).position();
        buffer.putInt(commands);
        putCommands(block, unit);
        for (int i = records.from(); i < records.to(); i++) {
            buffer.putLong(late.getStamps(i))
                    .put(Block.report(late.getFirstSinceBoot(i)))
                    .putInt(late.getDeliveredW(i))
                    .putInt(late.getInForceMs(i));
        }
        digest.update(buffer.array(), rowsAt, buffer.position() - rowsAt);
        return Hash.finish(digest);
    }

    private void putCommands(Block block, int unit) {
        for (int row = block.starts()[unit]; row < block.starts()[unit + 1]; row++) {
            int revision = block.revision()[row];
            buffer.putLong(revisions.stamps()[revision])
                    .putLong(revisions.proposedMicros()[revision])
                    .putInt(block.setpointWatts()[row])
                    .putInt(block.holdMillis()[row])
                    .put(block.report()[row])
                    .putInt(block.deliveredWatts()[row])
                    .putInt(block.inForceMillis()[row]);
        }
    }

    private static byte[] counted(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length)
                .put(bytes)
                .array();
    }

    private void makeRoom(int bytes) {
        if (buffer.remaining() < bytes) {
            drain();
            buffer = buffer.capacity() < bytes ? ByteBuffer.allocate(bytes) : buffer;
        }
    }

    private void drain() {
        rowsDigest.update(buffer.flip());
        buffer.clear();
    }
}
