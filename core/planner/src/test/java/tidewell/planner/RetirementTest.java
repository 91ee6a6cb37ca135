package tidewell.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

class RetirementTest {
    private static final PoolSettings POOL = Pools.defaults("north", 5_000);

    private final Planner planner = Planner.create();
    private long nowMillis;
    private long epoch;

    private static Unit unit(int slot, Unit.Standing standing) {
        return Unit.newBuilder()
                .setSlot(slot)
                .setMaker("acme")
                .setDischargeW(5_000)
                .setChargeW(5_000)
                .setCapacityWh(10_000)
                .setStanding(standing)
                .build();
    }

    /** Unit 0 reports, and never applies a command. Unit 1 applies each at once. */
    private int commandsToTheDeafUnit(int targets) {
        int commands = 0;
        for (int i = 0; i < 4 * targets; i++, nowMillis += 500) {
            var report = Report.newBuilder()
                    .setBootId(1)
                    .setClockMs(nowMillis + 1)
                    .setDeliveredW(0)
                    .setChargePct(50)
                    .setDischargeLimitW(5_000)
                    .setChargeLimitW(5_000);
            planner.heard(ReportRow.of(report.setSlot(0).build()), nowMillis);
            planner.heard(
                    ReportRow.of(report.setSlot(1)
                            .setEpoch(epoch)
                            .setAppliedAgeMs(450)
                            .build()),
                    nowMillis);
            planner.aim(++epoch, new Aim(0, 0), nowMillis);
            Plan plan = planner.plan(nowMillis);
            planner.commanded(Stamp.of(epoch, 0), plan.setpoints(), nowMillis);
            commands += plan.setpoints().getSlotsList().contains(0) ? 1 : 0;
        }
        return commands;
    }

    @Test
    void aUnitThatDoesNotHearIsProbedOnlyUntilItIsRetired() {
        planner.enrol(POOL, List.of(unit(0, Unit.Standing.ACTIVE), unit(1, Unit.Standing.ACTIVE)));
        assertThat(commandsToTheDeafUnit(15)).isGreaterThan(3);

        planner.enrol(POOL, List.of(unit(0, Unit.Standing.RETIRED)));
        assertThat(commandsToTheDeafUnit(15)).isZero();
    }

    @Test
    void aLateReportOfItsFormerLoadBringsARetiredUnitNoCommand() {
        assertThat(commandedAfterALateReportOfBoot(2)).doesNotContain(0);
    }

    /** Boot ids have no order, so a planner that never heard that boot cannot tell it from a new one. */
    @Test
    void norIfItHasRebootedSince() {
        assertThat(commandedAfterALateReportOfBoot(1)).doesNotContain(0);
    }

    /** The planner has started since unit 0 was retired, and has heard it at rest in boot 2. */
    private List<Integer> commandedAfterALateReportOfBoot(long bootId) {
        planner.enrol(POOL, List.of(unit(0, Unit.Standing.RETIRED), unit(1, Unit.Standing.ACTIVE)));
        var report = Report.newBuilder()
                .setBootId(2)
                .setDeliveredW(0)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000);
        for (; nowMillis < 5_000; nowMillis += 500) {
            planner.heard(
                    ReportRow.of(
                            report.setSlot(0).setClockMs(60_000 + nowMillis).build()),
                    nowMillis);
            planner.heard(ReportRow.of(report.setSlot(1).build()), nowMillis);
        }
        report.setSlot(0).setBootId(bootId).setClockMs(20_000).setEpoch(40).setAppliedAgeMs(300);
        planner.heard(
                ReportRow.of(report.setSetpointW(-2_938)
                        .setDeliveredW(-2_865)
                        .setHoldLeftMs(2_800)
                        .build()),
                nowMillis);
        planner.aim(53, new Aim(2_000, 0), nowMillis);
        return planner.plan(nowMillis).setpoints().getSlotsList();
    }
}
