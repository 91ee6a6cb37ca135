package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.overload.TickLength;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** While the next revision is in doubt, none asks for power that only a later one would take back. */
@Tag("slow")
class HarmlessAsTheLastTest {
    private static final double LIMIT_SHARE = 0.03;
    private static final int STARVED_MILLIS = 6_000;
    /** By then no setpoint is left that was given with processor to spare. */
    private static final int JUDGED_MILLIS = 14_000;
    /** Power that any target of so long ago asked for is only late. */
    private static final int LATE_MILLIS = 12_000;

    @Test
    void starvedNodesThatAreLostAfterAFallLeaveNoUnaskedPower() {
        ManySeeds.upTo(24).allPass(seed -> {
            Hearing run = starved(Hearing.of(
                    "units: 120, hardware: real, duration_s: 26, seed: " + seed, seconds -> seconds < 20 ? 0.8 : 0.03));
            run.at(22_500, () -> nodes(run).forEach(node -> node.become(Node.State.DEAD)));

            assertThat(unaskedShare(run.run())).isLessThan(LIMIT_SHARE);
        });
    }

    @Test
    void norDoTheyGiveAnyOnASharpSignal() {
        ManySeeds.upTo(16).allPass(seed -> {
            Hearing run =
                    starved(Hearing.of("units: 120, hardware: real, shape: sharp, duration_s: 50, seed: " + seed));

            assertThat(unaskedShare(run.run())).isLessThan(LIMIT_SHARE);
        });
    }

    @Test
    void norDoesAPoolWhoseCommandsAreAllLate() {
        String late = "events: [{at_s: 17.07, do: delay, units: {share: 1}, delay_s: 2, for_s: 10}]";
        ManySeeds.upTo(24).allPass(seed -> {
            Hearing run = Hearing.of("seed: " + seed + ", units: 300, duration_s: 36, " + late, _ -> 0.8);

            assertThat(unaskedShare(run.run())).isLessThan(LIMIT_SHARE);
        });
    }

    /** Such a unit is in no tier's level, though its setpoint stands. */
    @Test
    void theSetpointsOfUnitsThatRestBeforeAReversalCount() {
        ManySeeds.upTo(60).allPass(seed -> {
            Hearing run = starved(Hearing.of(
                            "units: 40, hardware: real, duration_s: 36, seed: " + seed,
                            seconds -> seconds < 20 ? 0.9 : seconds < 22 ? -1.3 : -0.1))
                    .run();

            assertThat(run.recording.revisions)
                    .filteredOn(revision -> revision.atMillis() > 22_000 && revision.atMillis() < 34_000)
                    .extracting(Recording.Revision::allocation)
                    .extracting(revision -> (double) (revision.getTargetW() - revision.getAllocatedW()))
                    .isNotEmpty()
                    .allMatch(beyondWatts ->
                            beyondWatts < LIMIT_SHARE * (double) run.pool.pool().soldWatts());
        });
    }

    /** Any revision turns out to be the last if the majority is lost, and power can then stray by the opposed load. */
    @Test
    void opposedLoadsHaveABoundWithProcessorToSpareToo() {
        ManySeeds.upTo(12).allPass(seed -> {
            Hearing run = Hearing.of(
                    "units: 120, hardware: real, duration_s: 26, seed: " + seed, seconds -> seconds < 20 ? 0.8 : 0.03);
            var opposedWatts = new DoubleSummaryStatistics();
            int[] setpointWatts = new int[120];
            for (Recording.Revision revision : run.run().recording.revisions) {
                var sent = revision.allocation().getSetpoints();
                for (int row = 0; row < sent.getSlotsCount(); row++) {
                    setpointWatts[sent.getSlots(row)] = sent.getWatts(row);
                }
                opposedWatts.accept(IntStream.of(setpointWatts)
                        .map(watts -> Math.max(0, -watts))
                        .sum());
            }

            assertThat(opposedWatts.getMax() / (double) run.pool.pool().soldWatts())
                    .as("opposed share of what was sold")
                    .isLessThan(0.05);
        });
    }

    @Test
    void soHasTruePowerAgainstTheTarget() {
        ManySeeds.upTo(12).allPass(seed -> assertThat(trulyOpposedShare(seed)).isLessThan(0.05));
    }

    private static double trulyOpposedShare(int seed) {
        Hearing run = Hearing.of(
                "units: 120, hardware: real, duration_s: 26, seed: " + seed, seconds -> seconds < 20 ? 0.8 : 0.03);
        var opposedWatts = new DoubleSummaryStatistics();
        for (int millis = 20_000; millis < 26_000; millis += 250) {
            run.at(
                    millis,
                    () -> opposedWatts.accept(IntStream.range(0, 120)
                            .mapToDouble(slot -> Math.max(0, -run.trial.trueWatts(slot)))
                            .sum()));
        }
        run.run();
        return opposedWatts.getMax() / (double) run.pool.pool().soldWatts();
    }

    /** Statements take a wider window on the way to the units for a sign that all commands came late. */
    @Test
    void whatStarvedNodesAddToTheWindowIsLoggedAsTheirCommitsTime() {
        String slowCommits = "events: [{at_s: 0, do: lag, node: [0, 1, 2], delay_ms: 400}]";
        Hearing run = starved(Hearing.of("units: 40, duration_s: 26, seed: 1, " + slowCommits))
                .run();

        assertThat(run.recording.revisions)
                .filteredOn(revision -> revision.atMillis() > JUDGED_MILLIS && revision.atMillis() < 26_000)
                .extracting(Recording.Revision::allocation)
                .isNotEmpty()
                .allMatch(revision -> revision.getFenceMs() == 3_000 && revision.getCommitAllowanceMs() == 1_500);
    }

    /** Their successors wait for the window. */
    @Test
    void starvedNodesWhoseCommitsAreQuickKeepTheUsualWindow() {
        Hearing run = starved(Hearing.of("units: 200, duration_s: 26, seed: 1")).run();

        assertThat(run.recording.revisions)
                .filteredOn(revision -> revision.atMillis() > JUDGED_MILLIS && revision.atMillis() < 26_000)
                .extracting(revision -> revision.allocation().getFenceMs())
                .isNotEmpty()
                .allMatch(millis -> millis < 2_000);
    }

    private static Hearing starved(Hearing run) {
        run.trial.cluster.gatherBuckets();
        for (Node node : nodes(run)) {
            node.replica.tickBy(StarvedNodesTest.sheddingAll(new TickLength(1)));
            run.at(STARVED_MILLIS, () -> node.backlogMillis = 100);
        }
        return run;
    }

    private static Collection<Node> nodes(Hearing run) {
        return run.trial.cluster.group(Shards.NONE).nodeByMachine.values();
    }

    /** The most by which power lay beyond zero and the band of every recent target, over what was sold. */
    private static double unaskedShare(Hearing run) {
        return run.recording.samples.stream()
                        .filter(sample -> sample.micros() >= JUDGED_MILLIS * 1_000L)
                        .mapToDouble(sample -> Math.abs(sample.deliveredKw()) - askedKw(run, sample))
                        .max()
                        .orElseThrow()
                * 1e3
                / (double) run.pool.pool().soldWatts();
    }

    private static double askedKw(Hearing run, Recording.Sample sample) {
        int last = run.pool.targets().size() - 1;
        double askedKw = 0;
        for (int target = 0; target <= last; target++) {
            long ageMillis = sample.micros() / 1_000 - run.pool.dueMillis(target);
            if (ageMillis >= 0 && (ageMillis <= LATE_MILLIS || target == last)) {
                askedKw = Math.max(
                        askedKw, Math.signum(sample.deliveredKw()) * run.targetKw(target) + run.bandKw(target));
            }
        }
        return askedKw;
    }
}
