package tidewell.modbus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntPredicate;
import tidewell.modbus.driver.Bus;

/** Gives a modelled inverter the older models, with 124, in place of the 700 series. Rates are in hundredths of a percent. */
final class ModelledWindow implements Bus {
    enum Restart {
        ANY_REQUEST,
        RATES,
        MODE
    }

    static final int MODE = 5;
    static final int RATES = 12;
    static final int TIMER = 15;

    final ModelledInverter device = new ModelledInverter();
    final int inverterAt;
    final int nameplateAt = device.addModel(120, 26);
    final int capAt = device.addModel(123, 24);
    final int storageAt = device.addModel(124, 24);
    private final int model;
    private int modulesAt;
    private long restartedMillis;

    Restart restart = Restart.ANY_REQUEST;
    /** A write to such an offset is acknowledged, and dropped. */
    IntPredicate drops = _ -> false;

    ModelledInverter.Check beforeWrite = _ -> {};
    boolean wasEverHeld;

    ModelledWindow(int model) {
        this.model = model;
        inverterAt = device.addModel(model, model < 111 ? 50 : 60);
        device.hideNewerModels();
        device.put(nameplateAt + 3, 500, 1);
        device.put(storageAt + 2, 5_000, 100, 100, 0, 0xFFFF, 500, 6_000, 0xFFFF, 0xFFFF, 3, 10_000, 10_000);
        device.put(storageAt + 14, 0xFFFF, 0, 0xFFFF, 1, 0, 0, 0x8000, 0xFFFE, 0xFFFE, 0x8000, 0x8000, 0xFFFE);
        device.window = this::within;
    }

    /** Model 160, with a PV string and the battery's two directions. */
    void addModules(String charging, String discharging) {
        modulesAt = device.addModel(160, 68) + 10;
        String[] names = {"MPPT 1", charging, discharging};
        for (int module = 0; module < names.length; module++) {
            var letters = ByteBuffer.wrap(Arrays.copyOf(names[module].getBytes(StandardCharsets.US_ASCII), 16));
            for (int word = 1; letters.hasRemaining(); word++) {
                device.put(modulesAt + 20 * module + word, letters.getShort());
            }
        }
    }

    private int point(int offset) {
        return (short) device.word(storageAt + offset);
    }

    /** Its battery is not free. */
    boolean isHeld() {
        return point(MODE) != 0 && point(RATES) + point(RATES + 1) < 20_000;
    }

    private int within(int ownWatts) {
        int seconds = device.countedSeconds.applyAsInt(point(TIMER));
        if (seconds > 0 && device.nowMillis >= restartedMillis + 1_000L * seconds) {
            device.put(storageAt + MODE, 0);
        }
        int lowestWatts = (point(MODE) & 1) == 0 ? -5_000 : -point(RATES + 1) / 2;
        return Math.clamp(ownWatts, lowestWatts, (point(MODE) & 2) == 0 ? 5_000 : point(RATES) / 2);
    }

    void mayRestart(Restart cause) {
        restartedMillis = restart == cause || restart == Restart.ANY_REQUEST ? device.nowMillis : restartedMillis;
    }

    @Override
    public boolean connected() {
        return device.connected();
    }

    @Override
    public void connect() throws IOException {
        device.connect();
    }

    @Override
    public int[] read(int address, int count) throws IOException {
        int acWatts = device.meter.applyAsInt(device.batteryWatts + device.sunWatts);
        if (model < 111) {
            device.put(inverterAt + 14, acWatts & 0xFFFF);
        } else {
            device.putFloat(inverterAt + 22, acWatts);
        }
        if (modulesAt > 0) {
            int dcWatts = (int) (device.batteryWatts + device.lossShare * Math.abs(device.batteryWatts));
            device.put(modulesAt + 11, device.sunWatts);
            device.put(modulesAt + 31, Math.max(0, -dcWatts));
            device.put(modulesAt + 51, Math.max(0, dcWatts));
        }
        int[] words = device.read(address, count);
        mayRestart(Restart.ANY_REQUEST);
        return words;
    }

    @Override
    public void write(int address, int... values) throws IOException {
        int offset = address - storageAt;
        mayRestart(Restart.ANY_REQUEST);
        beforeWrite.check(offset);
        if (offset == RATES && (short) values[0] + (short) values[1] < 0) {
            throw new Refusal("the window's ends have crossed", 3);
        }
        if (!drops.test(offset)) {
            try {
                device.write(address, values);
            } finally {
                mayRestart(offset == RATES ? Restart.RATES : offset == MODE ? Restart.MODE : Restart.ANY_REQUEST);
                wasEverHeld |= isHeld();
            }
        }
    }
}
