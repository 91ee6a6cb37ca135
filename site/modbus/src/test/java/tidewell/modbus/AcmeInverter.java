package tidewell.modbus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.profile.FlashBudget;
import tidewell.modbus.profile.FoundSettings;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.profile.ProfileDriver;

/** The make of acme.yaml in virtual time. By itself it feeds its house. */
final class AcmeInverter implements Bus {
    static final int MODE = 0x200;
    static final int POWER = 0x202;

    private record Shown(long beat, int[] words) {}

    private static final int MINUTES = 0x210;
    private static final double LOSS = 0.03;

    final Map<Integer, Integer> writesByAddress = new TreeMap<>();
    private final int[] holding = new int[0x211];
    private final Deque<Double> askedByStep = new ArrayDeque<>();
    private final Deque<Double> exportByStep = new ArrayDeque<>();
    private final Random noise = new Random(1);

    long nowMillis;
    double houseWatts = 300;
    double batteryWatts = 300;
    int chargePermille = 615;
    int fault;
    boolean reachable = true;

    long delayMillis = 200;
    long meterLagMillis;

    /** Between two refreshes of its own powers, and of its site meter. With 0 each reading is new. */
    long powerEveryMillis;

    long meterEveryMillis;
    double rampWattsPerSecond = 5_000;
    /** 0 for as long as it is told. */
    long timerMillis;

    /** Its power registers mean what the site is to import. */
    boolean holdsTheGrid;

    private final Map<Integer, Shown> shown = new TreeMap<>();
    private boolean connected;
    private long writtenMillis;

    void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 20) {
            nowMillis += 20;
            if (nowMillis > writtenMillis + (timerMillis > 0 ? timerMillis : 60_000L * holding[MINUTES])) {
                holding[MODE] = 0;
            }
            double stepWatts = rampWattsPerSecond / 50;
            batteryWatts +=
                    Math.clamp(late(askedByStep, askedWatts(), delayMillis) - batteryWatts, -stepWatts, stepWatts);
            late(exportByStep, acWatts() - houseWatts, meterLagMillis);
        }
    }

    private double askedWatts() {
        int counts = holding[POWER] | holding[POWER + 1] << 16;
        if (fault != 0 || !isSteered()) {
            return fault != 0 ? 0 : dcWatts(houseWatts);
        }
        return holdsTheGrid ? dcWatts(houseWatts - counts) : holding[MODE + 1] == 0xC ? -counts : counts;
    }

    private static double dcWatts(double acWatts) {
        return acWatts / (1 - Math.signum(acWatts) * LOSS);
    }

    private static double late(Deque<Double> past, double now, long millis) {
        past.add(now);
        return past.size() > millis / 20 + 1 ? past.removeFirst() : past.getFirst();
    }

    boolean isSteered() {
        return holding[MODE] == 7;
    }

    double acWatts() {
        return batteryWatts - LOSS * Math.abs(batteryWatts);
    }

    double deliveredWatts() {
        return acWatts() - houseWatts;
    }

    @Override
    public boolean connected() {
        return connected;
    }

    @Override
    public void connect() throws IOException {
        connected = true;
        reach();
    }

    private void reach() throws IOException {
        connected &= reachable;
        if (!connected) {
            throw new IOException("timed out");
        }
    }

    @Override
    public int[] read(int address, int count) throws IOException {
        reach();
        return Arrays.copyOfRange(holding, address, address + count);
    }

    @Override
    public int[] readInputs(int address, int count) throws IOException {
        reach();
        int ac = (int) Math.round(acWatts() + noise.nextDouble(-2, 2));
        int charging = Float.floatToIntBits((float) (noise.nextDouble(-2, 2) - batteryWatts));
        int export =
                (int) Math.round(Objects.requireNonNullElse(exportByStep.peekFirst(), 0.0) + noise.nextDouble(-2, 2));
        int exponent = Math.abs(export) < 3_000 ? -1 : 0;
        int[] block = switch (address / 10) {
            case 10 -> new int[] {ac, ac >> 16, charging, charging >> 16};
            case 11 -> new int[] {exponent < 0 ? 10 * export : export, 0, exponent};
            case 12 -> new int[] {chargePermille, 50, fault};
            default -> new int[0];
        };
        long everyMillis = address < 110 ? powerEveryMillis : address < 120 ? meterEveryMillis : 0;
        if (everyMillis > 0) {
            var fresh = new Shown(nowMillis / everyMillis, block);
            block = shown.merge(address / 10, fresh, (old, _) -> old.beat() == fresh.beat() ? old : fresh)
                    .words();
        }
        if (address % 10 + count > block.length) {
            throw new Refusal("illegal address", 2);
        }
        return Arrays.stream(block, address % 10, address % 10 + count)
                .map(word -> word & 0xFFFF)
                .toArray();
    }

    @Override
    public void write(int address, int... values) throws IOException {
        reach();
        System.arraycopy(values, 0, holding, address, values.length);
        writesByAddress.merge(address, 1, Integer::sum);
        writtenMillis = nowMillis;
    }

    /** acme.yaml, with each first text replaced by the one after it. */
    static String profileText(String... changes) throws IOException {
        String text = Files.readString(Path.of("src/test/resources/acme.yaml"));
        for (int i = 0; i < changes.length; i += 2) {
            if (!text.contains(changes[i])) {
                throw new IllegalArgumentException(changes[i]);
            }
            text = text.replace(changes[i], changes[i + 1]);
        }
        return text;
    }

    static Profile profile(Path folder, String... changes) throws IOException {
        return Profile.load(Files.writeString(folder.resolve("acme.yaml"), profileText(changes))
                .toString());
    }

    ProfileDriver driver(Profile profile, Path folder, Consumer<String> complaints) {
        return new ProfileDriver(
                profile,
                new ProfileDriver.Facts(profile.revertMillis(), Double.NaN, 400, 5_000),
                this,
                new FlashBudget(folder.resolve("flash.yaml"), profile, () -> Instant.ofEpochMilli(nowMillis)),
                new FoundSettings(folder.resolve("found.yaml"), profile),
                () -> nowMillis,
                complaints);
    }
}
