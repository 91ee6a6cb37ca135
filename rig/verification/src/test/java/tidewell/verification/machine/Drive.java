package tidewell.verification.machine;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tidewell.common.Folders;
import tidewell.replication.storage.Disk;
import tidewell.verification.world.Overwrite;
import tidewell.verification.world.Timeline;

/**
 * A node's data folder, as real files, since a node also lists and moves its logs' folders. It knows how much of each log's
 * file was synced. Other files are put in place whole, and are safe from then on.
 */
public final class Drive {
    public static final String FULL = "No space left on device";

    private static final long USUAL_LATENCY_MICROS = 1_500;

    /** Ends a job in the middle, as the death of its process does. */
    private static final class Interrupted extends Error {
        private static final long serialVersionUID = 1;
    }

    private interface FileWork {
        void run() throws IOException;
    }

    private final Timeline timeline;
    private final Path root;
    private final Map<Path, Long> safeBytesOfUnsynced = new TreeMap<>();
    private final Map<Path, Overwrite> overwrites = new TreeMap<>();
    private final List<Mounted> mounted = new ArrayList<>();
    private long latencyMicros = USUAL_LATENCY_MICROS;
    private boolean full;
    private int callsToLive = -1;

    Drive(Timeline timeline, Path root) {
        this.timeline = timeline;
        this.root = root;
    }

    /** Zero restores the usual speed. */
    public void slow(long millis) {
        latencyMicros = Math.max(USUAL_LATENCY_MICROS, millis * 1_000);
    }

    public void full(boolean isFull) {
        full = isFull;
    }

    void needRoomFor(Path file) throws IOException {
        if (full && file.startsWith(root)) {
            throw new IOException(FULL);
        }
    }

    /** By the path within the folder. */
    public SortedMap<Path, ByteString> image() {
        var image = new TreeMap<Path, ByteString>();
        unchecked(() -> {
            for (Path file : Folders.files(root).keySet()) {
                image.put(root.relativize(file), ByteString.copyFrom(Files.readAllBytes(file)));
            }
        });
        return image;
    }

    public void replaceWith(Map<Path, ByteString> image) {
        safeBytesOfUnsynced.clear();
        overwrites.clear();
        unchecked(() -> {
            Folders.delete(root);
            for (var file : image.entrySet()) {
                Path place = root.resolve(file.getKey());
                Files.createDirectories(place.getParent());
                Files.write(place, file.getValue().toByteArray());
            }
        });
    }

    /** Of each file's unsynced end, any first part may have reached the disk. */
    public void losePower() {
        safeBytesOfUnsynced.forEach((path, safeBytes) -> unchecked(() -> {
            if (!Files.exists(path) || (safeBytes == 0 && timeline.chance(0.3))) {
                Files.deleteIfExists(path);
                return;
            }
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                file.setLength(
                        timeline.chance(0.5) ? safeBytes : timeline.random().nextLong(safeBytes, file.length() + 1));
            }
        }));
        safeBytesOfUnsynced.clear();
        overwrites.forEach((path, write) -> unchecked(() -> {
            if (Files.exists(path)) {
                Files.write(
                        path,
                        write.tear(ByteString.copyFrom(Files.readAllBytes(path)), timeline)
                                .toByteArray());
            }
        }));
        overwrites.clear();
    }

    /** The jobs under way get a few more calls in, and no further. */
    void interruptJobs() {
        for (Mounted disk : mounted) {
            for (Runnable job : List.copyOf(disk.jobs)) {
                callsToLive = timeline.random().nextInt(5);
                try {
                    job.run();
                } catch (Interrupted expected) {
                    // What it wrote stays in the cache.
                }
            }
        }
        callsToLive = -1;
        mounted.clear();
    }

    Disk mount(Program program, Path folder) {
        mounted.add(new Mounted(program, folder));
        return mounted.getLast();
    }

    private static void unchecked(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Mounted implements Disk {
        private final Program program;
        private final Path folder;
        private final List<Runnable> jobs = new ArrayList<>();

        Mounted(Program program, Path folder) {
            this.program = program;
            this.folder = folder;
        }

        @Override
        public List<String> list() {
            return Folders.list(folder, "").stream()
                    .map(file -> file.getFileName().toString())
                    .toList();
        }

        @Override
        public ByteString read(String file) throws IOException {
            return ByteString.copyFrom(Files.readAllBytes(folder.resolve(file)));
        }

        @Override
        public void write(String name, long offset, ByteString bytes) throws IOException {
            Path path = call(name);
            if (offset == 0) {
                Files.createDirectories(folder);
            }
            boolean refused = full && !bytes.isEmpty() && path.startsWith(root);
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                if (file.length() < offset) {
                    throw new IOException(name + " has lost bytes that were written to it");
                }
                safeBytesOfUnsynced.merge(path, offset, Math::min);
                file.setLength(offset);
                file.seek(offset);
                file.write(bytes.toByteArray(), 0, refused ? timeline.random().nextInt(bytes.size()) : bytes.size());
            }
            if (refused) {
                throw new IOException(FULL);
            }
        }

        @Override
        public void overwrite(String name, long offset, ByteString bytes) throws IOException {
            Path path = call(name);
            if (offset == 0) {
                Files.createDirectories(folder);
            }
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                boolean grows = offset + bytes.size() > file.length();
                var write = Overwrite.of((int) offset, bytes, (int) file.length(), full && grows, timeline);
                overwrites.put(path, write);
                file.seek(offset);
                file.write(write.bytes().toByteArray());
                if (write.bytes().size() < bytes.size()) {
                    throw new IOException(FULL);
                }
            }
        }

        @Override
        public void sync(String file) {
            safeBytesOfUnsynced.remove(call(file));
            overwrites.remove(folder.resolve(file));
        }

        @Override
        public void rename(String from, String to) throws IOException {
            Files.move(call(from), folder.resolve(to), ATOMIC_MOVE);
            safeBytesOfUnsynced.compute(folder.resolve(to), (_, _) -> safeBytesOfUnsynced.get(folder.resolve(from)));
            safeBytesOfUnsynced.remove(folder.resolve(from));
        }

        @Override
        public void delete(String file) throws IOException {
            Files.deleteIfExists(call(file));
            safeBytesOfUnsynced.remove(folder.resolve(file));
        }

        @Override
        public void inBackground(Runnable job) {
            jobs.add(job);
            timeline.at(
                    program.life.trueMicros() + timeline.random().nextLong(latencyMicros / 2, latencyMicros * 3 / 2),
                    () -> program.execute(() -> {
                        if (jobs.remove(job)) {
                            job.run();
                        }
                    }));
        }

        /** The caller would wait for the jobs under way. */
        @Override
        public void close() {
            while (!jobs.isEmpty()) {
                jobs.removeFirst().run();
            }
        }

        @Override
        public String toString() {
            return folder.getFileName().toString();
        }

        private Path call(String file) {
            if (callsToLive >= 0 && callsToLive-- == 0) {
                throw new Interrupted();
            }
            return folder.resolve(file);
        }
    }
}
