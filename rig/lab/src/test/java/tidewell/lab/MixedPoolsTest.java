package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.common.SlowLimits;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** Pools of 10 kW batteries, of which 28 are slow and 12 quick. */
@Tag("slow")
class MixedPoolsTest {
    private static final int USUAL_DEADLINE_MILLIS = 4_000;

    private static PoolCase pool(String keys, DoubleUnaryOperator kwAt) {
        return Speeds.MIXED.pool(keys, kwAt);
    }

    private static Hearing withDeadline(PoolCase pool, int millis) {
        return new Hearing(
                pool, pool.settings().toBuilder().setDeadlineMs(millis).build(), Planner::create);
    }

    private static double slowKw(Hearing run) {
        return IntStream.range(0, run.pool.units().size())
                        .filter(slot ->
                                !run.pool.units().get(slot).nameplate().slow().equals(SlowLimits.NONE))
                        .mapToDouble(run.trial::trueWatts)
                        .sum()
                / 1e3;
    }

    @Test
    void theRevisionsOfAStopStateNoLoad() {
        Hearing run = withDeadline(pool("duration_s: 140", _ -> 250), 300_000);
        run.at(
                80_000,
                () -> run.trial
                        .coordinator()
                        .replica
                        .order(Order.newBuilder().setKind(Order.Kind.STOP).build(), _ -> {}));
        run.trial.runPastTheLastTarget(0);

        assertThat(run.recording.revisions.stream().map(Recording.Revision::allocation))
                .filteredOn(revision -> revision.getOrder().getKind() == Order.Kind.STOP)
                .isNotEmpty()
                .allSatisfy(revision -> {
                    assertThat(revision.getAllocatedW()).isZero();
                    assertThat(revision.getShortW()).isZero();
                });
    }

    /** They have two writes in hand, and get the next in hours. */
    @Test
    void unitsThatHaveSpentTheirWritesAreNoReserve() {
        Hearing run = withDeadline(
                Speeds.SLOW.pool("duration_s: 160", ", writes_per_day: 12", at -> at < 60 ? 340 : 0), 40_000);
        run.trial.runPastTheLastTarget(0);

        Figures.Direction up =
                run.trial.coordinator().replica.status().orElseThrow().figures().up();
        assertThat(run.kw(40_000, 60_000).max().orElseThrow()).isGreaterThan(320);
        assertThat(new long[] {up.firmWatts(), up.inTimeWatts(), up.sellableQuarterHourWatts()})
                .containsOnly(0);
    }

    @Test
    void inShardsTooSlowUnitsTakeAScheduleThatStandsAlone() {
        PoolCase pool = pool("duration_s: 4", _ -> 0).with(Sharding.of(2, 3, -1));
        Hearing run = withDeadline(pool, USUAL_DEADLINE_MILLIS);
        long fromSecond = run.trial.cluster.time.wallMicros() / 1_000_000 + 90;
        run.trial.cluster.settings(settings -> settings.toBuilder()
                .setScheduleRampMs(0)
                .setSchedule(Schedule.newBuilder()
                        .setEnergy(Steps.newBuilder().addFromS(fromSecond).addWatts(180_000)))
                .build());
        run.trial.runPastTheLastTarget(150_000);

        assertThat(slowKw(run)).isBetween(170.0, 186.0);
        assertThat(run.kw(140_000, 150_000)).allMatch(kw -> Math.abs(kw - 180) < 6);
    }

    @Test
    void aSuccessorKnowsHowLongTheTargetHasStood() {
        Hearing run = withDeadline(
                pool("duration_s: 180, events: [{at_s: 90, do: kill, node: 0, for_s: 5}]", _ -> 250),
                USUAL_DEADLINE_MILLIS);
        run.trial.runPastTheLastTarget(0);

        assertThat(run.kw(0, 100_000).max().orElseThrow())
                .as("the quick units alone")
                .isLessThan(125);
        assertThat(run.kw(165_000, 175_000)).allMatch(kw -> kw > 240);
    }

    /** The dead agents' load is more than the new target, and quick units never cancel such a load. */
    @Test
    void noLoadIsLeftOnBesideSilentUnitsThatFillTheTarget() {
        PoolCase pool = Speeds.MIXED.pool(
                "duration_s: 300, events: [{at_s: 200, do: agent_dies, units: {maker: m1}}]",
                ", sim_revert_ms: 600000",
                at -> at < 210 ? 250 : 60);
        Hearing run = withDeadline(pool, USUAL_DEADLINE_MILLIS);
        run.trial.runPastTheLastTarget(0);

        assertThat(IntStream.range(0, pool.units().size())
                        .filter(slot -> pool.roster().get(slot).getMaker().equals("m1"))
                        .mapToDouble(run.trial::trueWatts)
                        .sum())
                .isGreaterThan(60_000)
                .isCloseTo(1e3 * run.kw(295_000, 296_000).max().orElseThrow(), within(3_000.0));
    }
}
