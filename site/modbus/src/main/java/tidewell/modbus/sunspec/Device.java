package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.sunspec.Scanner.Place;

/** The SunSpec models of one device, with each one's registers as they were last read. */
final class Device {
    private static final int MAX_SCALE_FACTOR = 10;
    private static final int MAX_REGISTERS_A_REQUEST = 125;
    private static final String MOVED = "its register map has changed, and is scanned again";

    private final Bus bus;
    private final List<Place> places;
    private final int endAddress;
    private final Map<Integer, List<int[]>> blocks = new HashMap<>();

    Device(Bus bus, List<Place> places, int endAddress) {
        this.bus = bus;
        this.places = places;
        this.endAddress = endAddress;
    }

    /** In the map's order, with any repeats. */
    List<Integer> models() {
        return places.stream().map(Place::model).toList();
    }

    /** How often it has a model of this family. */
    int count(int model) {
        return placesOf(model).size();
    }

    private List<Place> placesOf(int model) {
        return places.stream()
                .filter(place -> Point.familyOf(place.model()) == model)
                .toList();
    }

    /**
     * One request for each time that it has the model, unless that has over four DC ports, so that values and their
     * scale factors are of the same moment. A failure leaves them unknown.
     */
    void refresh(int model) throws IOException {
        blocks.remove(model);
        var read = new ArrayList<int[]>();
        for (Place place : placesOf(model)) {
            int[] block = new int[Math.min(registersNeeded(model), place.registers())];
            for (int at = 0; at < block.length; at += MAX_REGISTERS_A_REQUEST) {
                int count = Math.min(MAX_REGISTERS_A_REQUEST, block.length - at);
                System.arraycopy(bus.read(place.address() + at, count), 0, block, at, count);
            }
            if (!place.isHeaderOf(block)) {
                throw new IOException(MOVED);
            }
            read.add(block);
        }
        blocks.put(model, read);
    }

    /** Fails if a model has been added. */
    void checkEnd() throws IOException {
        if (!Scanner.endsAt(bus, endAddress)) {
            throw new IOException(MOVED);
        }
    }

    private static int registersNeeded(int model) {
        return Point.GROUPS.containsKey(model)
                ? Integer.MAX_VALUE
                : Arrays.stream(Point.values())
                        .filter(point -> point.model == model)
                        .mapToInt(Point::end)
                        .max()
                        .orElseThrow();
    }

    /** Scaled, and empty if the device does not have it. */
    OptionalDouble get(Point point) {
        return all(point).stream().findFirst().orElse(OptionalDouble.empty());
    }

    /** The same for each time that it has the model, and for each DC port. */
    List<OptionalDouble> all(Point point) {
        var values = new ArrayList<OptionalDouble>();
        for (int[] block : blocks.getOrDefault(point.model, List.of())) {
            Point.Group group = Point.GROUPS.getOrDefault(point.model, new Point.Group(0, block.length));
            for (int port = 0; port < (block.length - group.offset()) / group.registers(); port++) {
                values.add(get(point, block, point.offset + port * group.registers()));
            }
        }
        return values;
    }

    private static OptionalDouble get(Point point, int[] block, int offset) {
        OptionalDouble step = step(point, block);
        if (step.isEmpty() || !Double.isFinite(point.type.decode(block, offset))) {
            return OptionalDouble.empty();
        }
        return OptionalDouble.of(point.type.decode(block, offset) * step.getAsDouble());
    }

    /** The first of these that it has. */
    OptionalDouble first(Point... points) {
        return Arrays.stream(points)
                .flatMapToDouble(point -> get(point).stream())
                .findFirst();
    }

    double orNaN(Point point) {
        return get(point).orElse(Double.NaN);
    }

    double less(Point point, Point other) {
        return orNaN(point) - orNaN(other);
    }

    boolean is(Point point, int value) {
        return get(point).equals(OptionalDouble.of(value));
    }

    /** What one count of the point stands for. */
    OptionalDouble step(Point point) {
        List<int[]> read = blocks.getOrDefault(point.model, List.of());
        return read.isEmpty() ? OptionalDouble.empty() : step(point, read.getFirst());
    }

    private static OptionalDouble step(Point point, int[] block) {
        if (block.length < point.end()) {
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
        int model = points.getFirst().model;
        Place place =
                placesOf(model).stream().findFirst().orElseThrow(() -> new IOException("it has no model " + model));
        bus.write(place.address() + points.getFirst().offset, registers.build().toArray());
    }
}
