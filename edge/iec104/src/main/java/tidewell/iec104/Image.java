package tidewell.iec104;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One pool's points, as one master should see them and as it last did. */
final class Image {
    /** A feed that is older than this is no longer shown as valid. */
    static final long STALE_MILLIS = 2_000;

    private static final int INVALID = 0x80;
    private static final int NOT_TOPICAL = 0x40;

    private record Value(float number, int quality) {}

    private final Map<Point, Value> shown = new EnumMap<>(Point.class);
    private final int commonAddress;
    private @Nullable Feed feed;
    private long readMillis;

    Image(int commonAddress) {
        this.commonAddress = commonAddress;
    }

    void update(Feed newer, long nowMillis) {
        feed = newer;
        readMillis = nowMillis;
    }

    /** Every point as it was last sent, without time tags, for a general interrogation. */
    List<Asdu> all(int originator) {
        var head = new Asdu(0, 0, Asdu.INTERROGATED, originator, commonAddress, ByteString.EMPTY);
        return pack(shown, head, Asdu.SINGLE_POINT, Asdu.MEASUREMENT, ByteString.EMPTY);
    }

    /** The points that have changed since they were last sent. */
    List<Asdu> changes(Plant.Pool pool, long nowMillis, Instant wall) {
        var changed = values(pool, nowMillis);
        changed.entrySet().removeAll(shown.entrySet());
        shown.putAll(changed);
        return events(changed, wall);
    }

    /** The last word at this address: not ready, and all else invalid. */
    List<Asdu> retire(Instant wall) {
        shown.replaceAll((point, last) -> point == Point.READY ? new Value(0, 0) : new Value(last.number(), INVALID));
        return events(shown, wall);
    }

    private List<Asdu> events(Map<Point, Value> changed, Instant wall) {
        var head = new Asdu(0, 0, Asdu.SPONTANEOUS, 0, commonAddress, ByteString.EMPTY);
        return pack(changed, head, Asdu.TIMED_SINGLE_POINT, Asdu.TIMED_MEASUREMENT, TimeTag.encode(wall));
    }

    private Map<Point, Value> values(Plant.Pool pool, long nowMillis) {
        var values = new EnumMap<Point, Value>(Point.class);
        for (var point : Point.values()) {
            if (point.kind != Point.Kind.COMMAND) {
                values.put(point, value(point, pool, nowMillis));
            }
        }
        return values;
    }

    private Value value(Point point, Plant.Pool pool, long nowMillis) {
        boolean fresh = feed != null && nowMillis - readMillis <= STALE_MILLIS;
        if (point == Point.READY && !fresh) {
            return new Value(0, 0);
        }
        if (feed == null || (point == Point.ECHO && feed.epoch() == 0)) {
            return new Value(0, INVALID);
        }
        // Adding zero turns the minus zero of a flipped sign into zero.
        float number = (float) (point.in(feed, readMillis) * (point.kind == Point.Kind.SIGNED ? pool.sign() : 1)) + 0f;
        return new Value(number, !fresh ? INVALID : feed.ready() || point == Point.READY ? 0 : NOT_TOPICAL);
    }

    /** Status first, since it is the more urgent. The points of either kind fit one ASDU. */
    private static List<Asdu> pack(
            Map<Point, Value> values, Asdu head, int statusType, int measurementType, ByteString time) {
        var asdus = new ArrayList<Asdu>();
        for (boolean status : List.of(true, false)) {
            var bytes = ByteBuffer.allocate(Asdu.MAX_OBJECT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            var chosen = values.entrySet().stream()
                    .filter(entry -> (entry.getKey().kind == Point.Kind.STATUS) == status)
                    .toList();
            chosen.forEach(entry -> time.copyTo(put(bytes, entry.getKey(), entry.getValue())));
            if (!chosen.isEmpty()) {
                int type = status ? statusType : measurementType;
                asdus.add(new Asdu(
                        type,
                        chosen.size(),
                        head.cause(),
                        head.originator(),
                        head.commonAddress(),
                        ByteString.copyFrom(bytes.flip())));
            }
        }
        return asdus;
    }

    private static ByteBuffer put(ByteBuffer bytes, Point point, Value value) {
        bytes.putShort((short) point.address).put((byte) (point.address >> Short.SIZE));
        return point.kind == Point.Kind.STATUS
                ? bytes.put((byte) (value.quality() | (int) value.number()))
                : bytes.putFloat(value.number()).put((byte) value.quality());
    }
}
