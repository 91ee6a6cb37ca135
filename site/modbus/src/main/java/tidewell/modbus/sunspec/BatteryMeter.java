package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.DoublePredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tidewell.modbus.driver.BatteryReading;

/**
 * Reads a battery's power. That of the AC terminals includes the sun and all else on the DC side, so the battery's own reading
 * is used whenever there is one. Ports come and go, so each look finds them anew.
 */
final class BatteryMeter {
    /** A model that only an inverter with PV strings has. */
    private static final int PV_TRACKERS = 160;

    /** Fronius shows the battery there as two modules, "StCha" and "StDisCha". These are their first four letters. */
    private static final int CHARGING_MODULE = 'S' << 24 | 't' << 16 | 'C' << 8 | 'h';

    private static final int DISCHARGING_MODULE = 'S' << 24 | 't' << 16 | 'D' << 8 | 'i';

    private static final int STORAGE_PORT = 1;
    /** From this type on, a device's only port may be its battery's. */
    private static final int TWO_WAY_PORT = 5;

    /** After a reboot a hybrid may not show its battery yet, and is still a hybrid. */
    private boolean showedItsBattery;

    boolean hasShownItsBattery() {
        return showedItsBattery;
    }

    /** Empty if the device does not show the battery's power. */
    Optional<BatteryReading> read(Device device, Point ac) throws IOException {
        device.refresh(ac.model);
        device.refresh(Point.PRT_DCW.model);
        OptionalDouble acWatts = device.get(ac);
        OptionalDouble ownWatts = sum(portWatts(device, type -> type == STORAGE_PORT));
        double otherWatts = ownWatts.isPresent()
                ? portWatts(device, type -> type != STORAGE_PORT).sum()
                : Double.NaN;
        if (ownWatts.isEmpty()) {
            device.refresh(Point.BANK_W.model);
            ownWatts = sum(device.all(Point.BANK_W).stream().mapToDouble(watts -> watts.orElse(Double.NaN)));
        }
        if (ownWatts.isEmpty()) {
            device.refresh(PV_TRACKERS);
            ownWatts = sum(DoubleStream.of(
                    moduleWatts(device, name -> name == DISCHARGING_MODULE),
                    -moduleWatts(device, name -> name == CHARGING_MODULE)));
            otherWatts = moduleWatts(device, name -> name != DISCHARGING_MODULE && name != CHARGING_MODULE);
        }
        showedItsBattery |= ownWatts.isPresent();
        if (!showedItsBattery) {
            checkAloneOnItsInverter(device);
            ownWatts = acWatts;
            otherWatts = 0;
        }
        if (acWatts.isEmpty() || ownWatts.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new BatteryReading(acWatts.getAsDouble(), ownWatts.getAsDouble(), otherWatts));
    }

    private static void checkAloneOnItsInverter(Device device) throws IOException {
        List<OptionalDouble> types = device.all(Point.PRT_TYP);
        if (device.models().contains(PV_TRACKERS)
                || types.stream()
                        .flatMapToDouble(OptionalDouble::stream)
                        .anyMatch(type -> type != STORAGE_PORT && (type < TWO_WAY_PORT || types.size() > 1))) {
            throw new IOException("it has a PV port or another that is not the battery's, and shows the battery's own"
                    + " power in none of the models 714, 802 and 160, so that port's power would count as delivery");
        }
    }

    private static DoubleStream portWatts(Device device, DoublePredicate ofType) {
        return watts(device.all(Point.PRT_TYP), device.all(Point.PRT_DCW), ofType);
    }

    /** NaN if there is none, or one is unknown. */
    private static double moduleWatts(Device device, DoublePredicate named) {
        return sum(watts(device.all(Point.MODULE_ID_STR), device.all(Point.MODULE_DCW), named))
                .orElse(Double.NaN);
    }

    private static DoubleStream watts(List<OptionalDouble> types, List<OptionalDouble> watts, DoublePredicate ofType) {
        return IntStream.range(0, types.size())
                .filter(port -> ofType.test(types.get(port).orElse(Double.NaN)))
                .mapToDouble(port -> watts.get(port).orElse(Double.NaN));
    }

    /** Empty if there is none, or one is unknown. */
    private static OptionalDouble sum(DoubleStream watts) {
        return watts.reduce(Double::sum).stream().filter(Double::isFinite).findAny();
    }
}
