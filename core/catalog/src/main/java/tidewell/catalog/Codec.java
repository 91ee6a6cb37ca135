package tidewell.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;

/** Encodes and cuts up what the catalog stores and sends. */
final class Codec {
    static final int FORMAT = 1;

    /** Small enough that a piece never holds up a pool's messages on the connection that they share. */
    private static final int PART_BYTES = 256 * 1024;

    private Codec() {}

    /** For bytes that this program wrote and a checksum guarded. */
    static <T> T decode(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The catalog holds bytes that it cannot read", e);
        }
    }

    /** At least one part, even of nothing. */
    static List<ByteString> split(ByteString bytes) {
        var parts = new ArrayList<ByteString>();
        for (int at = 0; at == 0 || at < bytes.size(); at += PART_BYTES) {
            parts.add(bytes.substring(at, Math.min(at + PART_BYTES, bytes.size())));
        }
        return parts;
    }
}
