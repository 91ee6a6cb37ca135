package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static tidewell.gateway.World.NO_TIMER;
import static tidewell.gateway.World.TAKEN;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.journal.FileStore;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.testkit.ExpectedToFail;

/** A battery may be loaded until a reading from after its release shows otherwise, or its timer has passed. */
class PossibleLoadTest {
    private static final String[] LONG_TIMER = {"timer_s: 15", "timer_s: 900"};

    @TempDir
    Path folder;

    private final World world = new World(3);

    private void start(int units, String... changes) throws IOException {
        world.start(World.maker(folder, changes), "north", units);
        world.pass(2_000);
    }

    private void loseWrites() {
        world.fault = orders -> TAKEN.filter(_ -> !orders.isEmpty());
    }

    private void mend() {
        world.fault = _ -> Optional.empty();
    }

    @ParameterizedTest
    @CsvSource({"none, 0", "unknown, 700"})
    void aRestartTakesNoLoadForTheBaseline(String ownControl, int ownWatts) throws IOException {
        String[] file = {"own_control: none", "own_control: " + ownControl};
        world.ownWatts = ownWatts;
        world.readingAgeMillis = 5_000;
        start(3, file);
        world.keep(2_000, 20_000);
        world.gateway.orElseThrow().stop();
        world.pass(1_000);

        start(3, file);
        world.keep(2_000, 20_000);

        assertThat(world.watts()).containsOnly(ownWatts + 2_000);
        assertThat(world.report(0).getDeliveredW()).isEqualTo(2_000);
        assertThat(world.complaints).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"none, 0, false", "unknown, 700, false", "none, 0, true", "unknown, 700, true"})
    void aReleaseThatIsConfirmedAndLostIsShownAndSentAgain(String ownControl, int ownWatts, boolean restarts)
            throws IOException {
        String[] file = World.with(LONG_TIMER, "own_control: none", "own_control: " + ownControl);
        world.ownWatts = ownWatts;
        start(3, file);
        world.keep(2_000, 20_000);
        loseWrites();
        world.pass(5_000);
        if (restarts) {
            start(3, file);
        }
        world.pass(120_000);
        assertThat(world.report(0).getDeliveredW()).isEqualTo(2_000);

        mend();
        world.pass(35_000);
        assertThat(world.watts()).containsOnly(ownWatts);

        world.pass(15_000);
        world.requests.clear();
        world.pass(120_000);
        assertThat(world.orders()).isEmpty();
        assertThat(world.report(0).getDoubtW()).isZero();
    }

    @Test
    void aBudgetOfWritesHoldsUpNoReleaseOfALoadThatShows() throws IOException {
        start(3, "timer_s: 15", "timer_s: 3600\nwrites_per_day: 288");
        world.keep(2_000, 4_000);
        loseWrites();
        world.pass(200_000);
        mend();
        world.pass(35_000);

        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void aRestartUnderLoadDoesNotForgetThatABatteryWorksByItself() throws IOException {
        world.ownWatts = 700;
        start(3);
        world.keep(2_000, 4_000);

        start(3);
        world.keep(2_000, 4_000);

        assertThat(world.watts()).containsOnly(2_700);
        assertThat(world.report(0).getDoubtW()).isPositive();
    }

    @Test
    void aBatteryThatWasOfflineForItsReleaseGetsItOnItsReturn() throws IOException {
        start(3, NO_TIMER);
        world.keep(2_000, 20_000);
        world.batteries.get(1).offline = true;
        world.pass(600_000);
        world.batteries.get(1).offline = false;
        world.pass(14_000);

        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void aLoadThatHadNoAnswerAndLandsAfterItsReleaseIsReleasedAgain() throws IOException {
        start(3, LONG_TIMER);
        world.fault = orders -> Optional.<Answer>of(new Answer.Failed("it acted"))
                .filter(_ -> !orders.isEmpty() && !orders.getFirst().isRelease());
        world.arrivalMillis = () -> world.orders().getLast().isRelease() ? 50 : 25_000;
        world.command(0, 3, 2_000, 400);
        world.pass(40_000);

        assertThat(world.watts()).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 1_200, 3_500})
    void aBatteryThatIsBackOnItsOwnControlGetsANewBaselineAndNoMoreWrites(int ownWatts) throws IOException {
        world.ownWatts = 700;
        start(3, World.with(NO_TIMER, "own_control: none", "own_control: unknown"));
        world.keep(2_000, 20_000);
        world.ownWatts = ownWatts;
        world.pass(120_000);

        assertThat(world.report(0).getBaselineW()).isEqualTo(ownWatts);
        assertThat(world.orders()).hasSize(2 * 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWhoseHouseLiesAmongItsEarlierSetpoints(boolean crashes) throws IOException {
        String[] file = World.with(LONG_TIMER, "own_control: none", "own_control: unknown");
        world.ownWatts = 300;
        start(3, file);
        for (int watts : new int[] {500, 1_000, 3_000, 4_000, 2_500}) {
            world.keep(watts, 2_000);
        }
        world.ownWatts = 1_300;
        if (crashes) {
            start(3, file);
        }
        world.pass(40_000);

        assertThat(world.report(0).getBaselineW()).isEqualTo(1_300);
        assertThat(world.complaints).isEmpty();
    }

    @Test
    void andOneThatAJournalOfTheFirstVersionHasAsLoaded() throws IOException {
        for (byte[] batch : new FileStore(Path.of("src/test/resources/0.8.0.journal")).read()) {
            world.append(batch);
        }
        world.ownWatts = 600;
        start(3, World.with(LONG_TIMER, "own_control: none", "own_control: unknown"));
        world.pass(40_000);

        assertThat(world.reports).hasSize(3);
        assertThat(world.report(0).getBaselineW()).isEqualTo(600);
    }

    @Test
    void onceItsTimerHasPassedNoReleaseIsOwed() throws IOException {
        start(3);
        world.keep(2_000, 4_000);
        world.fault =
                orders -> Optional.<Answer>of(new Answer.Refused("status 409")).filter(_ -> !orders.isEmpty());
        world.pass(20_000);
        world.requests.clear();
        world.pass(60_000);

        assertThat(world.orders()).isEmpty();
    }

    @Test
    void aUnitThatHasLeftTheTableStatesItsTimesAndIsNotStoppedWhileItMayBeLoaded() throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 4_000);
        loseWrites();

        start(1);
        world.pass(60_000);
        assertThat(world.report(2).getRevertMs()).isEqualTo(902_000);
        assertThat(world.report(2).getWithdrawn()).isFalse();

        mend();
        world.pass(35_000);
        assertThat(world.watts()).containsOnly(0);
        world.pass(25_000);
        assertThat(world.report(2).getWithdrawn()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "unknown"})
    void aShortLoadThatReadingsShowAsLateAsMayBeEnrolledIsNoBaseline(String ownControl) throws IOException {
        world.readingAgeMillis = 10_000;
        world.arrivalMillis = () -> 2_500;
        start(3, "own_control: none", "own_control: " + ownControl);
        world.command(0, 3, 2_000, 1_500);
        world.pass(13_000);

        world.keep(2_000, 20_000);

        assertThat(world.watts()).containsOnly(2_000);
        assertThat(world.complaints).isEmpty();
    }

    @Test
    void aReadingAsOldAsItsTimeMayBeIsNoBaseline() throws IOException {
        world.readingAgeMillis = 80_000;
        start(3, World.with(LONG_TIMER, "every_ms: 500", "every_ms: 40000\n  time: /at"));
        world.keep(2_000, 140_000);
        world.pass(70_000);

        world.keep(2_000, 10_000);

        assertThat(world.watts()).containsOnly(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void whatABatteryMayHaveGivenWhileTheGatewayWasDownIsInItsRecords(int restarts) throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 10_000);
        world.fault = _ -> World.DOWN;
        for (int restart = 0; restart < restarts; restart++) {
            world.pass(40_000);
            world.kill();
            world.pass(100_000);
            start(3, LONG_TIMER);
        }
        mend();
        world.pass(40_000);
        world.command(0, 3, 0, 100);
        world.pass(3_000);

        assertThat(mostJoules(0)).isGreaterThan(world.batteries.getFirst().joules);
    }

    @Test
    void aStopThatSawItsReleasePutsNoEnergyInDoubt() throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 10_000);
        world.gateway.orElseThrow().stop();
        while (!world.gateway.orElseThrow().safeToExit()) {
            world.pass(Gateway.TICK_MILLIS);
        }
        world.kill();
        world.pass(600_000);
        start(3, LONG_TIMER);
        world.command(0, 3, 0, 100);
        world.pass(3_000);

        assertThat(mostJoules(0)).isLessThan(1.5 * world.batteries.getFirst().joules);
    }

    @Test
    @ExpectedToFail("I318")
    void whatItGivesAfterItsUnitsLastRecordIsInDoubtToo() throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 10_000);
        loseWrites();
        world.pass(20_000);
        start(1, LONG_TIMER);
        world.pass(300_000);

        boolean flagged = world.records("north", 2).stream()
                .anyMatch(record -> (record.getCounters().getFlags() & Counters.Flag.UNRELEASED_VALUE) != 0);
        assertThat(flagged || mostJoules(2) > world.batteries.getLast().joules).isTrue();
    }

    @Test
    void whatReadingsShowLongAfterALostReleaseIsInTheNextRecord() throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 10_000);
        loseWrites();
        world.pass(300_000);
        mend();
        world.pass(60_000);
        world.command(0, 3, 0, 100);
        world.pass(3_000);

        assertThat(mostJoules(0)).isGreaterThan(world.batteries.getFirst().joules);
    }

    private double mostJoules(int slot) {
        return world.records("north", slot).stream()
                .map(DeliveryRecord::getCounters)
                .mapToDouble(each -> (double) each.getUpJ() + each.getFallUpJ() + each.getDoubtJ())
                .sum();
    }

    /** Under token 7, b0 has a load, b1 has just been released, and b2 has had none. */
    @Test
    void aJournalOfTheFirstVersionOpensWhole() throws IOException {
        for (byte[] batch : new FileStore(Path.of("src/test/resources/0.8.0.journal")).read()) {
            world.append(batch);
        }
        World.Battery loaded = world.batteries.getFirst();
        loaded.watts = 2_000;
        loaded.untilMillis = Long.MAX_VALUE;

        start(3);
        world.token = 6;
        world.command(0, 2, 3_000, 4_000);
        world.pass(2_000);
        assertThat(world.watts()).containsOnly(0);
        assertThat(world.orders()).isNotEmpty().allMatch(order -> order.id().equals("b0"));
        assertThat(List.of(world.records("north", 0), world.records("north", 1)))
                .allMatch(records -> records.size() == 1);

        world.pass(15_000);
        start(3);
        world.token = 7;
        world.keep(3_000, 6_000);
        assertThat(world.watts()).containsOnly(3_000);
    }

    @Test
    void aStopIsNotSafeWhileTheReadingsShowALoad() throws IOException {
        start(3, LONG_TIMER);
        world.keep(2_000, 4_000);
        loseWrites();
        world.gateway.orElseThrow().stop();
        world.pass(5_000);
        assertThat(world.gateway.orElseThrow().safeToExit()).isFalse();

        mend();
        world.pass(8_000);
        assertThat(world.watts()).containsOnly(0);
        assertThat(world.gateway.orElseThrow().safeToExit()).isTrue();
    }

    @Test
    void aMovingBaselineSpendsNoWriteThatTheDayLacks() throws IOException {
        start(3, "timer_s: 15", "timer_s: 3600\nwrites_per_day: 48", "  id: /id", "  id: /id\n  baseline_w: /own");
        for (int step = 0; step < 300; step++) {
            world.ownWatts = step % 2 == 0 ? 1_000 : 300;
            world.keep(2_000, 2_000);
        }

        assertThat(world.orders()).filteredOn(order -> order.id().equals("b0")).hasSizeBetween(2, 48 / 6);
        assertThat(world.orders()).noneMatch(Order::isRelease);
        assertThat(world.report(0).getGapLeftMs()).isZero();
    }

    @Test
    void aRestartGivesNoNewWrites() throws IOException {
        for (int boot = 0; boot < 20; boot++) {
            start(3, "timer_s: 15", "timer_s: 3600\nwrites_per_day: 48");
            world.keep(2_000, 4_000);
            world.pass(20_000);
        }

        assertThat(world.orders()).filteredOn(order -> order.id().equals("b0")).hasSizeBetween(2, 48 / 6);
    }

    @Test
    void aReleaseThatASlowApiReordersLandsWithinTheStatedDelay() throws IOException {
        start(3, "timer_s: 15", "timer_s: 600\nwrite_delay_ms: 30000");
        world.arrivalMillis = () -> world.orders().size() == 2 * 3 ? 1_000 : 29_000;
        world.command(0, 3, 2_000, 1_000);
        world.pass(1_000 + world.report(0).getCommandDelayMs());

        assertThat(world.watts()).containsOnly(0);
    }
}
