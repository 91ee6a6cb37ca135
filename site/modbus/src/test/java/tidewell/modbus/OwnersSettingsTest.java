package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.profile.FlashBudget;
import tidewell.modbus.profile.FoundSettings;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.profile.ProfileDriver;

/** The shipped profiles, on registers that hold what an owner has set. */
class OwnersSettingsTest implements Bus, Driver.Steering {
    private static final int SUNGROW_MODE = 13_049;
    private static final int TIMEOUT = 0xE00B;
    private static final int CHARGE_LIMIT = 0xE00E;
    private static final int DISCHARGE_LIMIT = 0xE010;

    @TempDir
    Path folder;

    private final Map<Integer, Integer> words = new HashMap<>();

    private Driver start(String name) throws IOException {
        Profile profile = Profile.load(name);
        var driver = new ProfileDriver(
                profile,
                new ProfileDriver.Facts(profile.revertMillis(), 5_000, 400, 5_000),
                this,
                new FlashBudget(folder.resolve("flash.yaml"), profile, () -> Instant.EPOCH),
                new FoundSettings(folder.resolve("found.yaml"), profile),
                () -> 0,
                _ -> {});
        look(driver);
        return driver;
    }

    private void look(Driver driver) throws IOException {
        for (int look = 0; look < 10; look++) {
            driver.refresh(this);
            driver.readSettings();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3, 0"})
    void aReleaseThatIsOwedUndoesNoModeOfTheOwners(int modeMeanwhile, int modeAfter) throws IOException {
        Driver sungrow = start("sungrow-sh");
        sungrow.set(2_000, 4_000);
        write(SUNGROW_MODE, modeMeanwhile);

        sungrow.release(this);

        assertThat(words).containsEntry(SUNGROW_MODE, modeAfter);
    }

    @ParameterizedTest
    @CsvSource({"79, 5000, 5000", "80, 5000, 0", "21, 5000, 5000", "20, 0, 5000"})
    void nothingIsOfferedPastTheOwnersRangeOfCharge(int percent, double dischargeWatts, double chargeWatts)
            throws IOException {
        write(37_612, percent);
        write(46_610, 80, 20);

        var limits = start("foxess-h3-smart").limits();

        assertThat(limits.dischargeWatts(0)).hasValue(dischargeWatts);
        assertThat(limits.chargeWatts(0)).hasValue(chargeWatts);
    }

    private Driver solarEdge() throws IOException {
        write(0xE004, 4);
        write(0xE00A, 7, 3_600);
        putFloat(0xE144, 5_000);
        putFloat(0xE146, 5_000);
        putFloat(CHARGE_LIMIT, 2_500);
        putFloat(DISCHARGE_LIMIT, 3_000);
        return start("solaredge");
    }

    private void putFloat(int address, float value) {
        write(address, Float.floatToIntBits(value) & 0xFFFF, Float.floatToIntBits(value) >>> 16);
    }

    private List<Float> limits() {
        return IntStream.of(CHARGE_LIMIT, DISCHARGE_LIMIT)
                .mapToObj(at -> Float.intBitsToFloat(read(at, 2)[0] | read(at, 2)[1] << 16))
                .toList();
    }

    @Test
    void theOwnersLimitsAreKeptAndPutBack() throws IOException {
        Driver driver = solarEdge();
        driver.set(1_000, 4_000);
        look(driver);
        driver.set(-500, 4_000);
        look(driver);
        assertThat(limits()).containsExactly(500f, 1_000f);
        assertThat(driver.limits().chargeWatts(0)).hasValue(2_500);
        assertThat(driver.limits().dischargeWatts(0)).hasValue(3_000);

        driver.release(this);

        assertThat(limits()).containsExactly(2_500f, 3_000f);
        assertThat(words).containsEntry(TIMEOUT, 3_600);
    }

    @Test
    void soTheyAreByTheAgentAfterOneThatDied() throws IOException {
        solarEdge().set(1_000, 4_000);

        start("solaredge").release(this);

        assertThat(limits()).containsExactly(2_500f, 3_000f);
    }

    @Test
    void onceTheyAreBackTheOwnerMayChangeThem() throws IOException {
        Driver first = solarEdge();
        first.set(1_000, 4_000);
        first.release(this);
        putFloat(DISCHARGE_LIMIT, 2_000);

        Driver next = start("solaredge");
        next.release(this);
        next.set(1_000, 4_000);
        next.release(this);

        assertThat(limits()).containsExactly(2_500f, 2_000f);
    }

    @Test
    void aVictronGoesBackToItsOwnersGridSetpointAndFollowsAChangeOfIt() throws IOException {
        write(2_902, 1);
        write(2_700, 50);
        Driver victron = start("victron-gx");
        victron.set(1_000, 4_000);

        victron.release(this);
        assertThat(read(2_716, 2)).containsExactly(0, 50);

        write(2_700, 200);
        look(victron);
        assertThat(read(2_716, 2)).containsExactly(0, 200);
    }

    @Override
    public boolean connected() {
        return true;
    }

    @Override
    public void connect() {}

    @Override
    public int[] read(int address, int count) {
        return IntStream.range(address, address + count)
                .map(at -> words.getOrDefault(at, 0))
                .toArray();
    }

    @Override
    public int[] readInputs(int address, int count) {
        return new int[count];
    }

    @Override
    public void write(int address, int... values) {
        IntStream.range(0, values.length).forEach(at -> words.put(address + at, values[at]));
    }

    @Override
    public boolean isHeld() {
        return false;
    }

    @Override
    public double restWatts() {
        return 0;
    }

    @Override
    public void found(boolean mayHaveBeenSteered) {}

    @Override
    public void abandon() {}

    @Override
    public void outlasted() {}

    @Override
    public void heldOn() {}
}
