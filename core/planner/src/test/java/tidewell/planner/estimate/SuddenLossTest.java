package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

class SuddenLossTest {
    private static final int UNITS = 5_000;
    private static final int MAKERS = 4;
    private static final double LOSS_SECONDS = 3;
    private static final int LAG_MILLIS = 1_000;

    private final SuddenLoss suddenLoss = new SuddenLoss();
    private final List<TrackedUnit> units = new ArrayList<>();
    private final List<Integer> capped = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {4_000, -4_000})
    void theFirstReportsOfALossAtRandomCapNoOtherUnit(int unitWatts) {
        reportUntil(LOSS_SECONDS + 0.15, unitWatts, unit -> unit % 5 == 0, _ -> false);

        int sign = Integer.signum(unitWatts);
        assertThat(units)
                .allMatch(unit -> (unit.usableWatts(sign) == 0) == (unit.slot % 5 == 0 && hasShownTheLoss(unit)));
        assertThat(capped).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4_000, -4_000})
    void theFirstReportsOfAMakersLossTellOfTheRest(int unitWatts) {
        reportUntil(LOSS_SECONDS + 0.15, unitWatts, unit -> unit % MAKERS == 1, _ -> false);

        int sign = Integer.signum(unitWatts);
        assertThat(units).allMatch(unit -> (unit.usableWatts(sign) == 0) == (unit.slot % MAKERS == 1));
        assertThat(capped).isNotEmpty().allMatch(slot -> slot % MAKERS == 1);
    }

    @Test
    void oneUnitsTroubleSaysNothingOfTheOthers() {
        reportUntil(LOSS_SECONDS + 0.15, 4_000, unit -> unit == 700, _ -> false);

        assertThat(capped).isEmpty();
    }

    @Test
    void lateMetersMustShowALossAtRandomThemselves() {
        reportUntil(LOSS_SECONDS + 0.5, 4_000, unit -> unit % 5 == 0, unit -> unit % 7 > 0);

        assertThat(units).allMatch(unit -> (unit.usableWatts(1) == 0) == (unit.slot % 35 == 0));
        assertThat(capped).isEmpty();
    }

    @Test
    void aMakerWhosePromptUnitsAllFailIsGivenUpWhole() {
        reportUntil(LOSS_SECONDS + 0.5, 4_000, unit -> unit % MAKERS == 1, unit -> unit % 7 > 0);

        assertThat(units).allMatch(unit -> (unit.usableWatts(1) == 0) == (unit.slot % MAKERS == 1));
        assertThat(capped).isNotEmpty().allMatch(slot -> slot % MAKERS == 1);
    }

    /** A reversal makes every maker's sample look like this, and the pool would be left with no unit to call on. */
    @Test
    void noMakerIsGivenUpWhenAllSeemToFareAlike() {
        reportUntil(LOSS_SECONDS + 0.5, 4_000, _ -> true, unit -> unit % 7 > 0);

        assertThat(capped).isEmpty();
    }

    /** A judgement reads every unit. */
    @Test
    void aReplicaThatIsBehindWithItsReportsJudgesNoMoreOftenThanAnother() {
        reportUntil(LOSS_SECONDS + 0.15, 4_000, unit -> unit % 5 == 0, _ -> false);

        int judgements = 0;
        for (int millis = 200; millis < 2_000; millis++) {
            double heardSeconds = LOSS_SECONDS + millis / 1e3;
            if (suddenLoss.takeTurnToJudge(heardSeconds)) {
                suddenLoss.judge(units, MAKERS, heardSeconds - 1, capped::add);
                judgements++;
            }
        }

        assertThat(judgements).isEqualTo(4);
    }

    private static boolean hasShownTheLoss(TrackedUnit unit) {
        return Math.abs(unit.meterWatts()) < 100;
    }

    /** The limits that units report never change, so only their meters can show the loss. */
    private void reportUntil(double endSeconds, int unitWatts, IntPredicate hit, IntPredicate late) {
        var makers = new Makers();
        var delays = new CommandDelays();
        for (int slot = 0; slot < UNITS; slot++) {
            Unit unit = Unit.newBuilder()
                    .setSlot(slot)
                    .setDischargeW(5_000)
                    .setChargeW(5_000)
                    .setCapacityWh(10_000)
                    .setMeterLagMs(late.test(slot) ? LAG_MILLIS : 0)
                    .build();
            units.add(new TrackedUnit(unit, makers.enrolled("m" + slot % MAKERS), delays));
        }
        var estimator = new Estimator(Evidence.NONE, suddenLoss);
        double gapSeconds = LinkEstimate.REPORT_PERIOD_SECONDS / UNITS;
        for (int turn = 0; turn * gapSeconds < endSeconds; turn++) {
            int slot = turn % UNITS;
            double seconds = turn * gapSeconds;
            boolean shows = hit.test(slot) && seconds >= LOSS_SECONDS + (late.test(slot) ? LAG_MILLIS / 1e3 : 0);
            Report report = Report.newBuilder()
                    .setBootId(1)
                    .setClockMs(Math.round(1e3 * seconds) + 60_000)
                    .setEpoch(1)
                    .setSetpointW(unitWatts)
                    .setAppliedAgeMs(30_000)
                    .setHoldLeftMs(10_000)
                    .setChargePct(50)
                    .setDischargeLimitW(5_000)
                    .setChargeLimitW(5_000)
                    .setMeterAgeMs(0)
                    .setMeterSpanMs(0)
                    .setDeliveredW((shows ? 0 : unitWatts) + 10 * (turn / UNITS % 2) - 10)
                    .build();
            estimator.heard(units.get(slot), ReportRow.of(report), seconds);
        }
        suddenLoss.judge(units, MAKERS, endSeconds, capped::add);
    }
}
