package tidewell.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tidewell.scenario.UnitFault.Direction.BOTH;
import static tidewell.scenario.UnitFault.Direction.DOWN;
import static tidewell.scenario.UnitFault.Direction.UP;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.agent.Outcome;
import tidewell.common.FleetRow.Link;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.scenario.Event;
import tidewell.scenario.UnitFault;

/** Unless a test says otherwise, its fault lasts from 5 s to 15 s. */
class UnitEventsTest {
    private static final Optional<Outcome> LOST = Optional.empty();
    private static final Optional<Outcome> APPLIED = Optional.of(Outcome.APPLIED);

    /** Delivering 3 kW from before the fault until 12 s. */
    private static Rig working(UnitFault fault) {
        return Rig.with(fault).command(3_000, 10_000).until(10);
    }

    private static Rig rig(Link link, Event.OnUnits... events) {
        return new Rig(List.of(Rig.unit("u", link)), events);
    }

    @Test
    void withheldRecordsComeWhenTheFaultEnds() {
        Rig rig = working(new UnitFault.WithholdRecords()).until(16);
        assertThat(rig.reports(12.5, 15)).isNotEmpty().allMatch(report -> report.getRecordsCount() == 0);
        assertThat(rig.lastReport().getRecordsCount()).isEqualTo(1);
    }

    @Test
    void aSilencedUnitKeepsRunningAndItsCloudKeepsSpeaking() {
        Rig rig = working(new UnitFault.Silence(BOTH));
        assertThat(rig.power.getLast().deliveredWatts()).isCloseTo(3_000, within(1.0));
        assertThat(rig.power.getLast().upWatts()).isZero();
        rig.command(0, 4_000).until(16);
        assertThat(rig.handled).extracting(Rig.Handled::outcome).containsExactly(APPLIED, LOST, LOST);
        assertThat(rig.reports(5.1, 15)).isEmpty();
        assertThat(rig.messages(5, 15).size()).isGreaterThanOrEqualTo(40);
        assertThat(rig.lastReport().getRecordsCount()).isEqualTo(1);
    }

    @Test
    void aSilenceCanBeOneWay() {
        Rig unheard = Rig.with(new UnitFault.Silence(UP)).until(5.1);
        assertThat(unheard.command(1, 4_000).until(9).reports(5.1, 9)).isEmpty();
        assertThat(unheard.handled.getFirst().outcome()).isEqualTo(APPLIED);

        Rig deaf = Rig.with(new UnitFault.Silence(DOWN)).until(5.1);
        assertThat(deaf.command(1, 4_000).until(9).reports(5.1, 9)).isNotEmpty();
        assertThat(deaf.handled.getFirst().outcome()).isEqualTo(LOST);
    }

    @Test
    void anOutageHitsTheCloudAsAWhole() {
        Rig silent = rig(Link.CLOUD, Rig.event(Rig.MAKER, new UnitFault.Silence(BOTH)))
                .until(16);
        assertThat(silent.messages(5, 15)).isEmpty();
        assertThat(silent.sockets).isEmpty();

        Rig slow = rig(Link.CLOUD, Rig.event(Rig.MAKER, new UnitFault.Delay(3, BOTH)))
                .until(16);
        assertThat(slow.messages(5.1, 8)).isEmpty();
        assertThat(slow.messages(8, 9)).isNotEmpty();

        assertThat(rig(Link.CLOUD, Rig.event(Rig.MAKER, new UnitFault.Disconnect()))
                        .until(16)
                        .sockets)
                .containsExactly("m closes at 5", "m opens at 15");
        assertThat(Rig.with(new UnitFault.Disconnect()).until(16).sockets).isEmpty();
    }

    @Test
    void overlappingEventsEndWithTheLast() {
        var longer = new Event.OnUnits(10, 10, Rig.ALL, new UnitFault.Disconnect());
        Rig rig = rig(Link.DIRECT, Rig.event(Rig.ALL, new UnitFault.Disconnect()), longer)
                .until(21);
        assertThat(rig.sockets).containsExactly("u closes at 5", "u opens at 20");
        assertThat(rig.reports(5, 20)).isEmpty();
    }

    @Test
    void aTripStopsPowerAtOnceAndCutsTheOpenRecordShort() {
        Rig rig = rig(Link.DIRECT, Rig.event(Rig.ALL, new UnitFault.Trip())).until(1);
        long firstBoot = rig.lastReport().getBootId();
        rig.command(1_000, 9_000).until(2).command(3_000, 9_000);
        assertThat(rig.until(4.999).truth().deliveredWatts()).isGreaterThan(2_990);
        assertThat(rig.until(5).truth().deliveredWatts()).isZero();

        assertThat(rig.until(18).sockets).containsExactly("u closes at 15", "u opens at 15");
        assertThat(rig.reports(5.3, 15)).isEmpty();
        assertThat(rig.truth().deliveredWatts()).isZero();
        assertThat(rig.lastReport().getBootId()).isNotEqualTo(firstBoot);
        assertThat(rig.lastReport().getRecordsList()).isEqualTo(rig.records);
        assertThat(rig.records).extracting(DeliveryRecord::getEpoch).containsExactly(1L, 2L);
        assertThat(rig.records.getLast().getCounters().getCutShort()).isTrue();
        assertThat(rig.records.getLast().getInForceMs()).isBetween(2_200, 3_000);
    }

    @Test
    void aDelayedCommandMissesItsDeadline() {
        Rig rig = Rig.with(new UnitFault.Delay(2, DOWN)).until(6).command(1, 4_000);
        Rig.Handled late = rig.until(9).handled.getFirst();
        assertThat(late.outcome()).contains(Outcome.LATE);
        assertThat(late.handledMicros() - late.command().arrivedMicros()).isBetween(2_010_000L, 2_300_000L);
    }

    @Test
    void aFreezeHidesADrainButNotTheMeter() {
        var drain = new Event.OnUnits(6, 0, Rig.ALL, new UnitFault.Drain(0));
        Rig rig = rig(Link.CLOUD, Rig.event(Rig.ALL, new UnitFault.Freeze()), drain);
        Report frozen = rig.until(2).command(3_000, 10_000).until(10).lastReport();
        assertThat(frozen.getChargePct()).isEqualTo(50);
        assertThat(frozen.getDischargeLimitW()).isEqualTo(5_000);
        assertThat(frozen.getDeliveredW()).isCloseTo(0, within(60));
        assertThat(rig.until(16).lastReport().getChargePct()).isZero();
    }

    @Test
    void aDerateCutsPowerAndIsReported() {
        Rig rig = working(new UnitFault.Derate(20));
        assertThat(rig.truth().deliveredWatts()).isEqualTo(1_000);
        assertThat(rig.lastReport().getDischargeLimitW()).isEqualTo(1_000);
        assertThat(rig.lastReport().getChargeLimitW()).isEqualTo(800);
    }

    @Test
    void aTrippedInverterIsReportedOnlyOnceItIsSeenAndForgetsItsSetpoint() {
        Rig rig = rig(Link.CLOUD, new Event.OnUnits(5, 3, Rig.ALL, new UnitFault.InverterTrip(1.2)));
        assertThat(rig.until(2).command(3_000, 10_000).until(5.2).truth().deliveredWatts())
                .isZero();

        assertThat(rig.until(11).truth().deliveredWatts()).isZero();
        assertThat(rig.reports(5, 6.2)).extracting(Report::getDischargeLimitW).containsOnly(5_000);
        assertThat(rig.reports(6.7, 8)).extracting(Report::getDischargeLimitW).containsOnly(0);
        assertThat(rig.reports(4, 10))
                .as("twelve turns, and one report out of turn")
                .hasSize(13);
        assertThat(rig.lastReport().getDischargeLimitW()).isEqualTo(5_000);
        assertThat(rig.lastReport().getBootId())
                .isEqualTo(rig.reports(0, 5).getFirst().getBootId());
    }

    @Test
    void aReplayHandsBackOnlyItsTwoSeconds() {
        Rig rig = rig(Link.CLOUD, new Event.OnUnits(10, 0, Rig.ALL, new UnitFault.Replay(5)));
        rig.until(2).command(1, 9_000).until(4).command(2, 9_000).until(6).command(3, 9_000);
        assertThat(rig.until(11).handled.subList(3, rig.handled.size()))
                .hasSize(2)
                .allSatisfy(replayed -> {
                    assertThat(replayed.command().setpointWatts()).isEqualTo(2);
                    assertThat(replayed.outcome()).contains(Outcome.SUPERSEDED);
                });
    }

    @Test
    void aRepeatedReportHasFreshClocksAndAnOldMeter() {
        Rig rig = working(new UnitFault.Repeat()).until(15);
        assertThat(rig.truth().deliveredWatts()).isCloseTo(0, within(1.0));
        assertThat(rig.reports(6, 15)).extracting(Report::getClockMs).doesNotHaveDuplicates();
        assertThat(rig.reports(6, 15).stream().map(Report::getDeliveredW).distinct())
                .singleElement()
                .matches(watts -> watts > 2_900);
    }

    @Test
    void chargeCanStickJumpOrReadZero() {
        var drain = new Event.OnUnits(6, 0, Rig.ALL, new UnitFault.Drain(0));
        Report stuck = rig(Link.CLOUD, Rig.event(Rig.ALL, new UnitFault.StuckCharge()), drain)
                .until(10)
                .lastReport();
        assertThat(List.of(stuck.getChargePct(), stuck.getDischargeLimitW())).containsExactly(50, 0);

        assertThat(Rig.with(new UnitFault.JumpCharge(0, 5)).until(20).reports(0, 20))
                .filteredOn(report -> report.getChargePct() == 0)
                .hasSize(2);

        Rig zero = working(new UnitFault.ZeroReadings());
        assertThat(zero.lastReport().hasChargePct()).isTrue();
        assertThat(zero.lastReport().getChargePct() + zero.lastReport().getChargeLimitW())
                .isZero();
        assertThat(zero.truth().deliveredWatts()).isCloseTo(3_000, within(1.0));
    }

    @Test
    void aLostInverterGoesOnUnreadUntilItsAgentReachesItAgain() {
        Rig rig = working(new UnitFault.InverterLost()).until(14.9);
        assertThat(rig.truth().deliveredWatts()).isCloseTo(3_000, within(1.0));
        assertThat(rig.lastReport().getSetpointW()).isZero();
        assertThat(rig.reports(6, 15)).isNotEmpty().noneMatch(Report::hasDeliveredW);
        assertThat(rig.until(20).truth().deliveredWatts()).isCloseTo(0, within(1.0));
    }

    @Test
    void aUnitCanGivePowerThatItWasNotToldToAndItsMeterSaysSo() {
        Rig own = working(new UnitFault.OwnPower(-60));
        assertThat(own.truth().deliveredWatts()).isCloseTo(-3_000, within(1.0));
        assertThat(own.lastReport().getDeliveredW()).isCloseTo(-3_000, within(60));

        Rig standby = working(new UnitFault.Standby(4));
        assertThat(standby.truth().deliveredWatts()).isCloseTo(3_000, within(1.0));
        assertThat(standby.until(14.9).truth().deliveredWatts()).isCloseTo(-200, within(5.0));
    }

    @Test
    void chargeAndLimitsCanComeLate() {
        var drain = new Event.OnUnits(7, 0, Rig.ALL, new UnitFault.Drain(0));
        Rig rig = rig(Link.CLOUD, Rig.event(Rig.ALL, new UnitFault.LateCharge(4)), drain);
        Report before = rig.until(10.5).lastReport();
        Report after = rig.until(12.5).lastReport();
        assertThat(List.of(before.getChargePct(), before.getDischargeLimitW())).containsExactly(50, 5_000);
        assertThat(List.of(after.getChargePct(), after.getDischargeLimitW())).containsExactly(0, 0);
    }

    @Test
    void aMeterCanLie() {
        Rig flipped = working(new UnitFault.Misscale(-1));
        assertThat(flipped.lastReport().getDeliveredW()).isCloseTo(-3_000, within(60));
        assertThat(flipped.truth().deliveredWatts()).isCloseTo(3_000, within(1.0));
        assertThat(flipped.until(13).records.getFirst().getDeliveredW()).isNegative();

        assertThat(Rig.with(new UnitFault.MeterBlip(5)).until(20).reports(0, 20))
                .filteredOn(report -> report.getDeliveredW() == 65_535)
                .hasSize(2);
    }

    @Test
    void anOwnerCanTakeTheBatteryWithOrWithoutSayingSo() {
        for (UnitFault fault : List.of(new UnitFault.Ignore(), new UnitFault.Withdraw(), new UnitFault.Backup(60))) {
            Rig rig = working(fault);
            assertThat(rig.truth().deliveredWatts()).isCloseTo(0, within(1.0));
            assertThat(rig.power.getLast().upWatts()).isZero();
            assertThat(rig.lastReport().getSetpointW()).isEqualTo(3_000);
            assertThat(rig.lastReport().getWithdrawn()).isEqualTo(fault instanceof UnitFault.Withdraw);
            assertThat(rig.lastReport().getBackupPct()).isEqualTo(fault instanceof UnitFault.Backup ? 60 : 0);
        }
    }

    @Test
    void aFlappingLinkIsDownHalfTheTime() {
        Rig rig = Rig.with(new UnitFault.Flap(2)).until(20);
        assertThat(rig.power).filteredOn(sample -> sample.upWatts() == 0).hasSizeBetween(40, 50);
        assertThat(rig.power.subList(150, 200)).allMatch(sample -> sample.upWatts() > 0);
    }

    @Test
    void aThrottleLosesCommandsThatComeTooSoon() {
        Rig rig = Rig.with(new UnitFault.Throttle(3)).until(6);
        rig.command(1, 4_000).until(8).command(2, 4_000).until(10).command(3, 4_000);
        assertThat(rig.until(11).handled)
                .extracting(Rig.Handled::outcome)
                .containsExactly(APPLIED, LOST, LOST, APPLIED);
    }
}
