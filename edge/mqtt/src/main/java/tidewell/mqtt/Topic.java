package tidewell.mqtt;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidewell.common.Names;

/** A topic that a client may publish to. */
record Topic(String pool, boolean hello) {
    static final String EXPECTED = "tidewell/v1/POOL/hello or tidewell/v1/POOL/reports";

    private static final Pattern UP = Pattern.compile("tidewell/v1/([^/]+)/(hello|reports)");
    private static final Pattern DOWN_FILTER =
            Pattern.compile("#|(tidewell|\\+)/(#|(v1|\\+)/(#|(\\+|[^/#+]+)/(#|(\\+|down)(/#)?)))");

    static Optional<Topic> parse(String name) {
        Matcher parts = UP.matcher(name);
        return parts.matches() && Names.poolProblem(parts.group(1)).isEmpty()
                ? Optional.of(new Topic(parts.group(1), parts.group(2).equals("hello")))
                : Optional.empty();
    }

    static String down(String pool) {
        return "tidewell/v1/" + pool + "/down";
    }

    /** The variable header of a PUBLISH to this topic at QoS 0: the name's length, the name, and no properties. */
    static byte[] variableHeader(String name) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(Short.BYTES + text.length + 1)
                .putShort((short) text.length)
                .put(text)
                .array();
    }

    /** The topic name at the head of a PUBLISH's body, unchecked. Empty if the body is too short for it. */
    static String nameIn(byte[] body) {
        int room = body.length - Short.BYTES;
        int length = room < 0 ? 0 : Byte.toUnsignedInt(body[0]) << Byte.SIZE | Byte.toUnsignedInt(body[1]);
        return length > room ? "" : new String(body, Short.BYTES, length, StandardCharsets.UTF_8);
    }

    /** Whether a subscription with this filter can match a topic that the node publishes to. */
    static boolean coversDown(String filter) {
        return DOWN_FILTER.matcher(filter).matches();
    }
}
