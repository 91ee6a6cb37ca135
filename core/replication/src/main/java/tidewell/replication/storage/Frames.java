package tidewell.replication.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import tidewell.replication.format.DiskRecord;
import tidewell.replication.model.ProtobufRopes;

/**
 * Records on disk: length, CRC-32C of the length, CRC-32C of the content, content. The length has a checksum of its
 * own so that a flipped byte in it is not taken for a write that was cut short.
 */
public final class Frames {
    static final int HEAD_BYTES = 3 * Integer.BYTES;

    static final int SECTOR_BYTES = 512;

    private static final int SMALL_RECORD_BYTES = 8 << 10;
    private static final int MOST_COPIED_BYTES = 1 << 20;

    enum Ending {
        CLEAN,
        TORN,
        DAMAGED
    }

    /** The records in a file's {@code sound} beginning, and what follows them. */
    record Scan(List<DiskRecord> records, ByteString sound, Ending ending) {}

    private Frames() {}

    /** The result shares the memory of large records. Small ones cost less to copy than to point at. */
    public static ByteString frame(List<ByteString> records) {
        long bytes = bytes(records);
        if (bytes < Math.min((long) SMALL_RECORD_BYTES * records.size(), MOST_COPIED_BYTES)) {
            byte[] flat = new byte[(int) bytes];
            var buffer = ByteBuffer.wrap(flat);
            records.forEach(record -> put(buffer, record));
            return UnsafeByteOperations.unsafeWrap(flat);
        }
        var parts = new ArrayList<ByteString>(2 * records.size());
        for (ByteString record : records) {
            var head = ByteBuffer.allocate(HEAD_BYTES);
            putHead(head, record.size(), checksum(record));
            parts.add(ByteString.copyFrom(head.flip()));
            parts.add(record);
        }
        return ByteString.copyFrom(parts);
    }

    /** Frames a record into a buffer that wraps a whole array. */
    @SuppressWarnings("ByteBufferBackingArray")
    static void put(ByteBuffer buffer, ByteString record) {
        int contentAt = buffer.position() + HEAD_BYTES;
        record.copyTo(buffer.array(), contentAt);
        putHead(buffer, record.size(), checksum(buffer.array(), contentAt, record.size()));
        buffer.position(contentAt + record.size());
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private static void putHead(ByteBuffer buffer, int length, int checksum) {
        buffer.putInt(length);
        buffer.putInt(checksum(buffer.array(), buffer.position() - Integer.BYTES, Integer.BYTES));
        buffer.putInt(checksum);
    }

    static long bytes(List<ByteString> records) {
        long bytes = 0;
        for (ByteString record : records) {
            bytes += HEAD_BYTES + record.size();
        }
        return bytes;
    }

    /** The record that ends a log file which relies on no shared file any more. */
    static ByteString wholeMark(long fileId) {
        return frame(List.of(DiskRecord.newBuilder().setWhole(fileId).build().toByteString()));
    }

    /** As its header has it, or 0 if that cannot be read. */
    static long fileId(ByteString file) throws InvalidProtocolBufferException {
        List<DiskRecord> first = scan(file.substring(0, Math.min(file.size(), SECTOR_BYTES))).records;
        return first.isEmpty() ? 0 : first.getFirst().getHeader().getId();
    }

    static Scan scan(ByteString file) throws InvalidProtocolBufferException {
        var records = new ArrayList<DiskRecord>();
        int at = 0;
        while (at < file.size()) {
            ByteString rest = file.substring(at);
            if (rest.size() < HEAD_BYTES) {
                return new Scan(records, file.substring(0, at), Ending.TORN);
            }
            if (checksum(rest.substring(0, Integer.BYTES)) != word(rest, 1)) {
                return new Scan(records, file.substring(0, at), mismatch(file, at, 2 * Integer.BYTES));
            }
            int length = word(rest, 0);
            if (length < 0) {
                return new Scan(records, file.substring(0, at), Ending.DAMAGED);
            }
            if (length > rest.size() - HEAD_BYTES) {
                return new Scan(records, file.substring(0, at), Ending.TORN);
            }
            ByteString content = rest.substring(HEAD_BYTES, HEAD_BYTES + length);
            if (checksum(content) != word(rest, 2)) {
                return new Scan(records, file.substring(0, at), mismatch(file, at, HEAD_BYTES + length));
            }
            records.add(ProtobufRopes.parse(DiskRecord.parser(), content));
            at += HEAD_BYTES + length;
        }
        return new Scan(records, file.substring(0, at), Ending.CLEAN);
    }

    /**
     * Why the bytes at this place fail their checksum. A file system may grow a file before it writes the content, which
     * then reads as zeros, from the file's old end or from the start of any later sector.
     */
    private static Ending mismatch(ByteString file, int at, int bytes) {
        int lastSector = (at + bytes - 1) / SECTOR_BYTES * SECTOR_BYTES;
        return isBlank(file.substring(Math.max(at, lastSector))) ? Ending.TORN : Ending.DAMAGED;
    }

    static boolean isBlank(ByteString bytes) {
        var each = bytes.iterator();
        while (each.hasNext()) {
            if (each.nextByte() != 0) {
                return false;
            }
        }
        return true;
    }

    private static int word(ByteString bytes, int index) {
        return ByteBuffer.wrap(bytes.substring(index * Integer.BYTES, (index + 1) * Integer.BYTES)
                        .toByteArray())
                .getInt();
    }

    static int checksum(ByteString bytes) {
        var crc = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(crc::update);
        return (int) crc.getValue();
    }

    static int checksum(byte[] bytes, int from, int length) {
        var crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
