package tidewell.catalog.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Encodes and cuts up what the catalog stores and sends. */
public final class CatalogCodec {
    /** All is written in this one. Format 1 is that of 0.5.0 and before, 2 of up to 0.7.0, and 3 of 0.8.0. They differ only by the fields that they lack. */
    public static final int FORMAT = 4;

    /** Small enough that a piece never holds up a pool's messages on the connection that they share. */
    private static final int PART_BYTES = 256 * 1024;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private CatalogCodec() {}

    static boolean isReadable(int format) {
        return format >= 1 && format <= FORMAT;
    }

    /** For bytes that this program wrote and a checksum guarded. */
    public static <T> T decode(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The catalog holds bytes that it cannot read", e);
        }
    }

    /** A whole file: the format, a checksum and the content. */
    public static ByteString seal(ByteString content) {
        var header = ByteBuffer.allocate(HEADER_BYTES).putInt(FORMAT).putInt(checksum(content));
        return ByteString.copyFrom(header.flip()).concat(content);
    }

    public static ByteString unseal(ByteString file) throws IOException {
        ByteBuffer header = file.asReadOnlyByteBuffer();
        if (file.size() < HEADER_BYTES
                || !isReadable(header.getInt())
                || header.getInt() != checksum(file.substring(HEADER_BYTES))) {
            throw new IOException("its format or checksum is wrong");
        }
        return file.substring(HEADER_BYTES);
    }

    private static int checksum(ByteString bytes) {
        var crc = new CRC32C();
        crc.update(bytes.asReadOnlyByteBuffer());
        return (int) crc.getValue();
    }

    /** At least one part, even of nothing. */
    public static List<ByteString> split(ByteString bytes) {
        var parts = new ArrayList<ByteString>();
        for (int at = 0; at == 0 || at < bytes.size(); at += PART_BYTES) {
            parts.add(bytes.substring(at, Math.min(at + PART_BYTES, bytes.size())));
        }
        return parts;
    }
}
