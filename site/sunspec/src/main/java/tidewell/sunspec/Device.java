package tidewell.sunspec;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The SunSpec models of one device, with each one's registers as they were last read. */
final class Device {
    private static final List<Integer> BASE_ADDRESSES = List.of(40_000, 50_000, 0);
    private static final int[] MARKER = {'S' << 8 | 'u', 'n' << 8 | 'S'};
    private static final int END = 0xFFFF;
    private static final int HEADER_REGISTERS = 2;
    private static final int MAX_MODELS = 200;
    private static final int MAX_SCALE_FACTOR = 10;
    private static final int MAX_REGISTERS_A_REQUEST = 125;

    private record Place(int address, int registers) {}

    private final Bus bus;
    private final Map<Integer, Place> places;
    private final Map<Integer, int[]> blocks = new HashMap<>();

    private Device(Bus bus, Map<Integer, Place> places) {
        this.bus = bus;
        this.places = places;
    }

    static Device discover(Bus bus) throws IOException {
        for (int base : BASE_ADDRESSES) {
            if (Arrays.equals(pairOrEnd(bus, base), MARKER)) {
                return new Device(bus, walk(bus, base + MARKER.length));
            }
        }
        throw new IOException(
                "it has no SunSpec marker at register 40000, 50000 or 0. Switch SunSpec on, and check --modbus-id");
    }

    private static Map<Integer, Place> walk(Bus bus, int first) throws IOException {
        var places = new HashMap<Integer, Place>();
        for (int address = first, seen = 0; seen < MAX_MODELS && address < END; seen++) {
            int[] header = pairOrEnd(bus, address);
            if (header[0] == END || header[0] == 0) {
                break;
            }
            places.putIfAbsent(header[0], new Place(address, HEADER_REGISTERS + header[1]));
            address += HEADER_REGISTERS + header[1];
        }
        return places;
    }

    /** Some devices have no end marker, and refuse to be read there. */
    private static int[] pairOrEnd(Bus bus, int address) throws IOException {
        try {
            return bus.read(address, HEADER_REGISTERS);
        } catch (Bus.Refusal _) {
            return new int[] {END, 0};
        }
    }

    Set<Integer> models() {
        return new TreeSet<>(places.keySet());
    }

    /**
     * One request unless it has over four DC ports, so that values and their scale factors are of the same moment. A
     * failure leaves them unknown.
     */
    void refresh(int model) throws IOException {
        blocks.remove(model);
        Place place = places.get(model);
        if (place != null) {
            int[] block = new int[Math.min(registersNeeded(model), place.registers())];
            for (int at = 0; at < block.length; at += MAX_REGISTERS_A_REQUEST) {
                int count = Math.min(MAX_REGISTERS_A_REQUEST, block.length - at);
                System.arraycopy(bus.read(place.address() + at, count), 0, block, at, count);
            }
            blocks.put(model, block);
        }
    }

    private static int registersNeeded(int model) {
        return model == Point.PRT_TYP.model
                ? Integer.MAX_VALUE
                : Arrays.stream(Point.values())
                        .filter(point -> point.model == model)
                        .mapToInt(Point::end)
                        .max()
                        .orElseThrow();
    }

    /** Scaled, and empty if the device does not have it. */
    OptionalDouble get(Point point) {
        return get(point, point.offset);
    }

    List<OptionalDouble> ofEachPort(Point point) {
        int registers = blocks.getOrDefault(point.model, new int[0]).length;
        return IntStream.range(0, (registers - Point.PRT_TYP.offset) / Point.PORT_REGISTERS)
                .mapToObj(port -> get(point, point.offset + port * Point.PORT_REGISTERS))
                .toList();
    }

    private OptionalDouble get(Point point, int offset) {
        int[] block = blocks.get(point.model);
        OptionalDouble step = step(point);
        if (block == null || step.isEmpty() || point.type.decode(block, offset) == point.type.absent) {
            return OptionalDouble.empty();
        }
        return OptionalDouble.of(point.type.decode(block, offset) * step.getAsDouble());
    }

    boolean is(Point point, int value) {
        return get(point).equals(OptionalDouble.of(value));
    }

    /** The first that the device has. */
    OptionalDouble first(Point... points) {
        return Arrays.stream(points)
                .flatMapToDouble(point -> get(point).stream())
                .findFirst();
    }

    /** What one count of the point stands for. */
    OptionalDouble step(Point point) {
        int[] block = blocks.get(point.model);
        if (block == null || block.length < point.end()) {
            return OptionalDouble.empty();
        }
        int exponent = point.scaleOffset == Point.UNSCALED ? 0 : (short) block[point.scaleOffset];
        return Math.abs(exponent) > MAX_SCALE_FACTOR
                ? OptionalDouble.empty()
                : OptionalDouble.of(Math.pow(10, exponent));
    }

    /** Writes neighbouring points in one request, so that they take effect together. */
    void set(List<Point> points, double... values) throws IOException {
        IntStream.Builder registers = IntStream.builder();
        for (int i = 0; i < values.length; i++) {
            Point point = points.get(i);
            double step = point.scaleOffset == Point.UNSCALED
                    ? 1
                    : step(point).orElseThrow(() -> new IOException(point + " has no scale factor"));
            Arrays.stream(point.type.encode(Math.round(values[i] / step))).forEach(registers);
        }
        Place place = places.get(points.getFirst().model);
        if (place == null) {
            throw new IOException("it has no model " + points.getFirst().model);
        }
        bus.write(place.address() + points.getFirst().offset, registers.build().toArray());
    }
}
