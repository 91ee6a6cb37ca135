package tidewell.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tidewell.protocol.log.EntryColumns;

/**
 * Decodes the packed lists of log entries into arrays. Protobuf's own lists grow number by number, and it guesses each
 * number's length anew, which takes four times as long.
 */
final class PackedLists {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MORE_BITS = 0x8080_8080_8080_8080L;
    private static final int DIGIT_BITS = 7;
    private static final long DIGIT = (1 << DIGIT_BITS) - 1;
    private static final Parser<EntryColumns> ENTRIES = DiscardUnknownFieldsParser.wrap(EntryColumns.parser());

    private PackedLists() {}

    static EntryColumns ofEntry(ByteString entry) {
        return parse(ENTRIES, entry);
    }

    /** Copies no list. */
    static <T extends Message> T parse(Parser<T> parser, ByteString message) {
        CodedInputStream input = message.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalStateException("the log holds bytes that this release cannot read", malformed);
        }
    }

    /** Of uint32, or of bool. */
    static int[] unsigned(ByteString packed) {
        byte[] bytes = padded(packed);
        int[] values = new int[count(bytes, packed.size())];
        if (values.length == packed.size()) {
            for (int i = 0; i < values.length; i++) {
                values[i] = bytes[i];
            }
            return values;
        }
        for (int i = 0, at = 0; i < values.length; i++) {
            long word = (long) WORDS.get(bytes, at);
            long lastBytes = ~word & MORE_BITS;
            long own = word & (lastBytes ^ (lastBytes - 1));
            values[i] = (int) (digit(own, 0) | digit(own, 1) | digit(own, 2) | digit(own, 3) | digit(own, 4));
            at += (Long.numberOfTrailingZeros(lastBytes) + 1) >> 3;
        }
        return values;
    }

    private static long digit(long word, int place) {
        return (word >>> place) & (DIGIT << (DIGIT_BITS * place));
    }

    /** Of sint32. */
    static int[] signed(ByteString packed) {
        int[] values = unsigned(packed);
        for (int i = 0; i < values.length; i++) {
            values[i] = CodedInputStream.decodeZigZag32(values[i]);
        }
        return values;
    }

    /** Of fixed32. */
    static int[] fixed(ByteString packed) {
        int[] values = new int[packed.size() / Integer.BYTES];
        packed.asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer()
                .get(values);
        return values;
    }

    /** Of uint64, which suits numbers that are all about as long. */
    static long[] longs(ByteString packed) {
        byte[] bytes = padded(packed);
        long[] values = new long[count(bytes, packed.size())];
        for (int i = 0, at = 0; i < values.length; i++) {
            long value = 0;
            int shift = 0;
            do {
                value |= (bytes[at] & DIGIT) << shift;
                shift += DIGIT_BITS;
            } while (bytes[at++] < 0);
            values[i] = value;
        }
        return values;
    }

    /** So that a whole word can be read at any of its bytes. */
    private static byte[] padded(ByteString packed) {
        byte[] bytes = new byte[packed.size() + Long.BYTES];
        packed.copyTo(bytes, 0);
        return bytes;
    }

    private static int count(byte[] padded, int size) {
        int continued = 0;
        for (int at = 0; at < size; at += Long.BYTES) {
            continued += Long.bitCount((long) WORDS.get(padded, at) & MORE_BITS);
        }
        return size - continued;
    }
}
