package tidewell.verification.world;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tidewell.replication.storage.Disk;

/** A node's disk. It outlives the node's processes, but what was not synced does not outlive the power. */
public final class Volume {
    private static final long USUAL_LATENCY_MICROS = 1_500;

    /** Ends a job in the middle, as the death of its process does. */
    private static final class Interrupted extends Error {
        private static final long serialVersionUID = 1;

        Interrupted() {
            super(null, null, false, false);
        }
    }

    private final Timeline timeline;
    private final BiConsumer<String, ByteString> onSynced;
    private final Map<String, ByteString> cached = new TreeMap<>();
    private final Map<String, ByteString> synced = new TreeMap<>();
    private final Map<String, Overwrite> overwrites = new TreeMap<>();
    private final List<Runnable> jobs = new ArrayList<>();
    private long latencyMicros = USUAL_LATENCY_MICROS;
    private boolean full;
    private int callsToLive = -1;

    /** @param onSynced is told of the bytes that each sync adds to a file */
    public Volume(Timeline timeline, BiConsumer<String, ByteString> onSynced) {
        this.timeline = timeline;
        this.onSynced = onSynced;
    }

    /** Zero restores the usual speed. */
    public void slow(long millis) {
        latencyMicros = Math.max(USUAL_LATENCY_MICROS, millis * 1_000);
    }

    public void full(boolean isFull) {
        full = isFull;
    }

    /** What a backup taken now would hold. */
    public Map<String, ByteString> image() {
        return new TreeMap<>(synced);
    }

    public void replaceWith(Map<String, ByteString> image) {
        overwrites.clear();
        synced.clear();
        synced.putAll(image);
        cached.clear();
        cached.putAll(image);
    }

    public void flipByte(String file, int offset) {
        var image = image();
        image.computeIfPresent(file, (_, content) -> {
            byte[] bytes = content.toByteArray();
            bytes[offset] ^= (byte) timeline.random().nextInt(1, 256);
            return ByteString.copyFrom(bytes);
        });
        replaceWith(image);
    }

    /** The jobs under way get a few more calls in, and no further. */
    public void interruptJobs() {
        for (Runnable job : List.copyOf(jobs)) {
            callsToLive = timeline.random().nextInt(5);
            try {
                job.run();
            } catch (Interrupted expected) {
                // What it wrote stays in the cache.
            }
        }
        callsToLive = -1;
        jobs.clear();
    }

    /** Of each file's unsynced end, any first part may have reached the disk. */
    public void losePower() {
        var image = image();
        cached.forEach((file, content) -> {
            ByteString safe = synced.getOrDefault(file, ByteString.EMPTY);
            Overwrite unsynced = overwrites.get(file);
            if (unsynced != null) {
                image.put(file, unsynced.tear(content, timeline));
            } else if (content.size() > safe.size() && content.startsWith(safe) && timeline.chance(0.5)) {
                image.put(file, content.substring(0, timeline.random().nextInt(safe.size(), content.size() + 1)));
            }
        });
        image.forEach(this::markSynced);
        replaceWith(image);
    }

    public Disk mount(Life life) {
        return new Mounted(life);
    }

    private void markSynced(String file, ByteString content) {
        ByteString before = synced.put(file, content);
        if (!file.endsWith(".shared")) {
            onSynced.accept(file, content.substring(before == null ? 0 : Math.min(before.size(), content.size())));
        }
    }

    private final class Mounted implements Disk {
        private final Life life;

        Mounted(Life life) {
            this.life = life;
        }

        @Override
        public List<String> list() {
            return List.copyOf(cached.keySet());
        }

        @Override
        public ByteString read(String file) throws IOException {
            ByteString content = cached.get(file);
            if (content == null) {
                throw new NoSuchFileException(file);
            }
            return content;
        }

        @Override
        public void write(String file, long offset, ByteString bytes) throws IOException {
            call();
            ByteString kept = cached.getOrDefault(file, ByteString.EMPTY).substring(0, (int) offset);
            if (full && !bytes.isEmpty()) {
                cached.put(
                        file, kept.concat(bytes.substring(0, timeline.random().nextInt(bytes.size()))));
                throw new IOException("No space left on device");
            }
            cached.put(file, kept.concat(bytes));
        }

        @Override
        public void overwrite(String file, long offset, ByteString bytes) throws IOException {
            call();
            ByteString before = cached.getOrDefault(file, ByteString.EMPTY);
            var write = Overwrite.of((int) offset, bytes, before.size(), full, timeline);
            overwrites.put(file, write);
            cached.put(file, write.onto(before));
            if (write.bytes().size() < bytes.size()) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void sync(String file) throws IOException {
            call();
            Optional.ofNullable(overwrites.remove(file)).ifPresent(write -> onSynced.accept(file, write.bytes()));
            markSynced(file, read(file));
        }

        @Override
        public void rename(String from, String to) throws IOException {
            call();
            cached.put(to, read(from));
            synced.remove(to);
            markSynced(to, synced.getOrDefault(from, ByteString.EMPTY));
            cached.remove(from);
            synced.remove(from);
        }

        @Override
        public void delete(String file) {
            call();
            cached.remove(file);
            synced.remove(file);
        }

        @Override
        public void inBackground(Runnable job) {
            jobs.add(job);
            timeline.at(
                    life.trueMicros() + timeline.random().nextLong(latencyMicros / 2, latencyMicros * 3 / 2), () -> {
                        if (life.alive() && jobs.remove(job)) {
                            job.run();
                        }
                    });
        }

        @Override
        public void close() {}

        @Override
        public String toString() {
            return "the disk";
        }

        private void call() {
            if (callsToLive >= 0 && callsToLive-- == 0) {
                throw new Interrupted();
            }
        }
    }
}
