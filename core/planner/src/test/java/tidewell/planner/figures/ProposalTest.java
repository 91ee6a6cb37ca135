package tidewell.planner.figures;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.planner.model.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

class ProposalTest {
    private static final PoolSettings POOL = Pools.defaults("north", 1_000_000);
    private static final Duration NOTICE = Duration.ofMinutes(30);

    @Test
    void itIsForTheFirstQuarterHourThatLeavesTheWholeNotice() {
        assertThat(Proposal.next(POOL, stock(2_000, 0), 0, NOTICE).fromSecond()).isEqualTo(1_800);
        assertThat(Proposal.next(POOL, stock(2_000, 0), 1, NOTICE).fromSecond()).isEqualTo(2_700);
    }

    @Test
    void aFullPoolSellsAnEmptyOneBuysAndOneNearTheMiddleDoesNeither() {
        assertThat(kw(POOL, stock(2_700, 0))).isEqualTo(300);
        assertThat(kw(POOL, stock(1_300, 0))).isEqualTo(-300);
        assertThat(kw(POOL, stock(2_300, 0))).isZero();
    }

    @Test
    void whatWillDrainIsBoughtAndWhatIsAlreadyTradedIsNotTradedAgain() {
        assertThat(kw(POOL, stock(1_600, 100))).isEqualTo(-150);
        assertThat(kw(scheduled(0, 400), stock(2_700, 0))).isEqualTo(100);
    }

    @Test
    void noTradeTakesPowerThatTheAwardNeeds() {
        assertThat(kw(POOL, stock(4_000, 0))).isEqualTo(440);
    }

    @Test
    void theOperatorSeesTheScheduleAsBaselineAndAComingStepTakesFromCoverAndFromWhatCanBeSold() {
        var way = new Figures.Direction(2_000_000, 1_600_000, 0, 1_500_000, 1_900_000, 0, 1_400_000, 500_000);
        var all = new Figures(1, 1, 350_000, 10_000, 0, way, way, List.of());

        Figures now = new BesideSchedule(scheduled(0, 300), 300_000, 0).figures(all);
        Figures before = new BesideSchedule(scheduled(2_700, 300), 0, 0).figures(all);

        assertThat(now).returns(50_000L, Figures::deliveredWatts).returns(310_000L, Figures::baselineWatts);
        assertThat(now.up())
                .isEqualTo(new Figures.Direction(1_700_000, 1_300_000, 0, 1_200_000, 1_600_000, 0, 1_100_000, 200_000));
        assertThat(now.down())
                .isEqualTo(new Figures.Direction(2_300_000, 1_900_000, 0, 1_800_000, 1_900_000, 0, 1_400_000, 500_000));
        assertThat(before.up())
                .isEqualTo(new Figures.Direction(2_000_000, 1_600_000, 0, 1_200_000, 1_900_000, 0, 1_400_000, 200_000));
        assertThat(new BesideSchedule(POOL, 0, 0).figures(all)).isEqualTo(all);
    }

    private static long kw(PoolSettings pool, Proposal.Stock stock) {
        return Proposal.next(pool, stock, 0, NOTICE).watts() / 1_000;
    }

    /** Of 4,000 kWh, with 1,600 kW usable each way. */
    private static Proposal.Stock stock(long upKwh, long drainKw) {
        return new Proposal.Stock(upKwh * 1_000, (4_000 - upKwh) * 1_000, 1_600_000, 1_600_000, drainKw * 1_000);
    }

    private static PoolSettings scheduled(long fromSecond, long kw) {
        var energy = Steps.newBuilder().addFromS(fromSecond).addWatts(kw * 1_000);
        return POOL.toBuilder()
                .setSchedule(Schedule.newBuilder().setEnergy(energy))
                .build();
    }
}
