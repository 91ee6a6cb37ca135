package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.planner.Planner;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** Ratings and awards bound the setpoints of every planner. */
@Tag("slow")
class BoundsOfSetpointsTest {
    private static final double AWARD_KW = 150;

    private static Hearing hearing(PoolCase pool) {
        return new Hearing(pool, pool.settings(), Planner::create);
    }

    private static IntStream setpoints(Hearing run, long fromMillis, IntPredicate slots) {
        return run.recording.revisions.stream()
                .filter(revision -> revision.atMillis() > fromMillis)
                .map(revision -> revision.allocation().getSetpoints())
                .flatMapToInt(sent -> IntStream.range(0, sent.getSlotsCount())
                        .filter(row -> slots.test(sent.getSlots(row)))
                        .map(sent::getWatts));
    }

    @ParameterizedTest
    @EnumSource
    void noneIsRenewedBeyondALoweredRating(Speeds speeds) {
        Hearing run = hearing(speeds.pool("duration_s: 120", _ -> 280));
        run.at(
                60_000,
                () -> run.trial.cluster.amend(
                        unit -> unit.toBuilder().setDischargeW(5_000).build()));
        run.trial.runPastTheLastTarget(0);

        assertThat(setpoints(run, 60_500, _ -> true).max().orElseThrow()).isBetween(4_000, 5_055);
    }

    @ParameterizedTest
    @EnumSource
    void notEvenToUnitsThatAreOutOfReach(Speeds speeds) {
        Hearing run = hearing(speeds.pool(
                "duration_s: 80, events: [{at_s: 58, do: silence, direction: up, units: {share: 0.5}, for_s: 8}, {at_s: 58, do: silence, direction: down, units: {share: 0.3}, for_s: 8}]",
                _ -> 280));
        run.at(
                60_000,
                () -> run.trial.cluster.amend(unit ->
                        unit.toBuilder().setDischargeW(500).setChargeW(500).build()));
        run.trial.runPastTheLastTarget(0);

        assertThat(setpoints(run, 60_500, _ -> true)).isNotEmpty().allMatch(watts -> Math.abs(watts) <= 1_000);
    }

    /** For 10 s some state more than their rating, and some a charge. */
    @ParameterizedTest
    @EnumSource
    void oneThatAUnitStatesIsNotSentBack(Speeds speeds) {
        Hearing run = hearing(speeds.pool("duration_s: 120", _ -> 280));
        IntPredicate lying = slot -> slot % 4 == 0;
        run.trial.sockets.firmware = reports -> {
            var stated = reports.toBuilder();
            stated.getReportsBuilderList().stream()
                    .filter(report -> lying.test(report.getSlot()) && run.trial.nowMillis() / 10_000 == 6)
                    .forEach(report -> report.setSetpointW(report.getSlot() % 8 == 0 ? 15_000 : -7_000));
            return stated.build();
        };
        run.trial.runPastTheLastTarget(0);

        assertThat(setpoints(run, 60_000, lying)).isNotEmpty().allMatch(watts -> watts >= 0 && watts <= 10_110);
    }

    private static Hearing limitedToItsAward(PoolCase pool) {
        var award = Schedule.newBuilder().setUp(Steps.newBuilder().addFromS(0).addWatts((long) (AWARD_KW * 1e3)));
        var run = new Hearing(
                pool,
                pool.settings().toBuilder()
                        .setLimitToAward(true)
                        .setSchedule(award)
                        .build(),
                Planner::create);
        run.trial.runPastTheLastTarget(0);
        return run;
    }

    /** Setpoints may make up for what units have long failed to give. Here that is only what is on its way, and under 0.5%. */
    @ParameterizedTest
    @EnumSource
    void theyNeverSumToMoreThanTheAward(Speeds speeds) {
        Hearing run = limitedToItsAward(speeds.pool("duration_s: 160", ", sim_gain: 1", _ -> 300));

        assertThat(run.recording.revisions.stream()
                        .mapToLong(revision -> revision.allocation().getAllocatedW())
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo((long) (1.005e3 * AWARD_KW));
        assertThat(run.kw(0, 156_000).max().orElseThrow()).isLessThanOrEqualTo(AWARD_KW);
        assertThat(run.kw(100_000, 156_000)).allMatch(kw -> kw > 0.97 * AWARD_KW);
    }

    @ParameterizedTest
    @EnumSource
    void aTargetOfJustTheAwardIsNotPassedOnPurpose(Speeds speeds) {
        Hearing run = limitedToItsAward(speeds.pool("duration_s: 160", ", sim_gain: 1", _ -> AWARD_KW));

        assertThat(run.kw(100_000, 156_000).average().orElseThrow()).isBetween(0.98 * AWARD_KW, 1.003 * AWARD_KW);
    }
}
