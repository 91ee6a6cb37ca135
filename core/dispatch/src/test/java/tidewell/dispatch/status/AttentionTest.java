package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.status.PoolFinding.Cause;
import tidewell.dispatch.status.PoolFinding.Severity;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.planner.model.WithheldByGrid;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Order;

/** A pool that has sold 1,000 kW, under a target of 500 kW with a band of 15 kW. */
class AttentionTest {
    private static final Figures.Direction AMPLE = way(2_000_000, 2_000_000, 0);

    private final LingeringLack lingering = new LingeringLack();
    private Figures.Direction down = AMPLE;
    private long deliveredWatts = 500_000;
    private long heldWatts;
    private long uncoveredWatts;
    private List<Figures.Maker> makers = List.of(maker("acme", 100, 1), maker("bolt", 100, 0), maker("cell", 0, 1));
    private Optional<Alarm> alarm = Optional.empty();

    @Test
    void aDropoutInAPoolThatIsOnTargetIsNeitherAnAlarmNorAdviceUntilItOutlastsItsHold() {
        raise(1, Alarm.Cause.AT_RISK, 100_000);
        deliveredWatts = 400_000;
        heldWatts = 100_000;
        assertThat(at(0)).isEmpty();
        assertThat(at(19)).isEmpty();
        assertThat(at(20)).extracting(PoolFinding::severity).containsExactly(Severity.WARNING);
    }

    @Test
    void aShortfallNeedsAPersonAtOnceHoweverSmall() {
        raise(1, Alarm.Cause.SHORT, 16_000);
        assertThat(at(0))
                .extracting(PoolFinding::cause, PoolFinding::severity, PoolFinding::watts, PoolFinding::origin)
                .containsExactly(tuple(Cause.SHORT, Severity.CRITICAL, 16_000L, ""));
    }

    @Test
    void soDoesAPoolThatIsDarkOrRefusesTargets() {
        raise(1, Alarm.Cause.DARK, 400_000);
        assertThat(at(0))
                .extracting(PoolFinding::cause, PoolFinding::severity)
                .containsExactly(tuple(Cause.DARK, Severity.CRITICAL));
        raise(2, Alarm.Cause.REFUSING, 0);
        assertThat(at(1))
                .extracting(PoolFinding::cause, PoolFinding::severity)
                .containsExactly(tuple(Cause.REFUSING, Severity.CRITICAL));
    }

    @Test
    void aDoubtThatTheMetersShareNeedsAPersonAtOnceAndUntilItsAlarmEnds() {
        raise(1, Alarm.Cause.AT_RISK, 31_000);
        deliveredWatts = 469_000;
        assertThat(at(0)).extracting(PoolFinding::cause).containsExactly(Cause.AT_RISK);
        raise(1, Alarm.Cause.AT_RISK, 0);
        deliveredWatts = 500_000;
        assertThat(at(1)).extracting(PoolFinding::cause).containsExactly(Cause.AT_RISK);
        raise(2, Alarm.Cause.AT_RISK, 0);
        assertThat(at(2)).isEmpty();
    }

    @Test
    void aDoubtInAMakersOutageNeedsAPersonAtOnceAndNamesTheMaker() {
        raise(1, Alarm.Cause.AT_RISK, 0);
        makers = List.of(maker("acme", 0, 100), maker("bolt", 100, 0), maker("cell", 0, 6));
        assertThat(at(0)).extracting(PoolFinding::origin).containsExactly("maker acme");
        makers = List.of(maker("acme", 0, 100), maker("bolt", 10, 90));
        assertThat(at(1)).extracting(PoolFinding::origin).containsExactly("all makers");
    }

    @Test
    void chargeAndUntestedUnitsAreAdviceWithWhatIsMissing() {
        down = way(700_000, 2_000_000, 0);
        assertThat(at(0))
                .containsExactly(new PoolFinding(Cause.LACKS_CHARGE, Severity.ADVICE, -300_000, -1_000_000, "", ""));
        down = way(2_000_000, 600_000, 900_000);
        assertThat(at(1))
                .containsExactly(new PoolFinding(Cause.UNTESTED, Severity.ADVICE, -400_000, -1_000_000, "", ""));
    }

    @Test
    void aReserveInUseKeepsItsAmountForAsLongAsItIsShown() {
        uncoveredWatts = 80_000;
        at(0);
        uncoveredWatts = 700;
        assertThat(at(9)).containsExactly(new PoolFinding(Cause.SPENDING_RESERVE, Severity.ADVICE, 80_000, 0, "", ""));
        assertThat(at(10)).isEmpty();
    }

    private void raise(long id, Alarm.Cause cause, long watts) {
        alarm = Optional.of(Alarm.newBuilder()
                .setId(id)
                .setCause(cause)
                .setSeverity(cause == Alarm.Cause.AT_RISK ? Alarm.Severity.WARNING : Alarm.Severity.CRITICAL)
                .setWatts(watts)
                .build());
    }

    private static Figures.Maker maker(String name, int answering, int silent) {
        return new Figures.Maker(name, answering, silent, 0);
    }

    private static Figures.Direction way(long lastingWatts, long inTimeWatts, long untestedWatts) {
        return new Figures.Direction(
                2_000_000, 2_000_000, 0, lastingWatts, inTimeWatts, 0, 0, 0, untestedWatts, WithheldByGrid.NONE);
    }

    private List<PoolFinding> at(long second) {
        var figures = new Figures(
                202, 200, deliveredWatts, 0, heldWatts, AMPLE, down, makers, List.of(), uncoveredWatts, 0, 0);
        var bare = new PoolStatus(
                Pools.defaults("p", 1_000_000),
                1,
                List.of(0),
                0,
                1,
                true,
                7,
                0,
                true,
                7,
                500_000,
                0,
                0,
                0,
                0,
                figures,
                MeterSumQuality.GOOD,
                alarm,
                Optional.empty(),
                false,
                true,
                false,
                second,
                Order.getDefaultInstance(),
                LingeringLack.Troubles.NONE);
        return bare.with(lingering.after(bare, second * 1_000)).findings();
    }
}
