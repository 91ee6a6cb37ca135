package tidewell.settlement.segment;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.regex.Pattern;
import tidewell.common.DraftFile;
import tidewell.common.Durable;
import tidewell.protocol.Shards;

/** One pool's segment files. A file appears whole and synced, or not at all. */
public record SegmentFolder(Path path) {
    private static final Pattern NAME = Pattern.compile("0[0-9]{9}\\.segment");

    /** The folders in a folder, by name. */
    public static List<SegmentFolder> allIn(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return List.of();
        }
        try (var paths = Files.list(root)) {
            return paths.filter(Files::isDirectory)
                    .sorted()
                    .map(SegmentFolder::new)
                    .toList();
        }
    }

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
        return present().stream().asLongStream().summaryStatistics();
    }

    /** The numbers that have a file. */
    public BitSet present() throws IOException {
        var numbers = new BitSet();
        try (var files = Files.newDirectoryStream(path)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                if (NAME.matcher(name).matches()) {
                    numbers.set(Integer.parseInt(name, 0, name.indexOf('.'), 10));
                }
            }
        }
        return numbers;
    }

    /** A shard's folder lies beside its pool's, and has the same ending as the shard's name. */
    public SegmentFolder ofShard(String shard) {
        Path whole = path.toAbsolutePath().normalize();
        return new SegmentFolder(
                whole.resolveSibling(Shards.group(whole.getFileName().toString(), Shards.numberOf(shard))));
    }

    /** Zero if there is none. */
    public long highest() throws IOException {
        return Math.max(0, numbers().getMax());
    }

    public void write(long number, byte[] bytes) throws IOException {
        write(fileName(number), bytes);
    }

    /**
     * A log that has lost its end seals a number again. The file that had it, and those that follow on from that, may be the
     * only record of their time.
     */
    public void setAsideAnyOther(Link link) throws IOException {
        long number = link.number();
        if (!Files.isRegularFile(file(number))) {
            return;
        }
        long last;
        try {
            if (open(number).link().hash().equals(link.hash())) {
                return;
            }
            last = highest();
        } catch (DamageException unreadable) {
            last = number;
        }
        var aside = new SegmentFolder(path.resolve("replaced"));
        for (long each = last; each >= number; each--) {
            if (Files.isRegularFile(file(each))) {
                byte[] bytes = Files.readAllBytes(file(each));
                aside.write(UUID.nameUUIDFromBytes(bytes) + "-" + fileName(each), bytes);
                Files.delete(file(each));
            }
        }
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
