package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** The planner's contract with its caller. How well it steers real physics is tested in the lab. */
class PlannerTest {
    private static final int UNITS = 40;
    private static final long SOLD_WATTS = 100_000;
    private static final long START_MILLIS = -4_000_000_000_000_000_000L;

    private final Planner planner = Planner.create();

    PlannerTest() {
        planner.enrol(
                Pools.defaults("p", SOLD_WATTS),
                IntStream.range(0, UNITS).mapToObj(PlannerTest::unit).toList());
    }

    private static Unit unit(int slot) {
        return Unit.newBuilder()
                .setSlot(slot)
                .setMaker("m" + slot % 4)
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000)
                .build();
    }

    private static Report.Builder idle(int slot) {
        return Report.newBuilder()
                .setSlot(slot)
                .setBootId(1)
                .setDeliveredW(0)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
    }

    private Plan planFor(long targetWatts) {
        IntStream.range(0, UNITS)
                .forEach(slot -> planner.heard(ReportRow.of(idle(slot).build()), START_MILLIS));
        planner.aim(1, new Aim(targetWatts, 0), START_MILLIS);
        return planner.plan(START_MILLIS + 10);
    }

    @Test
    void holdsReachPastTheNextRoundThoughRevisionsAreAskedForOnlyEvery400Millis() {
        long[] endMillis = new long[UNITS];
        long leastLeftMillis = Long.MAX_VALUE;
        Optional<Plan> plan = Optional.of(planFor(100_000));
        var reports = IntStream.range(0, UNITS).mapToObj(PlannerTest::idle).toList();
        for (int tick = 0; tick < 50; tick++) {
            long atMillis = 20 + 400L * tick;
            Setpoints sent = plan.map(Plan::setpoints).orElse(Setpoints.getDefaultInstance());
            if (plan.isPresent()) {
                planner.commanded(Stamp.of(1, tick), sent, START_MILLIS + atMillis);
            }
            for (int i = 0; i < sent.getSlotsCount(); i++) {
                Report.Builder unit = reports.get(sent.getSlots(i));
                if (tick > 20 && unit.getSetpointW() != 0) {
                    leastLeftMillis = Math.min(leastLeftMillis, endMillis[unit.getSlot()] - atMillis);
                }
                endMillis[unit.getSlot()] = atMillis + sent.getHoldMs(i);
                unit.setEpoch(1)
                        .setRevision(tick)
                        .setAppliedAgeMs(0)
                        .setSetpointW(sent.getWatts(i))
                        .setDeliveredW(sent.getWatts(i));
            }
            long heardMillis = atMillis + 390;
            for (Report.Builder unit : reports) {
                unit.setClockMs(heardMillis)
                        .setAppliedAgeMs(unit.getAppliedAgeMs() + (unit.getAppliedAgeMs() == 0 ? 390 : 400))
                        .setHoldLeftMs((int) Math.max(0, endMillis[unit.getSlot()] - heardMillis));
                planner.heard(ReportRow.of(unit.build()), START_MILLIS + heardMillis);
            }
            plan = planner.revise(START_MILLIS + heardMillis);
        }
        assertThat(leastLeftMillis).isBetween(1_400L, 2_000L);
    }

    /** For a minute up to the start, every unit follows steps both ways within two seconds, and is then at rest. */
    private void showQuickResponses() {
        int[] steps = {4_000, 0, -4_000, 0};
        for (int step = 0; step < 20; step++) {
            int watts = steps[step % steps.length];
            int beforeWatts = step == 0 ? 0 : steps[(step - 1) % steps.length];
            long fromMillis = START_MILLIS - 60_500 + step * 3_000L;
            var setpoints = Setpoints.newBuilder();
            IntStream.range(0, UNITS)
                    .forEach(slot -> setpoints.addSlots(slot).addWatts(watts).addHoldMs(4_000));
            planner.commanded(Stamp.of(1, step), setpoints.build(), fromMillis);
            for (int millis = 500; millis <= 3_000; millis += 500) {
                double deliveredWatts = UnitResponse.approach(beforeWatts, watts, (millis - 450) / 1e3, 0.35, 4_500);
                for (int slot = 0; slot < UNITS; slot++) {
                    Report.Builder report = idle(slot)
                            .setClockMs(step * 3_000L + millis)
                            .setEpoch(1)
                            .setRevision(step)
                            .setSetpointW(watts)
                            .setAppliedAgeMs(millis - 50)
                            .setHoldLeftMs(4_050 - millis)
                            .setDeliveredW((int) Math.round(deliveredWatts));
                    planner.heard(ReportRow.of(report.build()), fromMillis + millis);
                }
            }
        }
    }

    @Test
    void aFewUnitsThatWereNeverMeasuredAreFirstAskedForLessAndThePlanSaysSo() {
        Plan plan = planFor(80_000);

        assertThat(1.2 * (double) plan.allocatedWatts()).isBetween(75_000.0, 83_000.0);
        assertThat(plan.shortWatts()).isEqualTo(80_000 - plan.allocatedWatts());
    }

    @Test
    void theFirstRevisionSumsToTheTargetWithinItsBand() {
        planner.enrol(
                Pools.defaults("p", SOLD_WATTS),
                IntStream.range(0, 2 * UNITS).mapToObj(PlannerTest::unit).toList());
        IntStream.range(UNITS, 2 * UNITS)
                .forEach(slot -> planner.heard(ReportRow.of(idle(slot).build()), START_MILLIS));

        Plan plan = planFor(80_000);

        assertThat(plan.setpoints().getWattsList().stream()
                        .mapToLong(watts -> watts)
                        .sum())
                .isEqualTo(plan.allocatedWatts())
                .isCloseTo(80_000, within(2_400L));
        assertThat(plan.shortWatts()).isZero();
        assertThat(plan.setpoints().getSlotsList()).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aSetpointThatEndsBeforeANewOneCouldArriveIsStillStated() {
        planner.commanded(Stamp.of(1, 0), planFor(0).setpoints(), START_MILLIS + 10);
        var ending = Setpoints.newBuilder().addSlots(0).addWatts(5_000).addHoldMs(200);
        for (int revision = 1; revision <= 4; revision++) {
            // It has no budget left for another command.
            planner.commanded(Stamp.of(1, revision), ending.build(), START_MILLIS + 10);
        }

        Plan plan = planner.plan(START_MILLIS + 260);

        assertThat(plan.setpoints().getSlotsList()).doesNotContain(0);
        assertThat(plan.ifHeardWatts()).isEqualTo(5_000);
    }

    @Test
    void aSetpointThatAUnitClaimsIsNotSentBackBeyondItsRatings() {
        planner.commanded(Stamp.of(1, 0), planFor(80_000).setpoints(), START_MILLIS + 10);
        planner.commanded(Stamp.of(1, 1), Setpoints.getDefaultInstance(), START_MILLIS + 20);
        Report.Builder claim =
                idle(0).setClockMs(500).setEpoch(1).setRevision(1).setSetpointW(1_000_000);
        planner.heard(ReportRow.of(claim.setHoldLeftMs(9_000).build()), START_MILLIS + 500);
        var lost = Setpoints.newBuilder().addSlots(0).addWatts(1_000).addHoldMs(4_000);
        planner.commanded(Stamp.of(1, 2), lost.build(), START_MILLIS + 1_000);
        for (int millis = 1_000; millis <= 3_000; millis += 500) {
            for (int slot = 1; slot < UNITS; slot++) {
                planner.heard(ReportRow.of(idle(slot).setClockMs(millis).build()), START_MILLIS + millis);
            }
        }

        Setpoints sent = planner.plan(START_MILLIS + 3_010).setpoints();

        assertThat(sent.getSlotsList()).contains(0);
        assertThat(sent.getWatts(0)).isLessThanOrEqualTo(5_000);
    }

    @Test
    void aPlanThatNeverCameBackIsNotCountedOn() {
        Plan lost = planFor(80_000);

        assertThat(planner.plan(START_MILLIS + 20).setpoints().getSlotsCount())
                .isEqualTo(lost.setpoints().getSlotsCount());
    }

    @Test
    void aTargetBeyondTheFleetIsShortAtOnceByWhatIsMissing() {
        Plan plan = planFor(-300_000);

        assertThat(plan.allocatedWatts()).isCloseTo(-200_000, within(3_000L));
        assertThat(plan.allocatedWatts() + plan.shortWatts()).isEqualTo(-300_000);
        assertThat(planner.outlook(1, START_MILLIS + 100, false))
                .isInstanceOfSatisfying(
                        Outlook.Shortfall.class,
                        shortfall -> assertThat(shortfall.missingWatts()).isEqualTo(-100_000));
    }

    @Test
    void aTargetIsNotMetOnThePlansWordAlone() {
        planner.commanded(Stamp.of(1, 0), planFor(80_000).setpoints(), START_MILLIS + 20);

        assertThat(planner.outlook(1, START_MILLIS + 3_700, true))
                .isNotInstanceOfAny(Outlook.Met.class, Outlook.Open.class);
        assertThat(planner.outlook(99, START_MILLIS + 3_700, true)).isInstanceOf(Outlook.Unconfirmed.class);
    }

    @Test
    void aSuspendedUnitGetsNoCommand() {
        Unit suspended =
                unit(3).toBuilder().setStanding(Unit.Standing.SUSPENDED).build();
        planner.enrol(Pools.defaults("p", SOLD_WATTS), List.of(suspended));

        assertThat(planFor(190_000).setpoints().getSlotsList())
                .hasSize(UNITS - 1)
                .doesNotContain(3);
    }

    @Test
    void aPoolWhoseUnitsDoNotAnswerCoversNothing() {
        Figures figures = planner.figures(START_MILLIS);

        assertThat(List.of(figures.up().lastingWatts(), figures.down().lastingWatts()))
                .containsOnly(0L);
    }

    @Test
    void powerThatLeavesTheSumWithASilentUnitCountsAsHeldAtOnce() {
        planner.heard(ReportRow.of(idle(0).setDeliveredW(5_000).build()), START_MILLIS);
        Figures figures;
        long millis = START_MILLIS;
        do {
            millis += 500;
            for (int slot = 1; slot < UNITS; slot++) {
                planner.heard(ReportRow.of(idle(slot).setClockMs(millis).build()), millis);
            }
            figures = planner.figures(millis);
        } while (figures.answering() == UNITS);

        assertThat(figures.deliveredWatts()).isZero();
        assertThat(figures.heldWatts()).isCloseTo(5_000, within(500L));
    }

    @Test
    void anIdlePoolThatIsNearlyEmptyCoversOnlyDownward() {
        IntStream.range(0, UNITS)
                .forEach(slot ->
                        planner.heard(ReportRow.of(idle(slot).setChargePct(15).build()), START_MILLIS));

        Figures figures = planner.figures(START_MILLIS + 10);

        assertThat(figures.up().firmWatts()).isGreaterThan(SOLD_WATTS);
        assertThat(figures.up().lastingWatts()).isLessThan(SOLD_WATTS);
        assertThat(figures.down().lastingWatts()).isGreaterThan(SOLD_WATTS);
    }

    @Test
    void aShortDeadlineLeavesLessThatCanBeFollowed() {
        showQuickResponses();
        Figures.Direction usual = planner.figures(START_MILLIS - 400).up();
        planner.enrol(
                Pools.defaults("p", SOLD_WATTS).toBuilder().setDeadlineMs(1_000).build(), List.of());
        Figures.Direction hurried = planner.figures(START_MILLIS - 400).up();

        assertThat(usual.inTimeWatts()).isBetween(usual.usableWatts() * 9 / 10, usual.usableWatts());
        assertThat(hurried.inTimeWatts()).isLessThan(usual.usableWatts() / 2);
        assertThat(hurried.sellableQuarterHourWatts()).isLessThan(usual.firmWatts() / 2);
    }

    @Test
    void unitsThatHaveNeverHadPowerMayBeAsleep() {
        planFor(0);

        Figures.Direction up = planner.figures(START_MILLIS + 20).up();

        assertThat(up.usableWatts()).isEqualTo(200_000);
        assertThat(List.of(up.inTimeWatts(), up.sellableQuarterHourWatts())).containsOnly(0L);
    }

    @Test
    void figuresTellWhatCanSafelyBeSold() {
        showQuickResponses();
        planner.aim(2, new Aim(160_000, 0), START_MILLIS - 400);

        Figures.Direction up = planner.figures(START_MILLIS - 400).up();

        assertThat(up.usableWatts()).isEqualTo(200_000);
        assertThat(up.reserveWatts()).isEqualTo(40_000);
        assertThat(up.firmWatts()).isCloseTo(133_100, within(10L));
        assertThat(up.lastingWatts()).isEqualTo(up.firmWatts());
        assertThat(up.sellableQuarterHourWatts())
                .isCloseTo(up.firmWatts() * up.inTimeWatts() * 97 / 100 / up.usableWatts(), within(10L));
        // Each unit can give 4.75 kWh, so a little under 1.2 kW for four hours.
        assertThat(up.sellableFourHoursWatts()).isCloseTo(31_600, within(30L));
    }

    @Test
    void absurdReportsNeverBreakAPlan() {
        var random = new Random(1);
        long revision = 0;
        for (long millis = 0; millis < 60_000; millis += 100) {
            long nowMillis = START_MILLIS + millis;
            for (int i = 0; i < 10; i++) {
                planner.heard(ReportRow.of(garbled(random, millis)), nowMillis);
            }
            if (millis % 2_000 == 0) {
                planner.aim(millis / 2_000 + 1, new Aim(random.nextLong(-SOLD_WATTS, SOLD_WATTS), 0), nowMillis);
            }
            Plan plan = planner.plan(nowMillis);
            planner.commanded(Stamp.of(1, 0) + revision++, plan.setpoints(), nowMillis);
            planner.outlook(millis / 2_000, nowMillis, random.nextBoolean());

            assertThat(plan.setpoints().getWattsList()).allMatch(watts -> Math.abs(watts) <= 35_000);
            assertThat(plan.setpoints().getHoldMsList()).allMatch(hold -> hold > 0 && hold <= 10_000);
            assertThat(Math.abs(planner.figures(nowMillis).deliveredWatts())).isLessThan(UNITS * 35_000);
        }
    }

    private static Report garbled(Random random, long millis) {
        Report.Builder report = idle(random.nextInt(UNITS)).setClockMs(millis);
        int wild = random.nextBoolean() ? random.nextInt() : random.nextInt(-10_000, 10_000);
        switch (random.nextInt(12)) {
            case 0 -> report.setBootId(wild);
            case 1 -> report.setClockMs(random.nextLong()).setBootId(wild);
            case 2 -> report.setEpoch(random.nextLong()).setSetpointW(wild).setHoldLeftMs(random.nextInt());
            case 3 ->
                report.setEpoch(1)
                        .setRevision((int) (millis / 100))
                        .setAppliedAgeMs(wild)
                        .setHoldLeftMs(wild);
            case 4 -> report.setDeliveredW(wild);
            case 5 -> report.setBaselineW(wild);
            case 6 -> report.setChargePct(wild).setBackupPct(random.nextInt());
            case 7 -> report.setDischargeLimitW(wild).setChargeLimitW(random.nextInt());
            case 8 -> report.clearDeliveredW().clearChargePct();
            default -> report.setWithdrawn(random.nextInt(10) == 0);
        }
        return report.build();
    }
}
