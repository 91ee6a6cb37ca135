package tidewell.agent;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * A journal in one file: a record, a note or a new token is one small append and one sync, and a receipt is no
 * write at all. Every entry repeats the token and the last receipt. The file is replaced only when it is mostly stale.
 * Its first line names its pool, except in version 1. {@link PoolJournals} keeps one for each pool. The first record
 * with counters has the file written anew as version 3, whose entries have room for them, the first with a doubt as version 4, and the first with flags as version 5.
 *
 * <p>Notes come at any time in a hold, so a thread of their own writes them. Only one write is ever under way.
 */
public final class FileJournal implements Journal {
    /** Nine hours of commands at the highest rate allowed, in a file of at most 8 MB. */
    public static final int DEFAULT_CAPACITY = 65_536;

    private static final Pattern HEADER = Pattern.compile("tidewell journal (?:1|([2-5]) ([\\w.-]*))\n");
    private static final int PLAIN_BODY_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + 1;
    private static final int COUNTERS_BYTES = Long.BYTES + 4 * Integer.BYTES;
    private static final int FIRST_SINCE_BOOT = 1;
    private static final int HAS_COUNTERS = 2;
    private static final int BRIDGED = 4;
    private static final int CUT_SHORT = 8;
    private static final int NOTE = 16;
    private static final int HAS_DOUBT = 32;
    private static final int NOTE_WAIT_MILLIS = 20;
    private static final DeliveryRecord NO_RECORD = DeliveryRecord.getDefaultInstance();

    /** What an entry has room for. Each has all that those before it have. */
    private enum Room {
        MEAN("2", 0),
        COUNTERS("3", COUNTERS_BYTES),
        DOUBT("4", COUNTERS_BYTES + Integer.BYTES),
        FLAGS("5", COUNTERS_BYTES + Integer.BYTES + 1);

        final String version;
        final int entryBytes;

        Room(String version, int moreBytes) {
            this.version = version;
            entryBytes = PLAIN_BODY_BYTES + moreBytes + Integer.BYTES;
        }

        static Room of(DeliveryRecord record) {
            if (record.getCounters().getFlags() != 0) {
                return FLAGS;
            }
            return record.getCounters().hasDoubtJ() ? DOUBT : record.hasCounters() ? COUNTERS : MEAN;
        }
    }

    private final Path file;
    private final int capacity;
    private final MemoryJournal memory = new MemoryJournal(Integer.MAX_VALUE);
    private long forgottenThrough = Stamp.NONE;
    private int entries;
    /** As the file has it. Empty if that names none. */
    private String pool = "";

    private Room entryRoom = Room.MEAN;
    /** The last note's write. Until that is done, {@link #entries} is its thread's. */
    private CompletableFuture<Void> noting = CompletableFuture.allOf();

    private Runnable meanwhile = () -> {};

    private FileJournal(Path file, int capacity) {
        this.file = file.toAbsolutePath();
        this.capacity = capacity;
    }

    /**
     * Creates the file if need be. A last entry that a power cut tore is dropped, and other damage is refused. A unit
     * that may be moved opens its journal with {@link PoolJournals#open}.
     */
    public static FileJournal open(Path file, int capacity) throws IOException {
        var journal = new FileJournal(file, capacity);
        if (Files.exists(file)) {
            journal.load(Files.readAllBytes(file));
        } else {
            journal.rewrite("");
        }
        return journal;
    }

    /** Empty if the file names none. */
    public String pool() {
        return pool;
    }

    /** Writes the file anew, so that no record which has its receipt comes back at the next boot. */
    public void compact() throws IOException {
        rewrite(pool);
    }

    @Override
    public long token() {
        return memory.token();
    }

    @Override
    public void saveToken(long token) {
        await(() -> write(token, NO_RECORD));
        memory.saveToken(token);
    }

    @Override
    public int room() {
        return capacity - memory.records().size();
    }

    @Override
    public void append(DeliveryRecord record) {
        await(() -> write(token(), record));
        memory.append(record);
    }

    /** Waits for slow flash only a moment, and writes nothing while the note before is still on its way. */
    @Override
    public void note(DeliveryRecord soFar) {
        memory.note(soFar);
        if (noting.isDone()) {
            if (lacksRoomFor(soFar)) {
                await(() -> convertFor(soFar));
            }
            ByteBuffer entry = entry(token(), soFar, true);
            noting = CompletableFuture.runAsync(() -> extend(entry), Thread::startVirtualThread);
            noting.copy()
                    .completeOnTimeout(null, NOTE_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    @Override
    public Optional<DeliveryRecord> noted() {
        return memory.noted();
    }

    @Override
    public Collection<DeliveryRecord> records() {
        return memory.records();
    }

    @Override
    public void forgetThrough(long stamp) {
        // Only the stamp of a record that was here is kept, so a wild receipt cannot erase later ones at the next boot.
        for (DeliveryRecord record : memory.records()) {
            if (MemoryJournal.stampOf(record) > stamp) {
                break;
            }
            forgottenThrough = MemoryJournal.stampOf(record);
        }
        memory.forgetThrough(stamp);
    }

    @Override
    public void whileWaiting(Runnable task) {
        meanwhile = task;
    }

    private void await(Runnable writing) {
        var failure =
                CompletableFuture.runAsync(writing, Thread::startVirtualThread).handle((_, thrown) -> thrown);
        while (!failure.thenApply(_ -> true)
                .completeOnTimeout(false, NOTE_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join()) {
            meanwhile.run();
        }
        if (failure.join() instanceof CompletionException thrown) {
            throw thrown.getCause() instanceof RuntimeException cause ? cause : thrown;
        }
    }

    private void load(byte[] bytes) throws IOException {
        Matcher header = HEADER.matcher(new String(bytes, US_ASCII));
        if (!header.lookingAt()) {
            throw new IOException(file + " is not a journal of this version");
        }
        pool = Objects.requireNonNullElse(header.group(2), "");
        entryRoom = Arrays.stream(Room.values())
                .filter(room -> room.version.equals(header.group(1)))
                .findAny()
                .orElse(Room.MEAN);
        int entryBytes = entryRoom.entryBytes;
        int bodyBytes = entryBytes - Integer.BYTES;
        for (int at = header.end(); at + entryBytes <= bytes.length; at += entryBytes) {
            ByteBuffer entry = ByteBuffer.wrap(bytes, at, entryBytes).slice();
            if (entry.getInt(bodyBytes) == checksum(entry.slice(0, bodyBytes))) {
                replay(entry);
            } else if (at + entryBytes < bytes.length) {
                throw new IOException(file + " is damaged at byte " + at
                        + ". Keep it as evidence, and move it aside to start with an empty journal.");
            }
        }
    }

    private void replay(ByteBuffer entry) {
        entries++;
        memory.saveToken(entry.getLong());
        forgetThrough(entry.getLong());
        long stamp = entry.getLong();
        var record = DeliveryRecord.newBuilder()
                .setEpoch(Stamp.epoch(stamp))
                .setRevision(Stamp.revision(stamp))
                .setDeliveredW(entry.getInt())
                .setInForceMs(entry.getInt());
        byte flags = entry.get();
        if ((flags & HAS_COUNTERS) != 0) {
            record.getCountersBuilder()
                    .setStartClockMs(entry.getLong())
                    .setUpJ(entry.getInt())
                    .setDownJ(entry.getInt())
                    .setFallUpJ(entry.getInt())
                    .setFallDownJ(entry.getInt())
                    .setBridged((flags & BRIDGED) != 0)
                    .setCutShort((flags & CUT_SHORT) != 0);
        }
        if ((flags & HAS_DOUBT) != 0) {
            record.getCountersBuilder().setDoubtJ(entry.getInt());
        }
        if (entryRoom == Room.FLAGS && record.hasCounters()) {
            record.getCountersBuilder().setFlags(entry.get(entry.limit() - Integer.BYTES - 1));
        }
        record.setFirstSinceBoot((flags & FIRST_SINCE_BOOT) != 0);
        if ((flags & NOTE) != 0) {
            memory.note(record.build());
        } else if (stamp != Stamp.NONE) {
            memory.append(record.build());
        }
    }

    private void write(long token, DeliveryRecord record) {
        awaitNote();
        convertFor(record);
        if (entries - memory.records().size() > capacity) {
            rewriteUnchecked(entryRoom);
        }
        extend(entry(token, record, false));
    }

    /** One that failed is written over. */
    private void awaitNote() {
        noting.handle((_, _) -> true).join();
    }

    private boolean lacksRoomFor(DeliveryRecord record) {
        return Room.of(record).entryBytes > entryRoom.entryBytes;
    }

    private void convertFor(DeliveryRecord record) {
        if (lacksRoomFor(record)) {
            rewriteUnchecked(Room.of(record));
        }
    }

    private void rewriteUnchecked(Room room) {
        try {
            rewrite(pool, room);
        } catch (IOException problem) {
            throw cannotWrite(problem);
        }
    }

    private ByteBuffer entry(long token, DeliveryRecord record, boolean isNote) {
        return put(ByteBuffer.allocate(entryRoom.entryBytes), token, record, isNote, entryRoom);
    }

    /** Writes at the end of the last whole entry, and so over one that was torn. */
    private void extend(ByteBuffer entry) {
        try (var channel = FileChannel.open(file, WRITE)) {
            channel.position(header(pool, entryRoom).length + (long) entries * entryRoom.entryBytes);
            writeDurably(channel, entry);
        } catch (IOException problem) {
            throw cannotWrite(problem);
        }
        entries++;
    }

    private UncheckedIOException cannotWrite(IOException problem) {
        return new UncheckedIOException("cannot write the journal " + file, problem);
    }

    private static byte[] header(String pool, Room room) {
        String version = room == Room.MEAN && pool.isEmpty() ? "1" : room.version + " ";
        return ("tidewell journal " + version + pool + "\n").getBytes(US_ASCII);
    }

    void rewrite(String ofPool) throws IOException {
        rewrite(ofPool, entryRoom);
    }

    private void rewrite(String ofPool, Room room) throws IOException {
        awaitNote();
        byte[] header = header(ofPool, room);
        int kept = memory.records().size() + (memory.noted().isPresent() ? 2 : 1);
        ByteBuffer bytes =
                ByteBuffer.allocate(header.length + kept * room.entryBytes).put(header);
        memory.records().forEach(record -> put(bytes, token(), record, false, room));
        memory.noted().ifPresent(note -> put(bytes, token(), note, true, room));
        put(bytes, token(), NO_RECORD, false, room);
        Path next = file.resolveSibling(file.getFileName() + ".new");
        try (var channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeDurably(channel, bytes);
        }
        Files.move(next, file, ATOMIC_MOVE);
        entries = kept;
        pool = ofPool;
        entryRoom = room;
        syncFolderOf(file);
    }

    static void syncFolderOf(Path file) throws IOException {
        try (var folder = FileChannel.open(file.resolveSibling("."), READ)) {
            folder.force(true);
        }
    }

    private ByteBuffer put(ByteBuffer bytes, long token, DeliveryRecord record, boolean isNote, Room room) {
        int start = bytes.position();
        Counters counters = record.getCounters();
        bytes.putLong(token)
                .putLong(forgottenThrough)
                .putLong(MemoryJournal.stampOf(record))
                .putInt(record.getDeliveredW())
                .putInt(record.getInForceMs())
                .put((byte) ((record.getFirstSinceBoot() ? FIRST_SINCE_BOOT : 0)
                        | (record.hasCounters() ? HAS_COUNTERS : 0)
                        | (counters.getBridged() ? BRIDGED : 0)
                        | (counters.getCutShort() ? CUT_SHORT : 0)
                        | (counters.hasDoubtJ() ? HAS_DOUBT : 0)
                        | (isNote ? NOTE : 0)));
        if (room != Room.MEAN) {
            bytes.putLong(counters.getStartClockMs())
                    .putInt(counters.getUpJ())
                    .putInt(counters.getDownJ())
                    .putInt(counters.getFallUpJ())
                    .putInt(counters.getFallDownJ());
        }
        if (room.compareTo(Room.DOUBT) >= 0) {
            bytes.putInt(counters.getDoubtJ());
        }
        if (room == Room.FLAGS) {
            bytes.put((byte) counters.getFlags());
        }
        return bytes.putInt(checksum(bytes.slice(start, bytes.position() - start)));
    }

    private static void writeDurably(FileChannel channel, ByteBuffer filled) throws IOException {
        filled.flip();
        while (filled.hasRemaining()) {
            channel.write(filled);
        }
        channel.force(false);
    }

    private static int checksum(ByteBuffer body) {
        var crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
