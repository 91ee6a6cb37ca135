package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;

/**
 * A sealed segment on disk, read a section at a time. Every read is checked against its CRC. A file that ends after
 * its link is a stub: it keeps the chain whole where the rows were given up. See docs/reference/archive-format.md.
 */
public final class SegmentFile implements Segment {
    private static final byte[] MAGIC = "TIDEWELL".getBytes(US_ASCII);
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int CONTENTS = 0;
    private static final int EVIDENCE = 1;
    private static final int FIRST_BLOCK = 2;

    private interface Parser<T> {
        T parse(byte[] section) throws IOException;
    }

    private final Path path;
    private final long number;
    private final Link link;
    /** Where each section starts, and then where the file ends. Empty in a stub. */
    private final long[] offsets;

    private volatile @Nullable Contents contents;
    private volatile @Nullable Revisions revisions;
    private volatile @Nullable Evidence evidence;

    /** {@code number} names the segment in messages. It is for the caller to compare the link with what it expects. */
    public SegmentFile(Path path, long number) throws IOException {
        this.path = path;
        this.number = number;
        if (!Files.isRegularFile(path)) {
            throw new DamageException(number, "is missing");
        }
        link = read(MAGIC.length, "link", bytes -> Link.parse(new String(bytes, US_ASCII)));
        int linkEnd = stub(link).length;
        long size = Files.size(path);
        offsets = size == linkEnd ? new long[0] : read(linkEnd, "table of sections", table -> offsets(linkEnd, table));
        if (!isStub() && offsets[offsets.length - 1] != size) {
            throw new DamageException(number, "has " + size + " bytes in place of " + offsets[offsets.length - 1]);
        }
    }

    public static byte[] stub(Link link) throws IOException {
        var bytes = new ByteArrayOutputStream();
        bytes.write(MAGIC);
        frame(link.text().getBytes(US_ASCII), bytes);
        return bytes.toByteArray();
    }

    public static byte[] encode(Link link, Segment segment) throws IOException {
        List<byte[]> sections = new ArrayList<>();
        sections.add(Compression.pack(segment.contents().toByteArray()));
        sections.add(Compression.pack(segment.evidence().toByteArray()));
        for (int block = 0; block < segment.blocks(); block++) {
            sections.add(Compression.pack(segment.names(block).toByteArray()));
            sections.add(BlockCodec.encode(segment.block(block), segment.revisions()));
        }
        var table = ByteBuffer.allocate(sections.size() * Integer.BYTES);
        sections.forEach(section -> table.putInt(section.length));
        var bytes = new ByteArrayOutputStream();
        bytes.write(stub(link));
        frame(table.array(), bytes);
        for (byte[] section : sections) {
            frame(section, bytes);
        }
        return bytes.toByteArray();
    }

    public Link link() {
        return link;
    }

    public boolean isStub() {
        return offsets.length == 0;
    }

    @Override
    public Contents contents() throws IOException {
        if (contents == null) {
            contents = section(CONTENTS, bytes -> Contents.parseFrom(Compression.unpack(bytes)));
        }
        return contents;
    }

    @Override
    public Revisions revisions() throws IOException {
        if (revisions == null) {
            revisions = Revisions.of(contents().getRevisionsList());
        }
        return revisions;
    }

    @Override
    public Evidence evidence() throws IOException {
        if (evidence == null) {
            evidence = section(EVIDENCE, bytes -> Evidence.parseFrom(Compression.unpack(bytes)));
        }
        return evidence;
    }

    @Override
    public int blocks() {
        return Math.max(0, offsets.length - FIRST_BLOCK) / 2;
    }

    @Override
    public Names names(int block) throws IOException {
        return section(FIRST_BLOCK + 2 * block, bytes -> Names.parseFrom(Compression.unpack(bytes)));
    }

    @Override
    public Block block(int block) throws IOException {
        Revisions times = revisions();
        return section(FIRST_BLOCK + 2 * block + 1, bytes -> BlockCodec.decode(bytes, times));
    }

    /** Finds what a failing disk does. */
    public void checkSums() throws IOException {
        for (int section = 0; section < offsets.length - 1; section++) {
            section(section, bytes -> bytes);
        }
    }

    /** Finds what a forger does: works the hashes out anew, and compares them with the link's. */
    public void checkHashes() throws IOException {
        if (isStub()) {
            return;
        }
        var hasher = new SegmentHasher(this);
        if (!hasher.contents().equals(link.contents())) {
            throw new DamageException(number, "is altered: its revisions or notices do not match their hash");
        }
        try {
            List<Hash> leaves = hasher.leaves();
            var late = evidence().getRecords().getSlotsList();
            // A record out of order, or for no unit, would be in no leaf.
            boolean inLeaves = late.equals(late.stream()
                    .filter(slot -> slot >= 0 && slot < leaves.size())
                    .sorted()
                    .toList());
            if (inLeaves && new MerkleTree(leaves).root().equals(link.units())) {
                return;
            }
        } catch (IndexOutOfBoundsException misfit) {
            throw new DamageException(number, "is altered: its sections do not fit each other");
        }
        throw new DamageException(number, "is altered: its units' rows do not match their hash");
    }

    private <T> T section(int section, Parser<T> parser) throws IOException {
        if (isStub()) {
            throw new DamageException(number, "is a stub: its rows are not here");
        }
        String name = switch (section) {
            case CONTENTS -> "revisions";
            case EVIDENCE -> "late records and notices";
            default -> (section % 2 == 0 ? "names" : "rows") + " of block " + (section - FIRST_BLOCK) / 2;
        };
        return read(offsets[section], name, parser);
    }

    private <T> T read(long offset, String name, Parser<T> parser) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            var frame = ByteBuffer.allocate(MAGIC.length + FRAME_BYTES);
            file.readFully(frame.array(), 0, MAGIC.length);
            file.seek(offset);
            file.readFully(frame.array(), MAGIC.length, FRAME_BYTES);
            int length = frame.getInt(MAGIC.length);
            if (!Arrays.equals(frame.array(), 0, MAGIC.length, MAGIC, 0, MAGIC.length) || length > file.length()) {
                throw new IOException("the framing is wrong");
            }
            byte[] payload = new byte[length];
            file.readFully(payload);
            if (crc(payload) != frame.getInt(MAGIC.length + Integer.BYTES)) {
                throw new IOException("the checksum is wrong");
            }
            return parser.parse(payload);
        } catch (IOException | RuntimeException problem) {
            // A decoder that is fed forged bytes may fail in any way.
            throw new DamageException(number, "is altered or unreadable in its " + name + " (" + problem + ")");
        }
    }

    private static long[] offsets(int tableOffset, byte[] table) {
        var lengths = ByteBuffer.wrap(table);
        long[] offsets = new long[table.length / Integer.BYTES + 1];
        offsets[0] = (long) tableOffset + FRAME_BYTES + table.length;
        for (int i = 1; i < offsets.length; i++) {
            offsets[i] = offsets[i - 1] + FRAME_BYTES + lengths.getInt();
        }
        if (offsets.length <= FIRST_BLOCK) {
            throw new IllegalArgumentException("sections are missing");
        }
        return offsets;
    }

    private static void frame(byte[] payload, ByteArrayOutputStream bytes) throws IOException {
        var out = new DataOutputStream(bytes);
        out.writeInt(payload.length);
        out.writeInt(crc(payload));
        out.write(payload);
    }

    private static int crc(byte[] payload) {
        var crc = new CRC32C();
        crc.update(payload);
        return (int) crc.getValue();
    }
}
