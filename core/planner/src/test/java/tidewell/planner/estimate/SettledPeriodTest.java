package tidewell.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Named.named;

import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** One unit is held at a setpoint, which is renewed every second. */
class SettledPeriodTest {
    private static final int SETPOINT_WATTS = 4_000;
    private static final int LATENCY_MILLIS = 100;
    private static final int HOLD_MILLIS = 3_500;
    private static final Unit ENROLLED = Unit.newBuilder()
            .setStanding(Unit.Standing.ACTIVE)
            .setDischargeW(5_000)
            .setChargeW(5_000)
            .setCapacityWh(1_000_000)
            .build();

    private final Maker maker = new Maker("m1", 0);
    private final TrackedUnit unit = new TrackedUnit(ENROLLED, maker, new CommandDelays());
    private final Estimator estimator = new Estimator(Evidence.NONE, new SuddenLoss());

    private int periodMillis = 500;
    private int setpointWatts = SETPOINT_WATTS;
    private int deliveredWatts = SETPOINT_WATTS;
    private boolean hearsCommands = true;
    private int nowMillis;
    private int appliedEpoch;
    private int reports;

    /** Lets one period pass, and says whether the report at its end went the short way. */
    private boolean report(UnaryOperator<Report.Builder> change) {
        for (int millis = nowMillis; millis < nowMillis + periodMillis; millis += 500) {
            if (millis % 1_000 == 0) {
                int epoch = millis / 1_000 + 1;
                unit.commanded(Stamp.of(epoch, 0), setpointWatts, HOLD_MILLIS / 1e3, millis / 1e3);
                appliedEpoch = hearsCommands ? epoch : appliedEpoch;
            }
        }
        nowMillis += periodMillis;
        int ageMillis = nowMillis - (appliedEpoch - 1) * 1_000 - LATENCY_MILLIS;
        Report.Builder report = Report.newBuilder()
                .setBootId(1)
                .setClockMs(nowMillis)
                .setPeriodMs(periodMillis)
                .setEpoch(appliedEpoch)
                .setSetpointW(setpointWatts)
                .setAppliedAgeMs(ageMillis)
                .setHoldLeftMs(HOLD_MILLIS - ageMillis)
                .setChargePct(50)
                .setDischargeLimitW(5_000)
                .setChargeLimitW(5_000)
                .setMeterAgeMs(0)
                .setMeterSpanMs(0)
                .setDeliveredW(deliveredWatts + 7 * reports++ % 11 - 5);
        estimator.heard(unit, ReportRow.of(change.apply(report).build()), nowMillis / 1e3);
        return unit.isUnchanged();
    }

    private boolean report() {
        return report(UnaryOperator.identity());
    }

    private double shortWayShare(int seconds) {
        return IntStream.range(0, seconds * 1_000 / periodMillis)
                .map(_ -> report() ? 1 : 0)
                .average()
                .orElseThrow();
    }

    /** Ends just after a lesson, so that no other is due for some seconds. */
    private void settle() {
        shortWayShare(30);
        assertThat(IntStream.range(0, 60).anyMatch(_ -> !report())).isTrue();
        assertThat(shortWayShare(1)).isPositive();
        assertThat(report()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 2_000, 3_000})
    void mostReportsGoTheShortWayHoweverManyRenewalsEachConfirms(int millis) {
        periodMillis = millis;
        shortWayShare(30);

        assertThat(shortWayShare(120)).isBetween(0.7, 0.99);
        assertThat(unit.watts()).isCloseTo(SETPOINT_WATTS, within(6.0));
    }

    static Stream<Named<UnaryOperator<Report.Builder>>> news() {
        return Stream.of(
                named("a reading that is 2% low", report -> report.setDeliveredW(3_920)),
                named("no reading", Report.Builder::clearDeliveredW),
                named("a lower limit", report -> report.setDischargeLimitW(3_900)),
                named("a baseline that leaves no room", report -> report.setBaselineW(1_100)),
                named("a baseline that turns total power round", report -> report.setBaselineW(-4_500)),
                named("a withdrawal", report -> report.setWithdrawn(true)),
                named("another setpoint", report -> report.setSetpointW(0)),
                named("another boot", report -> report.setBootId(2)));
    }

    @ParameterizedTest
    @MethodSource("news")
    void anyNewsGoesTheLongWay(UnaryOperator<Report.Builder> news) {
        settle();

        assertThat(report(news)).isFalse();
    }

    @Test
    void soDoesTheReportAfterASilence() {
        settle();
        nowMillis += 1_000;

        assertThat(report()).isFalse();
    }

    @Test
    void aLostRenewalEndsItBeforeTheHoldDoes() {
        settle();
        hearsCommands = false;
        shortWayShare(2);

        assertThat(unit.link.isDeaf()).isTrue();
        assertThat(unit.isUnchanged()).isFalse();
    }

    @Test
    void soDoesAHoldThatRunsOutBeforeItsRenewal() {
        settle();
        report(report -> report.setHoldLeftMs(1));
        report(report -> report.setHoldLeftMs(1));

        assertThat(report(report -> report.setHoldLeftMs(1))).isFalse();
    }

    @Test
    void aNewSetpointEndsItAtOnce() {
        settle();
        unit.commanded(Stamp.of(appliedEpoch, 1), SETPOINT_WATTS + 1, 3, nowMillis / 1e3);

        assertThat(unit.isUnchanged()).isFalse();
    }

    @Test
    void aSettledUnitThatIsRetiredHasNoUsablePower() {
        settle();
        unit.amend(ENROLLED.toBuilder().setStanding(Unit.Standing.RETIRED).build(), maker);

        assertThat(unit.usableWatts(1)).isZero();
    }

    @Test
    void norHasOneMoreThanTheCeilingOfItsLike() {
        settle();
        unit.presumeCeiling(1, 1_000, nowMillis / 1e3);

        assertThat(unit.usableWatts(1)).isEqualTo(1_000);
    }

    @Test
    void anIdleUnitWithACeilingOfZeroIsRetested() {
        setpointWatts = deliveredWatts = 0;
        shortWayShare(10);
        unit.presumeCeiling(1, 0, nowMillis / 1e3);
        shortWayShare(20);

        assertThat(unit.usableWatts(1)).isPositive();
    }

    @Test
    void aGainThatDriftsWithinTheNoiseIsStillLearned() {
        settle();
        deliveredWatts = SETPOINT_WATTS - 35;
        shortWayShare(25);

        assertThat(unit.response.gain() * SETPOINT_WATTS).isCloseTo(deliveredWatts, within(14.0));
    }
}
