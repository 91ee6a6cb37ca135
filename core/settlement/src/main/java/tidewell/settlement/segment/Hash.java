package tidewell.settlement.segment;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 value. Its text is 64 hexadecimal digits. */
public record Hash(long first, long second, long third, long fourth) {
    public static final int BYTES = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    public static Hash of(byte[]... parts) {
        MessageDigest digest = digest();
        for (byte[] part : parts) {
            digest.update(part);
        }
        return finish(digest);
    }

    public static Hash read(ByteBuffer from) {
        return new Hash(from.getLong(), from.getLong(), from.getLong(), from.getLong());
    }

    public static Hash from(ByteString bytes) {
        return read(bytes.asReadOnlyByteBuffer());
    }

    public static Hash parse(String text) {
        if (text.length() != 2 * BYTES) {
            throw new IllegalArgumentException("a hash has " + 2 * BYTES + " hexadecimal digits");
        }
        return read(ByteBuffer.wrap(HexFormat.of().parseHex(text)));
    }

    static Hash finish(MessageDigest digest) {
        return read(ByteBuffer.wrap(digest.digest()));
    }

    static MessageDigest digest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("every JDK has SHA-256", impossible);
        }
    }

    public ByteString toByteString() {
        return ByteString.copyFrom(bytes());
    }

    public byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(first)
                .putLong(second)
                .putLong(third)
                .putLong(fourth)
                .array();
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
