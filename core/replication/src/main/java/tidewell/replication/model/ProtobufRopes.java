package tidewell.replication.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import tidewell.replication.format.LogItem;

/** Protobuf without copies of large fields. Encoded fields, joined end to end, are an encoded message. */
public final class ProtobufRopes {
    private ProtobufRopes() {}

    /** Encodes a field of bytes, or of a message that is already encoded. The result shares the content's memory. */
    public static ByteString field(int number, ByteString content) {
        var head = new byte
                [CodedOutputStream.computeTagSize(number) + CodedOutputStream.computeUInt32SizeNoTag(content.size())];
        try {
            var out = CodedOutputStream.newInstance(head);
            out.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(content.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UnsafeByteOperations.unsafeWrap(head).concat(content);
    }

    public static ByteString field(int number, LogItem item) {
        if (!item.hasPayload()) {
            return field(number, item.toByteString());
        }
        ByteString rest = item.toBuilder().clearPayload().build().toByteString();
        return field(number, rest.concat(field(LogItem.PAYLOAD_FIELD_NUMBER, item.getPayload())));
    }

    /** The message's byte fields share the memory of {@code bytes}, if that is in one piece. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) throws InvalidProtocolBufferException {
        var in = bytes.newCodedInput();
        in.enableAliasing(true);
        return parser.parseFrom(in);
    }
}
