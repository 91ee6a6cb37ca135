package tidewell.drill.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import tidewell.common.Folders;

/** Copies, fills and damages data folders, with no knowledge of their formats. */
final class Disks {
    private static final int MAX_TORN_BYTES = 64;

    private Disks() {}

    /**
     * A folder at one instant. Taking it costs an {@code open} for each file, so the node need stand still for only a
     * few milliseconds. Nodes append to files or replace them whole, so the bytes seen then can be copied at leisure.
     */
    static final class Image implements AutoCloseable {
        private record Frozen(Path name, FileChannel file, long bytes) {}

        private final List<Frozen> files = new ArrayList<>();

        void take(Path folder) throws IOException {
            for (var file : Folders.files(folder).entrySet()) {
                try {
                    var channel = FileChannel.open(file.getKey(), READ);
                    files.add(new Frozen(
                            folder.relativize(file.getKey()),
                            channel,
                            file.getValue().size()));
                } catch (NoSuchFileException _) {
                    // A deletion was under way when the node was stopped.
                }
            }
        }

        void save(Path folder) throws IOException {
            Files.createDirectories(folder);
            for (Frozen frozen : files) {
                Path copy = folder.resolve(frozen.name);
                Files.createDirectories(Objects.requireNonNull(copy.getParent()));
                try (var out = FileChannel.open(copy, CREATE_NEW, WRITE)) {
                    long step;
                    do {
                        step = frozen.file.transferTo(out.position(), frozen.bytes - out.position(), out);
                    } while (step > 0);
                }
            }
        }

        @Override
        public void close() throws IOException {
            for (Frozen frozen : files) {
                frozen.file.close();
            }
        }
    }

    /** A file size limit of zero has the kernel fail the process's writes as a full disk would, with no root. */
    static void refuseWrites(Process process, boolean refuse) throws IOException {
        Process prlimit = new ProcessBuilder(
                        "prlimit", "--pid", Long.toString(process.pid()), refuse ? "--fsize=0:" : "--fsize=unlimited:")
                .redirectErrorStream(true)
                .start();
        String complaint = new String(prlimit.getInputStream().readAllBytes(), UTF_8);
        if (prlimit.onExit().join().exitValue() != 0 && process.isAlive()) {
            throw new IOException("cannot fill or free a disk: " + complaint.strip());
        }
    }

    /** Cuts the end off the file that was written last, and says what it did. */
    static String tear(Path folder, RandomGenerator random) throws IOException {
        var newest = Folders.files(folder).entrySet().stream()
                .filter(file -> file.getValue().size() > 0)
                .max(Comparator.comparing(file -> file.getValue().lastModifiedTime()));
        if (newest.isEmpty()) {
            return "nothing to tear";
        }
        try (var file = FileChannel.open(newest.get().getKey(), WRITE)) {
            long lost = 1 + random.nextLong(Math.min(MAX_TORN_BYTES, file.size()));
            file.truncate(file.size() - lost);
            return "%d bytes torn off %s"
                    .formatted(lost, folder.relativize(newest.get().getKey()));
        }
    }

    /** Flips one bit, and says which. Every file is as likely as any other, so that small ones are hit too. */
    static String flip(Path folder, RandomGenerator random) throws IOException {
        List<Path> files = Folders.files(folder).entrySet().stream()
                .filter(file -> file.getValue().size() > 0)
                .map(Map.Entry::getKey)
                .toList();
        if (files.isEmpty()) {
            return "nothing to flip";
        }
        Path path = files.get(random.nextInt(files.size()));
        try (var file = FileChannel.open(path, READ, WRITE)) {
            long position = random.nextLong(file.size());
            var one = ByteBuffer.allocate(1);
            file.read(one, position);
            one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
            file.write(one.rewind(), position);
            return "byte %d of %s flipped".formatted(position, folder.relativize(path));
        }
    }
}
