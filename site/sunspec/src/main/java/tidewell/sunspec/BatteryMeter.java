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

    /** The two parts of the power at the AC terminals. */
    record Reading(double batteryWatts, double sunWatts) {}

    private static final int PV_PORT = 0;
    private static final int STORAGE_PORT = 1;
    private static final double LEAST_LOSS = 0.02;
    private static final double MOST_LOSS = 0.09;
    /** A value whose scale factor has moved before it is tenfold. */
    private static final double BEYOND_RATING = 1.25;

    static BatteryMeter of(Device device) throws IOException {
        device.refresh(Point.PRT_TYP.model);
        device.refresh(Point.BANK_W.model);
        List<OptionalDouble> types = device.ofEachPort(Point.PRT_TYP);
        boolean hybrid = types.contains(OptionalDouble.of(PV_PORT));
        if (!hybrid && types.contains(OptionalDouble.of(STORAGE_PORT))) {
            return AC_TERMINALS;
        } else if (storageWatts(device).isPresent()) {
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
    Optional<Reading> read(Device device) throws IOException {
        device.refresh(Point.W.model);
        OptionalDouble acWatts = device.get(Point.W);
        OptionalDouble watts = switch (this) {
            case AC_TERMINALS -> acWatts;
            case STORAGE_PORTS -> {
                device.refresh(Point.PRT_DCW.model);
                yield share(acWatts, storageWatts(device));
            }
            case BATTERY_BANK -> {
                device.refresh(Point.BANK_W.model);
                yield share(acWatts, device.get(Point.BANK_W));
            }
        };
        double ratedWatts = Stream.of(Point.W_MAX_RTG, Point.W_CHA_RTE_MAX_RTG, Point.W_DIS_CHA_RTE_MAX_RTG)
                .flatMapToDouble(point -> device.get(point).stream())
                .max()
                .orElse(Double.POSITIVE_INFINITY);
        return watts.stream()
                .filter(value -> Math.abs(value) <= BEYOND_RATING * ratedWatts)
                .mapToObj(value -> new Reading(value, acWatts.orElseThrow() - value))
                .findAny();
    }

    /** As much of the AC power as the battery's DC power can account for, which is all of it at night. */
    private static OptionalDouble share(OptionalDouble acWatts, OptionalDouble dcWatts) {
        if (acWatts.isEmpty() || dcWatts.isEmpty()) {
            return OptionalDouble.empty();
        }
        double dc = dcWatts.getAsDouble();
        return OptionalDouble.of(
                Math.clamp(acWatts.getAsDouble(), dc - MOST_LOSS * Math.abs(dc), dc - LEAST_LOSS * Math.abs(dc)));
    }

    private static OptionalDouble storageWatts(Device device) {
        List<OptionalDouble> types = device.ofEachPort(Point.PRT_TYP);
        List<OptionalDouble> watts = device.ofEachPort(Point.PRT_DCW);
        return IntStream.range(0, types.size())
                .filter(port -> types.get(port).equals(OptionalDouble.of(STORAGE_PORT)))
                .mapToDouble(port -> watts.get(port).orElse(Double.NaN))
                .reduce(Double::sum)
                .stream()
                .filter(Double::isFinite)
                .findAny();
    }
}
