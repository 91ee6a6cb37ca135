package tidewell.settlement.export;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.SortedSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import tidewell.common.DraftFile;
import tidewell.common.Durable;
import tidewell.settlement.query.ReadAhead;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.StoredSegments;

/** A run of segment files as one zip stream, for backups and for the evidence of exports. */
public final class SegmentBundle {
    /** Writes a segment as its reader may have it. */
    public interface Copier {
        void copy(SegmentFile file, OutputStream out) throws IOException;
    }

    private SegmentBundle() {}

    /** Writes the segments from {@code first} to the head. Those whose rows are not wanted go as stubs. */
    public static void write(Chain chain, long first, LongPredicate withRows, Copier copier, OutputStream out)
            throws IOException {
        var zip = zip(out);
        for (long number = first; number <= chain.head().number(); number++) {
            zip.putNextEntry(new ZipEntry(SegmentFolder.fileName(number)));
            if (withRows.test(number)) {
                copier.copy(chain.open(number), zip);
            } else {
                zip.write(SegmentFile.stub(chain.link(number)));
            }
        }
        zip.finish();
    }

    /** Writes the links from {@code first} to the head as one file, and then only the segments whose rows are wanted. */
    public static void writePacked(Chain chain, long first, SortedSet<Long> withRows, Copier copier, OutputStream out)
            throws IOException {
        var zip = zip(out);
        zip.putNextEntry(new ZipEntry(StoredSegments.LINKS));
        StoredSegments.writeLinks(chain, first, zip);
        for (long number : withRows) {
            zip.putNextEntry(new ZipEntry(SegmentFolder.fileName(number)));
            copier.copy(chain.open(number), zip);
        }
        zip.finish();
    }

    private static ZipOutputStream zip(OutputStream out) {
        var zip = new ZipOutputStream(out);
        zip.setLevel(Deflater.NO_COMPRESSION);
        return zip;
    }

    /**
     * Adds each segment to the folder if it is sound, and follows the one before it where that is here. The names in the
     * zip are not trusted.
     */
    public static void read(InputStream in, SegmentFolder folder, LongConsumer received) throws IOException {
        var zip = new ZipInputStream(new BufferedInputStream(in));
        Durable.createFolder(folder.path());
        var intake = new Intake(folder, received);
        var checked = new ReadAhead<SegmentFile>();
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            if (entry.getName().equals(StoredSegments.LINKS)) {
                folder.write(StoredSegments.LINKS, zip.readAllBytes());
                intake.hasGaps = true;
            } else {
                var file = new SegmentFile(ByteString.readFrom(zip), ++intake.arrived);
                checked.add(() -> sound(file), intake::store);
            }
        }
        checked.finish();
    }

    /** For a scratch folder: nothing is synced, and a reader compares each file with its link. */
    public static void unpack(InputStream in, long first, long last, SegmentFolder folder) throws IOException {
        var zip = new ZipInputStream(new BufferedInputStream(in));
        for (long number = first; number <= last; number++) {
            if (zip.getNextEntry() == null) {
                throw new DamageException(number, "is missing from the node's answer");
            }
            Files.copy(zip, folder.file(number), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** Reads no further than the first segment, which has this number. */
    public static SegmentFile first(InputStream in, long number) throws IOException {
        var zip = new ZipInputStream(in);
        zip.getNextEntry();
        return new SegmentFile(ByteString.readFrom(zip), number);
    }

    private static SegmentFile sound(SegmentFile file) throws IOException {
        file.checkHashes();
        return file;
    }

    private static final class Intake {
        final SegmentFolder folder;
        final LongConsumer received;
        long held;
        long arrived;
        boolean hasGaps;

        Intake(SegmentFolder folder, LongConsumer received) throws IOException {
            this.folder = folder;
            this.received = received;
            held = folder.highest();
            arrived = held;
        }

        void store(SegmentFile file) throws IOException {
            Link link = file.link();
            if (held > 0
                    && !hasGaps
                    && !link.previous().equals(folder.open(held).link().hash())) {
                throw new DamageException(
                        held, "in " + folder.path() + " is not the one that the pool's chain goes on from");
            }
            held = link.number();
            try (DraftFile draft = folder.draft("receiving")) {
                file.copyTo(draft.out());
                draft.install(folder.file(held));
            }
            received.accept(held);
        }
    }
}
