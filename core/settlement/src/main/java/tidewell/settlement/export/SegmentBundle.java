package tidewell.settlement.export;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import tidewell.input.DraftFile;
import tidewell.input.Durable;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.SegmentFolder;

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
        var zip = new ZipOutputStream(out);
        zip.setLevel(Deflater.NO_COMPRESSION);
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

    /** Adds to the folder's chain each segment that is sound and follows it. The names in the zip are not trusted. */
    public static void read(InputStream in, SegmentFolder folder, LongConsumer received) throws IOException {
        var zip = new ZipInputStream(in);
        Durable.createFolder(folder.path());
        long held = folder.highest();
        while (zip.getNextEntry() != null) {
            try (DraftFile draft = folder.draft("receiving")) {
                zip.transferTo(draft.out());
                var file = new SegmentFile(draft.path(), held + 1);
                if (held > 0
                        && !file.link()
                                .previous()
                                .equals(folder.open(held).link().hash())) {
                    throw new DamageException(
                            held, "in " + folder.path() + " is not the one that the pool's chain goes on from");
                }
                file.checkHashes();
                held = file.link().number();
                draft.install(folder.file(held));
            }
            received.accept(held);
        }
    }
}
