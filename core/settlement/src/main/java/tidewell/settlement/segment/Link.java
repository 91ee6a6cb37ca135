package tidewell.settlement.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import tidewell.protocol.Stamp;

/**
 * A segment's place in its pool's chain. The hash of its text is the segment's hash, and covers everything that the
 * segment and all before it say, however they are compressed.
 *
 * @param afterStamp the segment holds the commands above this stamp, up to and including {@code throughStamp}
 * @param reachStamp its evidence concerns no command below this stamp
 * @param firstMicros none of its revisions was proposed earlier
 * @param lastMicros no revision of this or an earlier segment was proposed later
 */
public record Link(
        String pool,
        long number,
        Hash previous,
        long afterStamp,
        long throughStamp,
        long reachStamp,
        long firstMicros,
        long lastMicros,
        long rows,
        Hash contents,
        Hash units) {
    public static final int BYTES = 7 * Long.BYTES + 3 * Hash.BYTES;

    private static final String TEXT = """
            tidewell-segment 1
            pool %s
            number %s
            previous %s
            after_stamp %s
            through_stamp %s
            reach_stamp %s
            first_us %s
            last_us %s
            rows %s
            contents %s
            units %s
            """;

    /** What stands before segment 1. */
    public static Link origin(String pool) {
        return new Link(pool, 0, Hash.ZERO, Stamp.NONE, Stamp.NONE, Stamp.NONE, 0, 0, 0, Hash.ZERO, Hash.ZERO);
    }

    /** Neither it nor an earlier one has a revision, so it has no rows and its times are 0. */
    public boolean isUndated() {
        return throughStamp == Stamp.NONE;
    }

    /** @throws IllegalArgumentException unless the text is exactly what {@link #text} gives */
    public static Link parse(String text) {
        List<String> values =
                text.lines().map(line -> line.substring(line.indexOf(' ') + 1)).toList();
        if (values.size() != TEXT.lines().count()) {
            throw new IllegalArgumentException("this is not the link of a segment in format 1");
        }
        var link = new Link(
                URLDecoder.decode(values.get(1), UTF_8),
                Long.parseLong(values.get(2)),
                Hash.parse(values.get(3)),
                Long.parseLong(values.get(4)),
                Long.parseLong(values.get(5)),
                Long.parseLong(values.get(6)),
                Long.parseLong(values.get(7)),
                Long.parseLong(values.get(8)),
                Long.parseLong(values.get(9)),
                Hash.parse(values.get(10)),
                Hash.parse(values.get(11)));
        if (!link.text().equals(text)) {
            throw new IllegalArgumentException("this is not the link of a segment in format 1");
        }
        return link;
    }

    public static Link read(String pool, ByteBuffer in) {
        return new Link(
                pool,
                in.getLong(),
                Hash.read(in),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Hash.read(in),
                Hash.read(in));
    }

    /** All but the pool's name, in {@link #BYTES}. */
    public byte[] packed() {
        return ByteBuffer.allocate(BYTES)
                .putLong(number)
                .put(previous.bytes())
                .putLong(afterStamp)
                .putLong(throughStamp)
                .putLong(reachStamp)
                .putLong(firstMicros)
                .putLong(lastMicros)
                .putLong(rows)
                .put(contents.bytes())
                .put(units.bytes())
                .array();
    }

    public String text() {
        return TEXT.formatted(
                URLEncoder.encode(pool, UTF_8),
                number,
                previous,
                afterStamp,
                throughStamp,
                reachStamp,
                firstMicros,
                lastMicros,
                rows,
                contents,
                units);
    }

    public Hash hash() {
        return number == 0 ? Hash.ZERO : Hash.of(text().getBytes(UTF_8));
    }
}
