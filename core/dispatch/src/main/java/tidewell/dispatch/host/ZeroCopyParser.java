package tidewell.dispatch.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Optional;
import tidewell.protocol.KeepAlives;
import tidewell.protocol.LoggedRecords;
import tidewell.protocol.log.Entry;

/** Parses messages without copying the bytes nested in them. */
public final class ZeroCopyParser {
    private ZeroCopyParser() {}

    /** For bytes from the network: empty if they are malformed. */
    public static <T> Optional<T> parse(Parser<T> parser, ByteString bytes) {
        try {
            return Optional.of(read(parser, bytes));
        } catch (InvalidProtocolBufferException malformed) {
            return Optional.empty();
        }
    }

    /** For bytes from the log, which are checksummed. */
    public static <T> T trusted(Parser<T> parser, ByteString bytes) {
        try {
            return read(parser, bytes);
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalStateException("the log holds bytes that this release cannot read", malformed);
        }
    }

    /** It leaves out delivery records, which are read as {@link LoggedRecords}. */
    public static Entry entry(ByteString logged) {
        return LoggedRecords.headOf(logged).orElseGet(() -> KeepAlives.listed(trusted(Entry.parser(), logged)));
    }

    private static <T> T read(Parser<T> parser, ByteString bytes) throws InvalidProtocolBufferException {
        var input = bytes.newCodedInput();
        input.enableAliasing(true);
        return parser.parseFrom(input);
    }
}
