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
import java.util.Collection;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * A journal in one file, kind to flash: a record or a new token is one small append and one sync, and a receipt is no
 * write at all. Every entry repeats the token and the last receipt. The file is replaced only when it is mostly stale.
 * Its first line names its pool, except in version 1. {@link PoolJournals} keeps one for each pool.
 */
public final class FileJournal implements Journal {
    /** Nine hours of commands at the highest rate allowed, in a file of at most 5 MB. */
    public static final int DEFAULT_CAPACITY = 65_536;

    private static final Pattern HEADER = Pattern.compile("tidewell journal (?:1|2 ([\\w.-]+))\n");
    private static final int BODY_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + 1;
    private static final int ENTRY_BYTES = BODY_BYTES + Integer.BYTES;
    private static final DeliveryRecord NO_RECORD = DeliveryRecord.getDefaultInstance();

    private final Path file;
    private final int capacity;
    private final MemoryJournal memory = new MemoryJournal(Integer.MAX_VALUE);
    private long forgottenThrough = Stamp.NONE;
    private int entries;
    /** As the file has it. Empty if that names none. */
    private String pool = "";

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
        write(token, NO_RECORD);
        memory.saveToken(token);
    }

    @Override
    public int room() {
        return capacity - memory.records().size();
    }

    @Override
    public void append(DeliveryRecord record) {
        write(token(), record);
        memory.append(record);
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

    private void load(byte[] bytes) throws IOException {
        Matcher header = HEADER.matcher(new String(bytes, US_ASCII));
        if (!header.lookingAt()) {
            throw new IOException(file + " is not a journal of this version");
        }
        pool = Objects.requireNonNullElse(header.group(1), "");
        for (int at = header.end(); at + ENTRY_BYTES <= bytes.length; at += ENTRY_BYTES) {
            ByteBuffer entry = ByteBuffer.wrap(bytes, at, ENTRY_BYTES).slice();
            if (entry.getInt(BODY_BYTES) == checksum(entry.slice(0, BODY_BYTES))) {
                replay(entry);
            } else if (at + ENTRY_BYTES < bytes.length) {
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
        if (stamp != Stamp.NONE) {
            memory.append(DeliveryRecord.newBuilder()
                    .setEpoch(Stamp.epoch(stamp))
                    .setRevision(Stamp.revision(stamp))
                    .setDeliveredW(entry.getInt())
                    .setInForceMs(entry.getInt())
                    .setFirstSinceBoot(entry.get() != 0)
                    .build());
        }
    }

    /** Writes at the end of the last whole entry, and so over one that was torn. */
    private void write(long token, DeliveryRecord record) {
        try {
            if (entries - memory.records().size() > capacity) {
                compact();
            }
            try (var channel = FileChannel.open(file, WRITE)) {
                channel.position(header(pool).length + (long) entries * ENTRY_BYTES);
                writeDurably(channel, put(ByteBuffer.allocate(ENTRY_BYTES), token, record));
            }
            entries++;
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot write the journal " + file, problem);
        }
    }

    private static byte[] header(String pool) {
        return (pool.isEmpty() ? "tidewell journal 1\n" : "tidewell journal 2 " + pool + "\n").getBytes(US_ASCII);
    }

    void rewrite(String ofPool) throws IOException {
        byte[] header = header(ofPool);
        int kept = memory.records().size() + 1;
        ByteBuffer bytes =
                ByteBuffer.allocate(header.length + kept * ENTRY_BYTES).put(header);
        memory.records().forEach(record -> put(bytes, token(), record));
        put(bytes, token(), NO_RECORD);
        Path next = file.resolveSibling(file.getFileName() + ".new");
        try (var channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeDurably(channel, bytes);
        }
        Files.move(next, file, ATOMIC_MOVE);
        entries = kept;
        pool = ofPool;
        syncFolderOf(file);
    }

    static void syncFolderOf(Path file) throws IOException {
        try (var folder = FileChannel.open(file.resolveSibling("."), READ)) {
            folder.force(true);
        }
    }

    private ByteBuffer put(ByteBuffer bytes, long token, DeliveryRecord record) {
        int start = bytes.position();
        bytes.putLong(token)
                .putLong(forgottenThrough)
                .putLong(MemoryJournal.stampOf(record))
                .putInt(record.getDeliveredW())
                .putInt(record.getInForceMs())
                .put((byte) (record.getFirstSinceBoot() ? 1 : 0));
        return bytes.putInt(checksum(bytes.slice(start, BODY_BYTES)));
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
