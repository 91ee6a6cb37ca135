package tidewell.iec104;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.planner.model.Figures;

/** One pool's points, as one master should see them and as it last did. */
final class Image {
    /** A feed that is older than this is no longer shown as valid. */
    static final long STALE_MILLIS = 2_000;

    private static final int INVALID = 0x80;
    private static final int NOT_TOPICAL = 0x40;

    /** {@code number} is as it goes on the wire. */
    private record Value(double number, int quality) {}

    private final Map<Binding, Value> shown = new LinkedHashMap<>();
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
        return pack(shown, Asdu.INTERROGATED, originator, ByteString.EMPTY);
    }

    /** One point again, as it was last sent: the heartbeat if there is one. */
    List<Asdu> repeatOne() {
        return shown.entrySet().stream()
                .filter(entry -> entry.getKey().coding().use == Coding.Use.MEASUREMENT)
                .max(Comparator.comparing(entry -> entry.getKey().point() == Point.HEARTBEAT))
                .map(entry -> pack(Map.of(entry.getKey(), entry.getValue()), Asdu.PERIODIC, 0, ByteString.EMPTY))
                .orElse(List.of());
    }

    /** The points that have changed since they were last sent. */
    List<Asdu> changes(Outstation station, long nowMillis, Instant wall) {
        var changed = new LinkedHashMap<Binding, Value>();
        for (Binding binding : station.bindings()) {
            if (binding.coding().use != Coding.Use.COMMAND) {
                changed.put(binding, value(binding, station.pool(), nowMillis));
            }
        }
        changed.entrySet().removeAll(shown.entrySet());
        shown.putAll(changed);
        return pack(changed, Asdu.SPONTANEOUS, 0, TimeTag.encode(wall));
    }

    /** The last word at this address: not ready, and all else invalid. */
    List<Asdu> retire(Instant wall) {
        shown.replaceAll((binding, last) ->
                binding.point() == Point.READY ? new Value(0, 0) : new Value(last.number(), INVALID));
        return pack(shown, Asdu.SPONTANEOUS, 0, TimeTag.encode(wall));
    }

    private Value value(Binding binding, Plant.Pool pool, long nowMillis) {
        // With no lead, the baseline that is announced is the present one.
        Point point = binding.point() == Point.BASELINE_AHEAD && pool.settings().getBaselineLeadS() == 0
                ? Point.BASELINE
                : binding.point();
        boolean fresh = feed != null && nowMillis - readMillis <= STALE_MILLIS;
        if (point == Point.READY && !fresh) {
            return new Value(0, 0);
        }
        if (feed == null || (point == Point.ECHO && feed.epoch() == 0)) {
            return new Value(0, INVALID);
        }
        double number =
                point.in(feed, pool.settings(), readMillis) * (point.kind == Point.Kind.SIGNED ? pool.sign() : 1);
        return new Value(number / binding.step(), fresh ? quality(point, feed) : INVALID);
    }

    /** A sum of meters has only the units that answer. Others cover for the rest, but its power is not known. */
    private static int quality(Point point, Feed feed) {
        Figures figures = feed.figures();
        if (point == Point.BASELINE_AHEAD) {
            // It is from the log, so it is as good on a node that has just lost its coordinator.
            return figures.announced().isPresent() ? 0 : INVALID;
        }
        boolean lacksSilentUnits = point == Point.POWER || point == Point.BASELINE;
        boolean sumsMeters = lacksSilentUnits || point == Point.DELIVERY;
        if (sumsMeters && figures.read() == 0) {
            return INVALID;
        }
        boolean partial = lacksSilentUnits
                ? feed.quality() != MeterSumQuality.GOOD
                : sumsMeters
                        && (feed.quality() == MeterSumQuality.LACKS_POWER || feed.quality() == MeterSumQuality.UNKNOWN);
        return partial || (!feed.ready() && point != Point.READY) ? NOT_TOPICAL : 0;
    }

    private List<Asdu> pack(Map<Binding, Value> values, int cause, int originator, ByteString time) {
        var asdus = new ArrayList<Asdu>();
        for (Coding coding : Coding.values()) {
            int type = time.isEmpty() ? coding.type : coding.timedType;
            values.entrySet().stream()
                    .filter(entry -> entry.getKey().coding() == coding)
                    .gather(Gatherers.windowFixed(
                            Asdu.MAX_OBJECT_BYTES / (Asdu.ADDRESS_BYTES + coding.bytes() + time.size())))
                    .forEach(some -> asdus.add(
                            new Asdu(type, some.size(), cause, originator, commonAddress, objects(some, time))));
        }
        return asdus;
    }

    private static ByteString objects(List<Map.Entry<Binding, Value>> values, ByteString time) {
        var bytes = ByteBuffer.allocate(Asdu.MAX_OBJECT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (var entry : values) {
            Binding binding = entry.getKey();
            bytes.putShort((short) binding.address()).put((byte) (binding.address() >> Short.SIZE));
            binding.coding()
                    .write(bytes, entry.getValue().number(), entry.getValue().quality());
            time.copyTo(bytes);
        }
        return ByteString.copyFrom(bytes.flip());
    }
}
