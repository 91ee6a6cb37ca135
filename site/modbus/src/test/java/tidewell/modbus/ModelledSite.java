package tidewell.modbus;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;

/** A house around a modelled inverter, with a meter that has a little noise. */
final class ModelledSite {
    private final Random random = new Random(1);
    private final List<Integer> shownByStep = new ArrayList<>();

    int houseWatts = 300;
    /** What the inverter's own control does, given the house less the sun. */
    IntUnaryOperator control = watts -> Math.clamp(watts, -5_000, 5_000);
    /** From the house and the inverter's AC power. */
    IntBinaryOperator meter = (house, inverter) -> house - inverter;

    int noiseWatts = 4;
    int lateMillis;

    /** @param host has the meter in its map */
    ModelledSite(ModelledInverter device, ModelledInverter host, int model) {
        int at = host.addModel(model, model < 211 ? 105 : 124);
        device.afterStep = () -> {
            shownByStep.add(meter.applyAsInt(houseWatts, device.batteryWatts + device.sunWatts)
                    + random.nextInt(-noiseWatts, noiseWatts + 1));
            int watts = shownByStep.get(Math.max(0, shownByStep.size() - 1 - lateMillis / 20));
            if (model < 211) {
                host.put(at + 18, watts & 0xFFFF);
            } else {
                host.putFloat(at + 28, watts);
            }
            device.ownWatts = control.applyAsInt(houseWatts - device.sunWatts);
        };
    }

    ModelledSite(ModelledInverter device) {
        this(device, device, 203);
    }
}
