package tidewell.settlement.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.regex.Pattern;
import tidewell.input.DraftFile;
import tidewell.input.Durable;

/** One pool's segment files. A file appears whole and synced, or not at all. */
public record SegmentFolder(Path path) {
    private static final Pattern NAME = Pattern.compile("[0-9]{10}\\.segment");

    public static String fileName(long number) {
        return String.format(Locale.ROOT, "%010d.segment", number);
    }

    public Path file(long number) {
        return path.resolve(fileName(number));
    }

    public SegmentFile open(long number) throws IOException {
        return new SegmentFile(file(number), number);
    }

    /** The lowest and highest number here. */
    public LongSummaryStatistics numbers() throws IOException {
        try (var files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
                    .summaryStatistics();
        }
    }

    /** Zero if there is none. */
    public long highest() throws IOException {
        return Math.max(0, numbers().getMax());
    }

    public void write(long number, byte[] bytes) throws IOException {
        write(fileName(number), bytes);
    }

    public void write(String name, byte[] bytes) throws IOException {
        try (DraftFile draft = draft("writing")) {
            draft.out().write(bytes);
            draft.install(path.resolve(name));
        }
    }

    /** A stub is the start of its segment's file, so this needs no free space. */
    public void cutToStub(Link link) throws IOException {
        try (var file = new RandomAccessFile(file(link.number()).toFile(), "rw")) {
            file.setLength(SegmentFile.stub(link).length);
            file.getFD().sync();
        }
    }

    /** Only one of each purpose may be open at a time. */
    public DraftFile draft(String purpose) throws IOException {
        return new DraftFile(Durable.createFolder(path).resolve(purpose + ".part"));
    }
}
