package tidewell.modbus;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import tidewell.modbus.driver.Bus;

/** A 5 kW inverter's registers in virtual time, with no scaling. Only a write of WSet restarts its timer. */
final class ModelledInverter implements Bus {
    private static final int METER = 40_002;
    static final int RATINGS = METER + 155;
    static final int CONTROLS = RATINGS + 52;
    private static final int STORAGE = CONTROLS + 67;
    static final int EXTRA = STORAGE + 9;
    private static final int ENABLED = CONTROLS + 22;
    private static final int SETPOINT = CONTROLS + 25;
    private static final int TIMER = CONTROLS + 32;

    private final int[] words = new int[1 << 16];
    private long revertsMillis = Long.MAX_VALUE;
    private long changedMillis;
    private int goalWatts = 300;
    private List<Integer> batteriesAt = List.of();
    private int otherPortAt;
    private int lastSign = 1;
    private long movedMillis;
    private boolean connected = true;

    long nowMillis;
    int ownWatts = 300;
    /** What model 124 leaves of that. */
    IntUnaryOperator window = watts -> watts;

    int sunWatts;
    /** Its PV port gives that power. */
    boolean showsSun;

    /** WSet is the power at the AC terminals, so the battery gives what the sun does not. */
    boolean setpointHasSun;
    /** As after a reboot, while the battery's own controller is not up. */
    boolean hidesBattery;

    int batteryWatts = 300;
    int mostWatts = Integer.MAX_VALUE;
    double lossShare = 0.03;
    int lagMillis;
    /** It stands still for so long before its power changes sign. */
    int reversalMillis;
    /** What it draws while it waits to reverse. */
    int standbyWatts;

    /** The battery's, less what it would have done for its owner. */
    double trueJoules;

    /** Its counters show what has passed its AC terminals. */
    boolean counts;

    private double acJoules;
    Runnable afterStep = () -> {};
    IntUnaryOperator dcMeter = watts -> watts;
    IntUnaryOperator meter = watts -> watts;
    /** From the seconds that are written to those that the register keeps, and from those to the ones it counts. */
    IntUnaryOperator keptSeconds = seconds -> seconds;

    IntUnaryOperator countedSeconds = seconds -> seconds;
    boolean timerReleases = true;
    boolean refusesRelease;
    int releases;

    interface Check {
        void check(int address) throws IOException;
    }

    Check beforeRead = _ -> {};
    int calls;
    int failingFrom = Integer.MAX_VALUE;
    int failingCalls;
    /** A write that fails is made all the same, as when only its answer is lost. */
    boolean failedWritesAct;

    ModelledInverter() {
        put(40_000, 0x5375, 0x6E53);
        put(METER, 701, 153, 0, 0, 0, 1);
        put(RATINGS, 702, 50);
        Arrays.fill(words, RATINGS + 2, RATINGS + 45, 5_000);
        put(CONTROLS, 704, 65);
        put(STORAGE, 713, 7, 0, 0, 60);
        put(EXTRA, 0xFFFF);
    }

    /** Model 714, with a PV port and then one of this type. */
    void addPorts(int secondType) {
        put(EXTRA, 714, 68, 0, 0, 2);
        put(EXTRA + 45, secondType);
        put(EXTRA + 70, 0xFFFF);
        batteriesAt = List.of(EXTRA + 57);
        otherPortAt = EXTRA + 32;
    }

    /** Model 714, with a storage port and then any of these types. The last one has the sun's power. */
    void addStoragePortAnd(int... types) {
        put(EXTRA, 714, 43 + 25 * types.length, 0, 0, 1 + types.length);
        put(EXTRA + 20, 1);
        for (int port = 0; port < types.length; port++) {
            put(EXTRA + 45 + 25 * port, types[port]);
            otherPortAt = EXTRA + 57 + 25 * port;
        }
        put(EXTRA + 45 + 25 * types.length, 0xFFFF);
        batteriesAt = List.of(EXTRA + 32);
    }

    void addTwoBanks() {
        put(EXTRA, 802, 62);
        put(EXTRA + 64, 802, 62);
        put(EXTRA + 128, 0xFFFF);
        batteriesAt = List.of(EXTRA + 47, EXTRA + 111);
    }

    void addBatteryModel() {
        put(EXTRA, 802, 62);
        put(EXTRA + 64, 0xFFFF);
        batteriesAt = List.of(EXTRA + 47);
    }

    void showCharge(int percent) {
        words[STORAGE + 4] = percent;
    }

    void showLimits(int watts) {
        Arrays.fill(words, RATINGS + 27, RATINGS + 45, watts);
    }

    /** Appends a model of this length to the map, and gives its address. */
    int addModel(int model, int length) {
        int at = METER;
        while (words[at] != 0xFFFF) {
            at += 2 + words[at + 1];
        }
        put(at, model, length);
        put(at + 2 + length, 0xFFFF);
        return at;
    }

    /** They become a maker's own. */
    void hideNewerModels() {
        List.of(METER, RATINGS, CONTROLS, STORAGE).forEach(at -> put(at, 64_000));
    }

    void putFloat(int address, int value) {
        int bits = Float.floatToIntBits(value);
        put(address, bits >>> 16, bits & 0xFFFF);
    }

    int word(int address) {
        return words[address];
    }

    boolean steered() {
        return words[ENABLED] == 1;
    }

    void leaveRemoteControl() {
        words[ENABLED] = 0;
    }

    /** As another client would. */
    void setTimer(int seconds) {
        words[TIMER] = seconds;
        restartTimer();
    }

    private void restartTimer() {
        revertsMillis =
                words[TIMER] == 0 ? Long.MAX_VALUE : nowMillis + 1_000L * countedSeconds.applyAsInt(words[TIMER]);
    }

    void pass(long millis) {
        if (nowMillis >= revertsMillis && timerReleases) {
            leaveRemoteControl();
        }
        int wanted =
                steered() ? (short) words[SETPOINT] - (setpointHasSun ? sunWatts : 0) : window.applyAsInt(ownWatts);
        wanted = Math.min(wanted, mostWatts);
        if (wanted * lastSign < 0 && nowMillis - movedMillis < reversalMillis) {
            wanted = -standbyWatts;
        } else if (wanted != 0) {
            lastSign = Integer.signum(wanted);
            movedMillis = nowMillis;
        }
        changedMillis = wanted == goalWatts ? changedMillis : nowMillis;
        goalWatts = wanted;
        batteryWatts = nowMillis >= changedMillis + lagMillis ? goalWatts : batteryWatts;
        trueJoules += (batteryWatts - ownWatts) * (millis / 1_000.0);
        acJoules += (batteryWatts + sunWatts) * (millis / 1_000.0);
        nowMillis += millis;
        afterStep.run();
    }

    void put(int address, int... values) {
        System.arraycopy(values, 0, words, address, values.length);
    }

    private void mayFail() throws IOException {
        if (++calls >= failingFrom && calls - failingFrom < failingCalls) {
            connected = false;
        }
        if (!connected) {
            throw new IOException("timed out");
        }
    }

    @Override
    public boolean connected() {
        return connected;
    }

    @Override
    public void connect() throws IOException {
        connected = true;
        mayFail();
    }

    @Override
    public int[] read(int address, int count) throws IOException {
        mayFail();
        beforeRead.check(address);
        if (address == METER && count > 2) {
            words[METER + 10] = meter.applyAsInt(batteryWatts + sunWatts) & 0xFFFF;
        }
        if (counts) {
            words[METER + (acJoules > 0 ? 22 : 26)] = (int) Math.abs(acJoules / 3_600);
        }
        if (showsSun) {
            words[otherPortAt] = sunWatts & 0xFFFF;
        }
        int bankWatts = (int) Math.round((batteryWatts + lossShare * Math.abs(batteryWatts)) / batteriesAt.size());
        batteriesAt.forEach(at -> words[at] = hidesBattery ? 0x8000 : dcMeter.applyAsInt(bankWatts) & 0xFFFF);
        words[TIMER + 2] = steered() ? Math.clamp((revertsMillis - nowMillis) / 1_000, 0, 0xFFFF) : 0;
        return Arrays.copyOfRange(words, address, address + count);
    }

    @Override
    public void write(int address, int... values) throws IOException {
        if (!failedWritesAct) {
            mayFail();
        }
        if (address == ENABLED && values[0] == 0) {
            releases++;
            if (refusesRelease) {
                throw new Refusal("exception 4", 4);
            }
        }
        put(address, values);
        words[TIMER] = keptSeconds.applyAsInt(words[TIMER]);
        if (address <= SETPOINT && SETPOINT < address + values.length) {
            restartTimer();
        }
        if (failedWritesAct) {
            mayFail();
        }
    }
}
