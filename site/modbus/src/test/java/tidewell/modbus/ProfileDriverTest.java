package tidewell.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.agent.Agent;
import tidewell.agent.MemoryJournal;
import tidewell.modbus.profile.Profile;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.Report;

/** The whole agent on a profile, in virtual time. */
@SuppressWarnings("NullAway.Init") // Each test starts the agent with a profile of its own.
class ProfileDriverTest {
    static final String[] NO_RELEASE = {"release:\n  - {mode: 0}\n", "", "steered_if: {mode: 7}\n", ""};

    static final String[] FOR_THE_GRID = {
        "setpoint: battery", "setpoint: ac",
        "0x202, type: uint32", "0x202, type: int32",
        "power: power_w", "power: grid_w",
        "power: -power_w", "power: grid_w"
    };

    private static final String[] IN_FLASH = {
        "timer_s: 60", "timer_s: 60\nflash_writes_per_day: 24",
        "0x202, type: uint32", "0x202, type: uint32, flash: true",
        "{mode: 7, direction: 0xD, power: power_w}", "{power: power_w}\n  - {mode: 7, direction: 0xD}"
    };

    @TempDir
    Path folder;

    private final AcmeInverter device = new AcmeInverter();
    private final List<String> complaints = new ArrayList<>();
    private MemoryJournal journal;
    private ModbusInverter inverter;
    private Agent agent;
    private Report report;
    private long epoch;

    private void start(String... changes) throws Exception {
        Profile profile = AcmeInverter.profile(folder, changes);
        var options =
                new Options(5_000, true, profile.commandGapMillis() > 0, Options.Control.STEADY).withNoSurplusLoads();
        inverter = new ModbusInverter(
                device.driver(profile, folder, complaints::add),
                null,
                options,
                () -> device.nowMillis,
                new Random(1),
                complaints::add);
        new Startup(inverter, () -> device.nowMillis, device::pass).awaitFit(5_000);
        journal = new MemoryJournal(1_000);
        agent = new Agent(1, inverter, journal);
        pass(1_000);
    }

    private void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 100) {
            device.pass(100);
            agent.expire(device.nowMillis);
            try {
                inverter.poll();
            } catch (IOException failure) {
                complaints.add(String.valueOf(failure.getMessage()));
            }
            agent.look(device.nowMillis);
            report = agent.report(0, device.nowMillis);
        }
    }

    /** A command every 2 s. */
    private void keep(int watts, long millis) {
        for (long passed = 0; passed < millis; passed += 2_000) {
            var command = Command.newBuilder()
                    .setBootId(1)
                    .setApplyByMs(device.nowMillis + 1_000)
                    .setSetpointW(watts)
                    .setHoldMs(4_000);
            agent.handle(1, Stamp.of(++epoch, 0), command.build(), device.nowMillis);
            pass(2_000);
        }
    }

    private void assertDelivers(int watts) {
        assertThat(device.deliveredWatts()).isCloseTo(watts, within(30 + 0.05 * Math.abs(watts)));
        assertReportIsTrue();
    }

    private void assertReportIsTrue() {
        assertThat((double) report.getDeliveredW())
                .isCloseTo(device.deliveredWatts(), within(report.getDoubtW() + 20.0));
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, -2_000, 4_000})
    void itDeliversASetpointAndGivesTheInverterBackWithItsHold(int watts) throws Exception {
        start();
        assertThat(device.writesByAddress).isEmpty();

        keep(watts, 10_000);
        assertDelivers(watts);
        assertThat(List.of(report.getChargePct(), report.getRevertMs())).containsExactly(62, 77_000);
        assertThat(report.getDischargeLimitW()).isCloseTo(5_000, within(20));
        assertThat(report.getEndsHolds()).isFalse();

        pass(2_100);
        assertThat(device.isSteered()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"steered_if: {mode: 7}", ""})
    void aSetpointOfAnAgentThatDiedIsEndedAndNotTakenForTheBaseline(String readBack) throws Exception {
        start("steered_if: {mode: 7}", readBack);
        keep(2_000, 6_000);

        start("steered_if: {mode: 7}", readBack);

        assertThat(device.isSteered()).isFalse();
        assertThat(report.getBaselineW()).isCloseTo(300, within(20));
    }

    @Test
    void withNoReleaseAHoldEndsAtTheBaselineAndWhatTheHouseThenLacksIsReported() throws Exception {
        start(NO_RELEASE);
        keep(2_000, 6_000);
        pass(10_000);
        assertDelivers(0);
        var writes = Map.copyOf(device.writesByAddress);

        device.houseWatts = 1_300;
        pass(10_000);
        assertDelivers(-1_000);

        pass(70_000);
        assertThat(device.writesByAddress).isEqualTo(writes);
        assertDelivers(0);
        assertThat(report.getWithdrawn()).isFalse();
        assertThat(report.getBaselineW()).isCloseTo(1_300, within(30));
    }

    @Test
    void withNoReleaseItJoinsOnlyOnceAnEarlierSetpointMustHaveEnded() throws Exception {
        start(NO_RELEASE);
        keep(2_000, 6_000);

        start(NO_RELEASE);

        assertThat(device.isSteered()).isFalse();
        assertThat(report.getBaselineW()).isCloseTo(300, within(20));
    }

    @Test
    void aSetpointForTheGridIsWorkedOutFromTheHouse() throws Exception {
        device.holdsTheGrid = true;
        start(FOR_THE_GRID);
        for (int watts : List.of(2_000, -1_500)) {
            keep(watts, 8_000);
            assertDelivers(watts);
        }
    }

    @ParameterizedTest
    @CsvSource({"3000, 1000", "2500, 0", "0, 2500", "1000, 3000"})
    void aSetpointForTheGridCountsNoStepTwiceWhicheverReadingIsLate(int powerEveryMillis, int meterEveryMillis)
            throws Exception {
        device.holdsTheGrid = true;
        device.powerEveryMillis = powerEveryMillis;
        device.meterEveryMillis = meterEveryMillis;
        start(FOR_THE_GRID);

        for (int step = 0; step < 30; step++) {
            int watts = step < 10 || step % 2 == 0 ? 1_500 : 500;
            keep(watts, 2_000);
            assertThat(device.deliveredWatts()).as("step %d", step).isBetween(-50.0, watts + 100.0);
            assertThat(report.getWithdrawn() || device.deliveredWatts() > watts - 300)
                    .as("step %d", step)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_300, -700})
    void aSetpointForTheGridOutlastsAStepOfTheHouse(int houseWatts) throws Exception {
        device.holdsTheGrid = true;
        start(FOR_THE_GRID);
        keep(1_500, 20_000);

        device.houseWatts = houseWatts;
        keep(1_500, 40_000);

        assertDelivers(1_500);
    }

    @Test
    void aReleaseThatCannotBeWrittenIsFlaggedAndMadeGood() throws Exception {
        start("steered_if: {mode: 7}", "");
        keep(2_000, 4_000);
        device.reachable = false;
        pass(20_000);
        assertThat(report.hasDeliveredW()).isFalse();
        assertThat(List.copyOf(journal.records()).getLast().getCounters().getFlags() & Counters.Flag.UNRELEASED_VALUE)
                .isPositive();

        device.reachable = true;
        pass(500);
        assertThat(device.isSteered()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4000, 62000", "-2000, 62000", "4000, 600000"})
    void whatItMayGiveUntilItsTimerWhileItsLinkIsLostIsInItsNextRecord(int watts, int lostMillis) throws Exception {
        start();
        keep(watts, 4_000);
        device.reachable = false;
        pass(lostMillis);
        device.reachable = true;
        pass(45_000);
        keep(500, 2_000);
        pass(4_000);

        Counters next = List.copyOf(journal.records()).getLast().getCounters();
        int flag = watts > 0 ? Counters.Flag.UNCOUNTED_UP_VALUE : Counters.Flag.UNCOUNTED_DOWN_VALUE;
        assertThat(next.getFlags() & flag).isPositive();
        assertThat(next.getDoubtJ()).isBetween(60 * Math.abs(watts), 2 * 60 * Math.abs(watts));
    }

    @Test
    void aSettingThatIsNotAsRequiredWithdrawsItOrStopsItsStart() throws Exception {
        start();
        device.fault = 3;
        pass(500);
        keep(2_000, 2_000);

        assertThat(report.getWithdrawn()).isTrue();
        assertThatThrownBy(this::start).hasMessageContaining("its fault (register 122) is 3, and must be 0");
        assertThat(device.writesByAddress).isEmpty();
    }

    @Test
    void flashIsWrittenOnlyWithANewValue() throws Exception {
        start(IN_FLASH);
        keep(2_000, 60_000);

        assertDelivers(2_000);
        assertThat(device.writesByAddress).containsEntry(AcmeInverter.POWER, 1).containsEntry(AcmeInverter.MODE, 30);
    }

    @Test
    void itsBudgetHoldsThroughRestartsAndEndsWithTheDay() throws Exception {
        for (int restart = 0; restart < 3; restart++) {
            start(IN_FLASH);
            for (int step = 0; step < 15; step++) {
                keep(1_000 + 100 * step, 2_000);
            }
            pass(3_000);
        }
        assertThat(device.writesByAddress).containsEntry(AcmeInverter.POWER, 24);
        assertThat(device.isSteered()).isFalse();
        assertThat(report.getWithdrawn()).isTrue();
        assertThat(complaints).anyMatch(complaint -> complaint.contains("flash_writes_per_day"));

        device.nowMillis += 86_400_000;
        pass(10_000);
        keep(1_000, 6_000);
        assertDelivers(1_000);
    }
}
