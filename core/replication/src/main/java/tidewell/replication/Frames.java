package tidewell.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import tidewell.replication.format.DiskRecord;

/**
 * Records on disk: length, CRC-32C of the length, CRC-32C of the content, content. The length has a checksum of its
 * own so that a flipped byte in it is not taken for a write that was cut short.
 */
final class Frames {
    static final int HEAD_BYTES = 3 * Integer.BYTES;

    private static final int SECTOR_BYTES = 512;

    enum Ending {
        CLEAN,
        TORN,
        DAMAGED
    }

    /** The records in a file's {@code sound} beginning, and what follows them. */
    record Scan(List<DiskRecord> records, ByteString sound, Ending ending) {}

    private Frames() {}

    static ByteString frame(List<ByteString> records) {
        ByteString framed = ByteString.EMPTY;
        for (ByteString record : records) {
            ByteString length = encode(record.size());
            framed = framed.concat(length.concat(checksum(length)).concat(checksum(record)))
                    .concat(record);
        }
        return framed;
    }

    static Scan scan(ByteString file) throws InvalidProtocolBufferException {
        var records = new ArrayList<DiskRecord>();
        int at = 0;
        while (at < file.size()) {
            ByteString rest = file.substring(at);
            if (rest.size() < HEAD_BYTES) {
                return new Scan(records, file.substring(0, at), Ending.TORN);
            }
            if (!checksum(word(rest, 0)).equals(word(rest, 1))) {
                return new Scan(records, file.substring(0, at), mismatch(file, at, 2 * Integer.BYTES));
            }
            int length = ByteBuffer.wrap(word(rest, 0).toByteArray()).getInt();
            if (length < 0) {
                return new Scan(records, file.substring(0, at), Ending.DAMAGED);
            }
            if (length > rest.size() - HEAD_BYTES) {
                return new Scan(records, file.substring(0, at), Ending.TORN);
            }
            ByteString content = rest.substring(HEAD_BYTES, HEAD_BYTES + length);
            if (!checksum(content).equals(word(rest, 2))) {
                return new Scan(records, file.substring(0, at), mismatch(file, at, HEAD_BYTES + length));
            }
            records.add(Ropes.parse(DiskRecord.parser(), content));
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

    private static boolean isBlank(ByteString bytes) {
        var each = bytes.iterator();
        while (each.hasNext()) {
            if (each.nextByte() != 0) {
                return false;
            }
        }
        return true;
    }

    private static ByteString word(ByteString bytes, int index) {
        return bytes.substring(index * Integer.BYTES, (index + 1) * Integer.BYTES);
    }

    private static ByteString checksum(ByteString bytes) {
        var crc = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(crc::update);
        return encode((int) crc.getValue());
    }

    private static ByteString encode(int value) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(value).flip());
    }
}
