package tidewell.replication.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A real folder. Content goes through no channel, since that would keep a direct buffer the size of the largest
 * entry for each thread.
 */
public final class FileDisk implements Disk {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final long CLOSE_WAIT_SECONDS = 10;

    /** A log that shares its syncs needs a thread only for a snapshot. */
    private static final long IDLE_SECONDS = 3;

    /** The call that makes a file or a folder durable. */
    @FunctionalInterface
    public interface Kernel {
        void force(FileChannel channel, boolean isFolder) throws IOException;
    }

    private final Path folder;
    private final Kernel kernel;
    private final ExecutorService background;
    private final Set<String> durableNames = ConcurrentHashMap.newKeySet();

    private volatile boolean pathDurable;
    private @Nullable String namesInDoubt;

    /** A failed write-back is sure to be reported only to a descriptor that was open then, so it stays open. */
    private final Map<String, Unsynced> unsynced = new ConcurrentHashMap<>();

    private record Unsynced(RandomAccessFile file, long fromOffset) {}

    public FileDisk(Path folder) {
        this(folder, FileChannel::force);
    }

    public FileDisk(Path folder, Kernel kernel) {
        this.kernel = kernel;
        this.folder = folder.toAbsolutePath();
        background = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform()
                        .daemon()
                        .name("disk-" + folder.getFileName())
                        .factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public List<String> list() throws IOException {
        if (!Files.exists(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    @Override
    public ByteString read(String file) throws IOException {
        try (var in = new FileInputStream(folder.resolve(file).toFile())) {
            return UnsafeByteOperations.unsafeWrap(in.readAllBytes());
        }
    }

    @Override
    public void write(String file, long offset, ByteString bytes) throws IOException {
        write(file, offset, bytes, true);
    }

    @Override
    public void overwrite(String file, long offset, ByteString bytes) throws IOException {
        write(file, offset, bytes, false);
    }

    private void write(String file, long offset, ByteString bytes, boolean cuts) throws IOException {
        if (offset == 0) {
            Files.createDirectories(folder);
        }
        Path path = folder.resolve(file);
        Unsynced open = unsynced.get(file);
        if (open == null) {
            open = new Unsynced(new RandomAccessFile(path.toFile(), "rw"), offset);
            unsynced.put(file, open);
        }
        try {
            long size = open.file.length();
            if (size < offset) {
                throw new IOException(path + " has lost bytes that were written to it; restart the node to repair it");
            }
            if (cuts && size > offset) {
                open.file.setLength(offset);
            }
            open.file.seek(offset);
            var buffer = new byte[Math.min(BUFFER_BYTES, bytes.size())];
            var rest = bytes.newInput();
            for (int left = bytes.size(); left > 0; left -= buffer.length) {
                open.file.write(buffer, 0, rest.readNBytes(buffer, 0, buffer.length));
            }
        } catch (IOException problem) {
            forget(file);
            throw problem;
        }
    }

    @Override
    public void sync(String file) throws IOException {
        Unsynced open = Objects.requireNonNull(unsynced.remove(file));
        try (var channel = open.file.getChannel()) {
            try {
                kernel.force(channel, false);
            } catch (IOException problem) {
                // Linux may now hold these bytes as clean. A restarted node would read them, and take them for safe.
                channel.truncate(open.fromOffset);
                throw problem;
            }
        }
        if (!durableNames.contains(file)) {
            if (!pathDurable) {
                for (Path above : foldersAbove(folder)) {
                    syncFolder(above);
                }
                pathDurable = true;
            }
            syncFolder(folder);
            durableNames.add(file);
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(folder.resolve(from), folder.resolve(to), ATOMIC_MOVE);
        durableNames.remove(from);
        syncFolder(folder);
    }

    @Override
    public void delete(String file) throws IOException {
        forget(file);
        Files.deleteIfExists(folder.resolve(file));
        durableNames.remove(file);
    }

    @Override
    public void inBackground(Runnable job) {
        background.execute(job);
    }

    /** Waits for the jobs under way, so that the folder can then be opened again or deleted. */
    @Override
    public void close() {
        background.shutdown();
        try {
            background.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public String toString() {
        return folder.toString();
    }

    private void forget(String file) throws IOException {
        Unsynced open = unsynced.remove(file);
        if (open != null) {
            open.file.close();
        }
    }

    /**
     * Those in which this user could have made the next folder down. That it exists proves nothing: whoever made it,
     * such as a process that then died, may never have synced its name.
     */
    static List<Path> foldersAbove(Path folder) throws IOException {
        Path real = folder.toRealPath();
        Object device = Files.getAttribute(real, "unix:dev");
        var found = new ArrayList<Path>();
        for (Path above = real.getParent(); above != null; above = above.getParent()) {
            if (!Files.isWritable(above)
                    || !Files.isReadable(above)
                    || !device.equals(Files.getAttribute(above, "unix:dev"))) {
                break;
            }
            found.add(above);
        }
        return found;
    }

    /** A name cannot be written again as content can, so after one failure no sync of a folder is believed. */
    private synchronized void syncFolder(Path path) throws IOException {
        if (namesInDoubt != null) {
            throw new IOException(namesInDoubt);
        }
        try (var channel = FileChannel.open(path, READ)) {
            try {
                kernel.force(channel, true);
            } catch (IOException problem) {
                namesInDoubt =
                        "the folder %s could not be synced (%s), so the node needs a restart once its disk is sound"
                                .formatted(path, problem.getMessage());
                throw new IOException(namesInDoubt, problem);
            }
        }
    }
}
