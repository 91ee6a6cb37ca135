package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.EvidenceNotes;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Withholding;

/**
 * A sealed segment on disk, read a section at a time. Every read is checked against its CRC. A file that ends after
 * its link is a stub: it keeps the chain whole where the rows were given up. See core/settlement/formats.md.
 */
public final class SegmentFile implements Segment {
    private static final byte[] MAGIC = "TIDEWELL".getBytes(US_ASCII);
    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    private static final int CONTENTS = 0;
    private static final int EVIDENCE = 1;
    private static final int FIRST_BLOCK = 2;
    private static final String PREDATES_RELEASES =
            "has sound checksums, but rows that this release cannot read or that do not match their hash. Builds from before release 0.1.0 (0bfb345) wrote such files, and call themselves 0.1.0 too: read it with the build that wrote it. If a release wrote it, it was changed on purpose";

    private interface Parser<T> {
        T parse(byte[] section) throws IOException;
    }

    private final SegmentBytes source;
    private final long number;
    private final Link link;
    /** Where each section starts, and then where the file ends. Empty in a stub. */
    private final long[] offsets;

    private volatile @Nullable Contents contents;
    private volatile @Nullable Revisions revisions;
    private volatile @Nullable Evidence evidence;
    private boolean hashesAsked;

    /** {@code number} names the segment in messages. It is for the caller to compare the link with what it expects. */
    public SegmentFile(Path path, long number) throws IOException {
        this(onDisk(path, number), number);
    }

    public SegmentFile(ByteString bytes, long number) throws IOException {
        this(new SegmentBytes.InMemory(bytes), number);
    }

    private static SegmentBytes onDisk(Path path, long number) throws DamageException {
        if (!Files.isRegularFile(path)) {
            throw new DamageException(number, "is missing");
        }
        return new SegmentBytes.OnDisk(path);
    }

    private SegmentFile(SegmentBytes source, long number) throws IOException {
        this.source = source;
        this.number = number;
        if (!Arrays.equals(source.read(0, MAGIC.length), MAGIC)) {
            throw new DamageException(number, "is altered or unreadable in its link (the framing is wrong)");
        }
        link = read(MAGIC.length, "link", bytes -> Link.parse(new String(bytes, US_ASCII)));
        int linkEnd = stub(link).length;
        long size = source.size();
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
        return assemble(link, sections);
    }

    private static byte[] assemble(Link link, List<byte[]> sections) throws IOException {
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
            Contents read = section(CONTENTS, bytes -> Contents.parseFrom(Compression.unpack(bytes)));
            if (read.getFormat() > NEWEST_FORMAT) {
                throw new DamageException(number, "is in format " + read.getFormat() + ", which needs a newer release");
            }
            contents = read;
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
    public Deliveries lateRecords() throws IOException {
        return section(EVIDENCE, bytes -> Evidence.parseFrom(Compression.unpack(bytes)))
                .getRecords();
    }

    /** The evidence without its records, which are not decoded. */
    public EvidenceNotes notes() throws IOException {
        return section(
                EVIDENCE,
                bytes -> DiscardUnknownFieldsParser.wrap(EvidenceNotes.parser()).parseFrom(Compression.unpack(bytes)));
    }

    @Override
    public int blocks() {
        return Math.max(0, offsets.length - 1 - FIRST_BLOCK) / 2;
    }

    @Override
    public Names names(int block) throws IOException {
        return section(FIRST_BLOCK + 2 * block, bytes -> Names.parseFrom(Compression.unpack(bytes)));
    }

    @Override
    public Block block(int block) throws IOException {
        Revisions times = revisions();
        int section = FIRST_BLOCK + 2 * block + 1;
        byte[] coded = section(section, bytes -> bytes);
        if (coded.length > 0 && BlockCodec.version(coded) == 1) {
            checkHashesOnce();
        }
        return parse(coded, "rows of block " + block, bytes -> BlockCodec.decode(bytes, times));
    }

    /** Rows in coding 1 may decode without an error and yet be wrong: see {@link #mayPredateReleases}. */
    private synchronized void checkHashesOnce() throws IOException {
        if (!hashesAsked) {
            checkHashes();
        }
    }

    /** Finds what a failing disk does. */
    public void checkSums() throws IOException {
        for (int section = 0; section < offsets.length - 1; section++) {
            section(section, bytes -> bytes);
        }
    }

    /** Finds what a forger does: works the hashes out anew, and compares them with the link's. */
    public synchronized void checkHashes() throws IOException {
        if (isStub()) {
            return;
        }
        contents();
        hashesAsked = true;
        try {
            SegmentAudit.check(this, number);
        } catch (DamageException damage) {
            hashesAsked = false;
            throw mayPredateReleases() ? new DamageException(number, PREDATES_RELEASES) : damage;
        }
    }

    /** Builds before the first release wrote other bytes under the number 1, and nothing else tells them apart. */
    private boolean mayPredateReleases() throws IOException {
        checkSums();
        return blocks() > 0
                && section(FIRST_BLOCK + 1, BlockCodec::version) == 1
                && new SegmentHasher(this).contents().equals(link.contents());
    }

    /** Present in a copy that leaves out the owners. */
    public Optional<Withholding> withholding() throws IOException {
        return withholdsOwners() ? Optional.of(section(offsets.length - 2, Withholding::parseFrom)) : Optional.empty();
    }

    @Override
    public boolean withholdsOwners() {
        return !isStub() && (offsets.length - 1 - FIRST_BLOCK) % 2 == 1;
    }

    public void copyTo(OutputStream out) throws IOException {
        checkSums();
        source.copyTo(out);
    }

    /** The rows are copied as they are coded. */
    public byte[] withoutOwners(Withholding withholding) throws IOException {
        List<byte[]> sections = new ArrayList<>();
        for (int section = 0; section < FIRST_BLOCK + 2 * blocks(); section++) {
            sections.add(section(section, bytes -> bytes));
        }
        for (int block = 0; block < blocks(); block++) {
            var units = Names.newBuilder().addAllUnits(names(block).getUnitsList());
            sections.set(FIRST_BLOCK + 2 * block, Compression.pack(units.build().toByteArray()));
        }
        if (!evidence().getChanges().isEmpty()) {
            sections.set(
                    EVIDENCE,
                    Compression.pack(
                            evidence().toBuilder().clearChanges().build().toByteArray()));
        }
        sections.add(withholding.toByteArray());
        return assemble(link, sections);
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
        byte[] payload;
        try {
            var frame = ByteBuffer.wrap(source.read(offset, FRAME_BYTES));
            int length = frame.getInt();
            payload = source.read(offset + FRAME_BYTES, length);
            if (payload.length != length || crc(payload) != frame.getInt()) {
                throw new IOException("the checksum is wrong");
            }
        } catch (IOException | RuntimeException problem) {
            throw unreadable(name, problem);
        }
        return parse(payload, name, parser);
    }

    private <T> T parse(byte[] payload, String name, Parser<T> parser) throws DamageException {
        try {
            return parser.parse(payload);
        } catch (InputException notTheFilesFault) {
            throw notTheFilesFault;
        } catch (IOException | RuntimeException problem) {
            // A decoder that is fed forged bytes may fail in any way.
            throw unreadable(name, problem);
        }
    }

    private DamageException unreadable(String name, Exception problem) {
        return new DamageException(number, "is altered or unreadable in its " + name + " (" + problem + ")");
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
