package tidewell.dispatch.links;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the name that heads each of a cloud's messages. All pools share one string for it, which thus stays in the cache and
 * is compared at a glance. Any thread may use it: a name that loses its place is only decoded again.
 */
final class CloudNames {
    private static final int PLACES = 256;

    private record Name(byte[] bytes, String text) {}

    private static final @Nullable Name[] KNOWN = new Name[PLACES];

    private CloudNames() {}

    static String of(byte[] bytes, int from, int to) throws InvalidProtocolBufferException {
        int place = 0;
        for (int at = from; at < to; at++) {
            place = Math.floorMod(31 * place + bytes[at], PLACES);
        }
        Name known = KNOWN[place];
        if (known != null && Arrays.equals(known.bytes(), 0, known.bytes().length, bytes, from, to)) {
            return known.text();
        }
        ByteString encoded = ByteString.copyFrom(bytes, from, to - from);
        if (!encoded.isValidUtf8()) {
            throw new InvalidProtocolBufferException("a cloud's name is not UTF-8");
        }
        var name = new Name(encoded.toByteArray(), encoded.toStringUtf8());
        KNOWN[place] = name;
        return name.text();
    }
}
