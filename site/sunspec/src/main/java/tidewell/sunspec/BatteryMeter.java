package tidewell.sunspec;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where a device shows its battery's power. On a hybrid inverter, that of model 701 includes the sun. */
enum BatteryMeter {
    AC_TERMINALS,
    STORAGE_PORTS,
    BATTERY_BANK;

    /** The power at the AC terminals and the battery's own, and whether a PV port shows any. */
    record Reading(double acWatts, double dcWatts, boolean sunShown) {}

    private static final int PV_PORT = 0;
    private static final int STORAGE_PORT = 1;
    /** A value whose scale factor has moved before it is tenfold. */
    private static final double BEYOND_RATING = 1.25;

    static BatteryMeter of(Device device) throws IOException {
        device.refresh(Point.PRT_TYP.model);
        device.refresh(Point.BANK_W.model);
        List<OptionalDouble> types = device.ofEachPort(Point.PRT_TYP);
        boolean hybrid = types.contains(OptionalDouble.of(PV_PORT));
        if (!hybrid && types.contains(OptionalDouble.of(STORAGE_PORT))) {
            return AC_TERMINALS;
        } else if (portWatts(device, STORAGE_PORT).isPresent()) {
            return STORAGE_PORTS;
        } else if (device.get(Point.BANK_W).isPresent()) {
            return BATTERY_BANK;
        } else if (hybrid) {
            throw new IOException("it has a PV port, and shows its battery's own power in neither model 714 nor 802,"
                    + " so the sun would count as delivery");
        }
        return AC_TERMINALS;
    }

    /** Empty if the device does not show the battery's power, or shows what it cannot do. */
    Optional<Reading> read(Device device, Losses losses) throws IOException {
        device.refresh(Point.W.model);
        OptionalDouble acWatts = device.get(Point.W);
        OptionalDouble ownWatts = switch (this) {
            case AC_TERMINALS -> acWatts;
            case STORAGE_PORTS -> {
                device.refresh(Point.PRT_DCW.model);
                yield portWatts(device, STORAGE_PORT);
            }
            case BATTERY_BANK -> {
                device.refresh(Point.BANK_W.model);
                yield device.get(Point.BANK_W);
            }
        };
        if (acWatts.isEmpty() || ownWatts.isEmpty()) {
            return Optional.empty();
        }
        double ratedWatts = Stream.of(Point.W_MAX_RTG, Point.W_CHA_RTE_MAX_RTG, Point.W_DIS_CHA_RTE_MAX_RTG)
                .flatMapToDouble(point -> device.get(point).stream())
                .max()
                .orElse(Double.POSITIVE_INFINITY);
        var reading = new Reading(
                acWatts.getAsDouble(),
                ownWatts.getAsDouble(),
                this == STORAGE_PORTS && portWatts(device, PV_PORT).orElse(0) > 0);
        if (this != AC_TERMINALS) {
            losses.see(reading, ratedWatts);
        }
        return Optional.of(reading)
                .filter(_ -> Math.abs(losses.batteryWatts(reading, reading)) <= BEYOND_RATING * ratedWatts);
    }

    private static OptionalDouble portWatts(Device device, int type) {
        List<OptionalDouble> types = device.ofEachPort(Point.PRT_TYP);
        List<OptionalDouble> watts = device.ofEachPort(Point.PRT_DCW);
        return IntStream.range(0, types.size())
                .filter(port -> types.get(port).equals(OptionalDouble.of(type)))
                .mapToDouble(port -> watts.get(port).orElse(Double.NaN))
                .reduce(Double::sum)
                .stream()
                .filter(Double::isFinite)
                .findAny();
    }
}
