package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

class ConditionTest {
    private static final long HOUR = 3_600;
    private static final PoolSettings ALWAYS = Pools.defaults("p", 1_000);
    /** 800 W upward from hour 1 to 2, and from hour 4 to 5. */
    private static final PoolSettings AWARDED = ALWAYS.toBuilder()
            .setSchedule(Schedule.newBuilder()
                    .setUp(Steps.newBuilder()
                            .addAllFromS(List.of(HOUR, 2 * HOUR, 4 * HOUR, 5 * HOUR))
                            .addAllWatts(List.of(800L, 0L, 800L, 0L))))
            .build();

    private Figures.Direction up = way(2_000, 2_000, 2_000);
    private Figures.Direction down = up;
    private long epoch = 7;
    private long targetWatts;
    private long uncoveredWatts;
    private boolean silent;
    private Optional<Alarm> alarm = Optional.empty();

    @Test
    void coverIsJudgedAgainstWhatIsSoldAndNotOnlyTheTarget() {
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.NORMAL);
        for (var lacking : List.of(way(0, 0, 0), way(2_000, 999, 2_000), way(2_000, 2_000, 999))) {
            down = lacking;
            assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.UNCOVERED);
        }
        epoch = 0;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.UNCOVERED, Condition.IDLE);
    }

    @Test
    void aTargetBeyondFirmPowerIsUncoveredOnlyWhileItIsInForce() {
        targetWatts = -2_001;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.UNCOVERED);
        silent = true;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.OPERATOR_SILENT);
    }

    @Test
    void aShortfallComesBeforeLostCover() {
        up = way(0, 0, 0);
        alarm = Optional.of(Alarm.newBuilder()
                .setCause(Alarm.Cause.SHORT)
                .setSeverity(Alarm.Severity.CRITICAL)
                .build());
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.SHORT, Condition.UNCOVERED);
    }

    @Test
    void betweenAwardsAnEmptyPoolIsIdleUntilTheNextComesTooNearToTradeFor() {
        up = down = way(0, 0, 0);
        silent = true;
        assertThat(conditions(AWARDED, 2 * HOUR)).containsExactly(Condition.IDLE);
        assertThat(conditions(AWARDED, 4 * HOUR - 46 * 60)).containsExactly(Condition.IDLE);
        assertThat(conditions(AWARDED, 4 * HOUR - 45 * 60)).containsExactly(Condition.UNCOVERED, Condition.IDLE);
        assertThat(conditions(AWARDED, 4 * HOUR)).containsExactly(Condition.OPERATOR_SILENT, Condition.UNCOVERED);
    }

    @Test
    void aDirectionThatIsNotSoldNeedsNoCoverOnceAwardsHaveBegun() {
        down = way(0, 0, 0);
        assertThat(conditions(AWARDED, HOUR - 1)).containsExactly(Condition.UNCOVERED);
        assertThat(conditions(AWARDED, HOUR)).containsExactly(Condition.NORMAL);
    }

    @Test
    void beforeAnAwardBeginsWhatIsLackingIsJudgedAgainstThatAward() {
        up = way(799, 700, 2_000);
        assertThat(status(AWARDED, 4 * HOUR - 60).lack(1)).contains(LackOfCover.POWER);
        up = way(900, 850, 799);
        assertThat(status(AWARDED, 4 * HOUR - 60).lack(1)).contains(LackOfCover.SPEED);
        up = way(900, 799, 900);
        assertThat(status(AWARDED, 4 * HOUR - 60).lack(1)).contains(LackOfCover.CHARGE);
    }

    @Test
    void theReserveIsBeingSpentWhileOverABandOfALossWouldStayUncovered() {
        targetWatts = 1_000;
        uncoveredWatts = 30;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.NORMAL);
        uncoveredWatts = 31;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.SPENDING_RESERVE);
        silent = true;
        assertThat(conditions(ALWAYS, 0)).containsExactly(Condition.OPERATOR_SILENT);
    }

    @Test
    void aPoolAtTheEdgeOfItsCoverDoesNotFlap() {
        var lingering = new LingeringLack();
        long soldWatts = ALWAYS.getSoldW();
        LongFunction<Set<Condition>> shown = second -> {
            PoolStatus bare = status(ALWAYS, second);
            return bare.with(lingering.after(bare, second * 1_000)).conditions();
        };
        for (int second = 0; second < 100; second++) {
            up = way(2 * soldWatts, 2 * soldWatts, soldWatts + (second % 9 == 0 ? -1 : 1));
            uncoveredWatts = second % 9 == 0 ? soldWatts : 0;
            assertThat(shown.apply(second)).containsExactly(Condition.UNCOVERED, Condition.SPENDING_RESERVE);
        }
        uncoveredWatts = 0;
        up = way(2 * soldWatts, 2 * soldWatts, soldWatts + 1);
        assertThat(shown.apply(160)).as("a minute later").containsExactly(Condition.NORMAL);

        up = way(2 * soldWatts, 2 * soldWatts, soldWatts - 1);
        assertThat(shown.apply(161)).containsExactly(Condition.UNCOVERED);
        up = way(2 * soldWatts, 2 * soldWatts, 2 * soldWatts);
        assertThat(shown.apply(162)).as("with room to spare").containsExactly(Condition.NORMAL);
    }

    @Test
    void whatLingersIsWhatIsAtTheEdgeNow() {
        var lingering = new LingeringLack();
        long soldWatts = ALWAYS.getSoldW();
        up = way(soldWatts - 1, soldWatts - 1, 2 * soldWatts);
        assertThat(lingering.after(status(ALWAYS, 0), 0).up()).contains(LackOfCover.POWER);

        up = way(2 * soldWatts, soldWatts + 1, 2 * soldWatts);

        assertThat(lingering.after(status(ALWAYS, 1), 1_000).up()).contains(LackOfCover.CHARGE);
    }

    private static Figures.Direction way(long firmWatts, long lastingWatts, long inTimeWatts) {
        return new Figures.Direction(firmWatts, firmWatts, 0, lastingWatts, inTimeWatts, 0, 0, 0);
    }

    private Set<Condition> conditions(PoolSettings pool, long second) {
        return status(pool, second).conditions();
    }

    private PoolStatus status(PoolSettings pool, long second) {
        var figures = new Figures(10, 10, 0, 0, 0, up, down, List.of(), List.of(), uncoveredWatts, 0, 0);
        return new PoolStatus(
                pool,
                1,
                List.of(0),
                0,
                1,
                true,
                epoch,
                0,
                epoch > 0,
                epoch,
                targetWatts,
                0,
                0,
                0,
                0,
                figures,
                MeterSumQuality.GOOD,
                alarm,
                Optional.empty(),
                silent,
                epoch > 0 && !silent,
                false,
                second,
                Order.getDefaultInstance(),
                LingeringLack.Troubles.NONE);
    }
}
