package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static tidewell.gateway.World.DOWN;
import static tidewell.gateway.World.NO_TIMER;
import static tidewell.gateway.World.ONE_BY_ONE;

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
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;

class GatewayTest {
    @TempDir
    Path folder;

    private World world = new World(3);

    private void start(String... changes) throws IOException {
        world.start(World.maker(folder, changes), "north", world.batteries.size());
        world.pass(2_000);
    }

    /** What the records claim is within their doubt of the truth. */
    private void assertRecordsHold(int slot) {
        world.fault = _ -> Optional.empty();
        world.pass(20_000);
        world.command(slot, slot + 1, 0, 100);
        world.pass(3_000);
        List<Counters> all = world.records("north", slot).stream()
                .map(DeliveryRecord::getCounters)
                .toList();
        double claimed = all.stream()
                .mapToDouble(each -> each.getUpJ() + each.getFallUpJ() - each.getDownJ() - each.getFallDownJ())
                .sum();
        assertThat(claimed)
                .isCloseTo(
                        world.batteries.get(slot).joules,
                        within(all.stream().mapToDouble(Counters::getDoubtJ).sum()));
    }

    @Test
    void aSteadyLoadIsWrittenOnlyAsItsDurationNeedsAndEndsWithItsHold() throws IOException {
        start();
        world.keep(2_000, 30_000);

        assertThat(world.watts()).containsOnly(2_000);
        assertThat(world.orders()).hasSize(3 * 3);
        Report report = world.report(0);
        assertThat(List.of(
                        report.getDeliveredW(), report.getDoubtW(), report.getRevertMs(), report.getCommandDelayMs()))
                .containsExactly(2_000, 0, 17_000, 1_500);
        world.pass(2_100);
        assertThat(world.watts()).containsOnly(0);
        assertRecordsHold(0);
        assertThat(world.records("north", 0).stream()
                        .mapToInt(record -> record.getCounters().getDoubtJ())
                        .sum())
                .isLessThan(6_000);
    }

    @Test
    void aLoadThatIsStillWaitingIsNotWrittenOnceAHigherTokenIsSeen() throws IOException {
        start();
        world.fault = _ -> Optional.of(new Answer.Wait(700, "status 429"));
        world.pass(500);
        world.fault = _ -> Optional.empty();
        world.command(0, 2, 2_000, 4_000);
        world.token++;
        world.gateway.orElseThrow().received("north", lateCommand(0));
        world.pass(2_000);

        assertThat(world.watts()).containsExactly(0, 2_000, 0);
    }

    private Downlink lateCommand(int slot) {
        return Downlink.newBuilder()
                .setCommands(Commands.newBuilder()
                        .setToken(world.token)
                        .setEpoch(99)
                        .addCommands(Command.newBuilder().setSlot(slot)))
                .build();
    }

    @Test
    void aLoadThatCannotBeWrittenInTimeIsDroppedAndTheOneBeforeItIsReleased() throws IOException {
        start();
        world.keep(2_000, 2_000);
        world.fault = _ -> Optional.of(new Answer.Wait(3_000, "status 429"));
        world.command(0, 3, -3_000, 10_000);
        world.pass(200);
        world.fault = _ -> Optional.empty();
        long pausedMillis = world.nowMillis;
        world.pass(4_000);

        assertThat(world.watts()).containsOnly(0);
        World.Request first = world.requests.stream()
                .filter(request -> request.millis() > pausedMillis)
                .findFirst()
                .orElseThrow();
        assertThat(first.millis()).isGreaterThan(pausedMillis + 2_800);
        assertThat(first.orders()).hasSize(3).allMatch(Order::isRelease);
    }

    @Test
    void aKeepAliveDoesNotBringBackALoadThatWasDropped() throws IOException {
        start();
        world.fault = _ -> Optional.of(new Answer.Wait(1_500, "status 429"));
        world.command(0, 3, 2_000, 10_000);
        world.pass(200);
        world.fault = _ -> Optional.empty();
        for (int second = 0; second < 6; second++) {
            world.pass(1_000);
            world.keepAlive(0, 1);
        }

        assertThat(world.report(0).getEpoch()).as("its keep-alives are taken").isGreaterThan(1);
        assertThat(world.batteries.getFirst().writes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void whateverTheApiReordersOrLosesEachBatteryEndsWithItsLastSetpoint(int seed) throws IOException {
        start(NO_TIMER);
        world.chance.setSeed(seed);
        world.arrivalMillis = () -> world.chance.nextInt(500);
        for (int round = 0; round < 40; round++) {
            world.fault =
                    orders -> Optional.<Answer>of(new Answer.Failed(world.chance.nextBoolean() ? "it acted" : "lost"))
                            .filter(_ -> !orders.isEmpty() && world.chance.nextInt(8) == 0);
            int watts = 0;
            for (int step = 0; step < 4; step++) {
                watts = 1_000 * world.chance.nextInt(-2, 3);
                world.pass(25L * world.chance.nextInt(1, 12));
                world.command(0, 3, watts, 3_000);
            }
            world.fault = _ -> Optional.empty();
            world.keep(watts, 6_000);
            assertThat(world.watts()).containsOnly(watts);
        }
        world.pass(5_000);

        assertThat(world.watts()).containsOnly(0);
        assertThat(world.mostInFlight).isOne();
    }

    @Test
    void aReleaseThatALoadOvertakesIsWrittenAgain() throws IOException {
        start(NO_TIMER);
        world.arrivalMillis = () -> world.orders().getLast().isRelease() ? 25 : 475;
        world.command(0, 3, 2_000, 150);
        world.pass(1_000);

        assertThat(world.orders()).filteredOn(order -> !order.isRelease()).hasSize(3);
        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void afterAnOutageReleasesGoFirstAndAtAPace() throws IOException {
        world = new World(100);
        start(World.with(NO_TIMER, ONE_BY_ONE));
        world.keep(1_000, 20_000);
        assertThat(world.watts()).containsOnly(1_000);

        long downMillis = world.nowMillis;
        world.fault = _ -> DOWN;
        world.keep(1_000, 30_000);
        assertThat(world.lastBatchMillis).isLessThan(downMillis + 2_100);
        assertThat(world.requests)
                .filteredOn(request -> request.millis() >= downMillis)
                .hasSizeLessThan(20);

        long upMillis = world.nowMillis;
        world.fault = _ -> Optional.empty();
        world.pass(20_000);
        List<World.Request> after = world.requests.stream()
                .filter(request -> request.millis() > upMillis)
                .toList();
        assertThat(after.subList(0, 150))
                .as("two in three are releases, and the rest are readings")
                .filteredOn(request -> !request.orders().isEmpty())
                .hasSizeGreaterThanOrEqualTo(100)
                .allMatch(request -> request.orders().size() == 1
                        && request.orders().getFirst().isRelease());
        assertThat(after)
                .filteredOn(request -> request.millis() < after.getFirst().millis() + 2_000)
                .hasSizeLessThan(10);
        assertThat(world.watts()).containsOnly(0);
        assertRecordsHold(99);
        assertThat(world.records("north", 99))
                .anyMatch(record -> (record.getCounters().getFlags() & Counters.Flag.UNCOUNTED_UP_VALUE) != 0);
    }

    @Test
    void aUnitThatStaysUnreadStillHandsItsRecordsInAndClaimsNoReading() throws IOException {
        start();
        world.command(0, 3, 2_000, 10_000);
        world.pass(1_000);
        world.fault = _ -> DOWN;
        world.pass(62_000);

        assertThat(world.records("north", 0)).hasSize(1);
        assertThat(world.report(0).hasDeliveredW()).isFalse();
    }

    @Test
    void noMinuteHasMoreRequestsThanTheBudgetAndReadingsStillGetThrough() throws IOException {
        world = new World(100);
        start(ONE_BY_ONE);
        for (int step = 0; step < 60; step++) {
            world.keep(1_000 + 10 * step, 2_000);
        }

        for (int i = 1_200; i < world.requests.size(); i++) {
            assertThat(world.requests.get(i).millis()
                            - world.requests.get(i - 1_200).millis())
                    .isGreaterThanOrEqualTo(60_000);
        }
        assertThat(world.requests).hasSizeGreaterThan(2_000);
        assertThat(world.reports.values()).allMatch(Report::hasDeliveredW);
        assertThat(world.orders().stream().map(Order::id).distinct()).hasSize(100);
    }

    @Test
    void aBatteryThatSpoilsItsBatchHoldsUpNoOthersRelease() throws IOException {
        start(NO_TIMER);
        world.keep(2_000, 2_000);
        world.fault = orders -> Optional.<Answer>of(new Answer.Refused("status 400"))
                .filter(_ -> orders.stream().anyMatch(order -> order.id().equals("b1")));
        world.pass(3_000);

        assertThat(world.watts()).containsExactly(0, 2_000, 0);
        world.fault = _ -> Optional.empty();
        world.pass(2_500);
        assertThat(world.watts()).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75, 100, 150, 500, 3_000})
    void afterACrashItReleasesWhatItHadSetAndNothingElse(int millis) throws IOException {
        start(NO_TIMER);
        world.arrivalMillis = () -> 450;
        world.command(0, 2, 2_000, 10_000);
        world.pass(millis);

        world.arrivalMillis = () -> 25;
        start(NO_TIMER);

        assertThat(world.watts()).containsOnly(0);
        assertThat(world.orders()).noneMatch(order -> order.id().equals("b2"));
    }

    @Test
    void aCrashKeepsTheTokenAndTheOpenRecord() throws IOException {
        start();
        world.token = 7;
        world.command(0, 3, 2_000, 10_000);
        world.pass(5_000);

        start();
        world.token = 6;
        world.keep(3_000, 2_000);

        assertThat(world.watts()).containsOnly(0);
        assertThat(world.records("north", 0)).singleElement().satisfies(record -> {
            assertThat(record.getCounters().getCutShort()).isTrue();
            assertThat(record.getInForceMs()).isGreaterThan(4_000);
        });
    }

    @Test
    void aUnitThatHasLeftTheTableOrItsPoolIsReleasedAndHandsItsRecordsIn() throws IOException {
        start(NO_TIMER);
        world.command(0, 3, 2_000, 10_000);
        world.pass(2_000);

        world.start(World.maker(folder, NO_TIMER), "south", 1);
        world.pass(3_000);

        assertThat(world.watts()).containsOnly(0);
        assertThat(List.of(world.records("north", 0), world.records("north", 2)))
                .allMatch(records -> records.size() == 1);
        assertThat(world.records("south", 0)).isEmpty();
    }

    @Test
    void aDiskThatHangsHoldsUpNewLoadsAndNoRelease() throws IOException {
        start(NO_TIMER);
        world.command(0, 1, 2_000, 3_000);
        world.pass(1_000);
        world.syncMillis = 60_000;
        world.command(1, 2, 2_000, 10_000);
        world.pass(1_000);
        assertThat(world.watts()).containsExactly(2_000, 0, 0);

        world.pass(1_200);
        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void aFullDiskRefusesCommandsAndLosesNoRecord() throws IOException {
        start();
        world.keep(2_000, 2_000);
        world.diskFull = true;
        world.pass(1_000);
        world.keep(3_000, 6_000);
        assertThat(world.watts()).containsOnly(0);
        assertThat(world.records("north", 0)).hasSize(1);

        world.diskFull = false;
        world.pass(1_500);
        world.records.clear();
        start();
        world.keep(3_000, 2_000);
        assertThat(world.records("north", 0)).hasSize(1);
        assertThat(world.watts()).containsOnly(3_000);
    }

    @Test
    void aStopReleasesAllBeforeItIsSafe() throws IOException {
        start(NO_TIMER);
        world.keep(2_000, 2_000);
        Gateway gateway = world.gateway.orElseThrow();
        gateway.stop();
        assertThat(gateway.safeToExit()).isFalse();

        world.keep(2_000, 2_000);
        assertThat(gateway.safeToExit()).isTrue();
        assertThat(world.watts()).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({
        "own_control: none, own_control: unknown, 5700",
        "own_control: none, own_control: none, 5700",
        "'  id: /id', '  id: /id\n  baseline_w: /own', 0"
    })
    void aBaselineThatOnlyARestShowsIsInDoubt(String from, String to, int doubtWatts) throws IOException {
        world.ownWatts = 700;
        start(from, to);
        world.keep(2_000, 4_000);

        assertThat(world.watts()).containsOnly(2_700);
        assertThat(List.of(world.report(0).getDeliveredW(), world.report(0).getDoubtW()))
                .containsExactly(2_000, doubtWatts);
    }

    @Test
    void aReadingIsDatedByItsRequest() throws IOException {
        start("delay_ms: 500", "delay_ms: 3000");
        for (int step = 1; step <= 20; step++) {
            world.ownWatts = 10 * step;
            world.pass(500);
        }

        world.answerMillis = 2_500;
        world.ownWatts = 0;
        long changedMillis = world.nowMillis;
        while (world.report(0).getDeliveredW() != 0) {
            world.pass(Gateway.TICK_MILLIS);
        }

        Report report = world.report(0);
        long askedMillis = report.getClockMs() - report.getMeterAgeMs() - world.answerMillis;
        assertThat(askedMillis).isGreaterThanOrEqualTo(changedMillis);
        assertThat(report.getClockMs() - report.getMeterAgeMs() - report.getMeterSpanMs())
                .isLessThanOrEqualTo(askedMillis);
    }

    private static String[] slow(int everyMillis, int writesPerDay) {
        return new String[] {
            "every_ms: 500", "every_ms: " + everyMillis,
            "timer_s: 15", "timer_s: 3600\nwrite_delay_ms: 60000\nwrites_per_day: " + writesPerDay
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 300_000, 900_000})
    void behindASlowApiTheRecordsHoldWhetherALoadIsShortOrLong(int everyMillis) throws IOException {
        world.arrivalMillis = () -> world.chance.nextLong(60_000);
        world.givesReceipts = true;
        start(slow(everyMillis, 288));
        for (int millis : new int[] {10_000, 2_400_000, 100_000}) {
            world.keep(2_000, millis);
            world.pass(70_000);
            assertRecordsHold(0);
        }
        world.pass(2L * everyMillis);

        assertThat(world.watts()).containsOnly(0);
        assertThat(world.complaints).isEmpty();
        assertThat(world.report(0).getCommandDelayMs()).isEqualTo(120_500);
    }

    @Test
    void aSteadyLoadBehindASlowApiIsInNoDoubtOnceItIsRead() throws IOException {
        start(slow(60_000, 288));
        world.keep(2_000, 600_000);

        assertThat(world.report(0).getOpenRecord().getCounters().getDoubtJ()).isZero();
        assertThat(world.orders()).hasSize(3);
    }

    @Test
    void noBatteryGetsMoreWritesThanItsDayAllowsAndTheLastIsARelease() throws IOException {
        start(slow(60_000, 48));
        for (int step = 1; step <= 20; step++) {
            world.keep(100 * step, 70_000);
        }
        world.pass(70_000);

        assertThat(world.orders().stream().filter(order -> order.id().equals("b0")))
                .hasSizeBetween(48 / 6 - 1, 48 / 6 + 1)
                .last()
                .matches(Order::isRelease);
        assertThat(world.report(0).getGapLeftMs()).isPositive();
        assertThat(world.watts()).containsOnly(0);
    }

    @Test
    void aTimerThatWouldUseUpTheWritesIsRefused() {
        assertThatThrownBy(() -> start("timer_s: 15", "timer_s: 15\nwrites_per_day: 96"))
                .hasMessageContaining("more than writes_per_day. Give 1091 or more");
    }

    @Test
    void loadsThatFallBetweenReadingsAreInDoubt() throws IOException {
        start("every_ms: 500", "every_ms: 5000");
        for (int i = 0; i < 20; i++) {
            world.command(0, 1, 3_000, 1_500);
            world.pass(5_000);
        }
        assertRecordsHold(0);
    }
}
