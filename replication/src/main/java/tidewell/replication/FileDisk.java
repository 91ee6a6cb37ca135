package tidewell.replication;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A real folder. Content goes through streams, since a channel would keep a direct buffer the size of the largest
 * entry for each thread.
 */
public final class FileDisk implements Disk {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final long CLOSE_WAIT_SECONDS = 10;

    private final Path folder;
    private final ExecutorService background;
    private final Set<String> durableNames = ConcurrentHashMap.newKeySet();

    public FileDisk(Path folder) {
        this.folder = folder.toAbsolutePath();
        background = Executors.newCachedThreadPool(Thread.ofPlatform()
                .daemon()
                .name("disk-" + folder.getFileName())
                .factory());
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
        if (offset == 0) {
            createDurably(folder);
        }
        Path path = folder.resolve(file);
        try (var channel = FileChannel.open(path, CREATE, WRITE)) {
            if (channel.size() < offset) {
                throw new IOException(path + " has lost bytes that were written to it; restart the node to repair it");
            }
            channel.truncate(offset);
        }
        try (var out = new BufferedOutputStream(new FileOutputStream(path.toFile(), true), BUFFER_BYTES)) {
            bytes.writeTo(out);
        }
    }

    @Override
    public void sync(String file) throws IOException {
        try (var channel = FileChannel.open(folder.resolve(file), WRITE)) {
            channel.force(false);
        }
        if (!durableNames.contains(file)) {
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

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder);
            syncFolder(parent);
        }
    }

    private static void syncFolder(Path folder) throws IOException {
        try (var channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }
}
