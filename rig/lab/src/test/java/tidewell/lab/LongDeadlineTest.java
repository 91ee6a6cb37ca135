package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.checker.PoolScore;
import tidewell.dispatch.overload.TickLength;
import tidewell.planner.Planner;
import tidewell.protocol.Shards;
import tidewell.testkit.ManySeeds;

/** A pool that has a minute for each target, on a crowded node. */
@Tag("slow")
class LongDeadlineTest {
    private static final int UNITS = 200;
    private static final int SECONDS = 280;

    private static Hearing crowded(String keys) {
        PoolCase pool = Hearing.withTargets(
                Hearing.pool(
                        "units: %d, period_s: 70, deadline_s: 60, duration_s: %d, %s".formatted(UNITS, SECONDS, keys)),
                seconds -> seconds < 100 ? 0.4 : 0.7);
        var run = new Hearing(
                pool, pool.settings().toBuilder().setKeepTargetMs(75_000).build(), Planner::create);
        run.trial.cluster.gatherBuckets();
        for (Node node : run.trial.cluster.group(Shards.NONE).nodeByMachine.values()) {
            node.replica.tickBy(new TickLength(1));
        }
        return run;
    }

    /**
     * The first target has no earlier one to widen its corridor, so a pool at rest begins outside it. That lapse must end
     * by the deadline, and be the only one.
     */
    private static void expectEveryTargetKept(Hearing run) {
        assertThat(run.score().verdicts()).hasSize(4).allMatch(PoolScore.Verdict::reached);
        assertThat(run.score().verdicts().subList(1, 4)).allMatch(verdict -> verdict.delivered(true));
        assertThat(run.score().lapses()).singleElement().satisfies(lapse -> {
            assertThat(lapse.startMicros()).isZero();
            assertThat(lapse.endMicros()).isLessThan(run.settings.getDeadlineMs() * 1_000L);
        });
    }

    @Test
    void itDeliversWithFewReportsAndRevisions() {
        ManySeeds.upTo(3).allPass(seed -> {
            Hearing run = crowded("seed: " + seed);
            var reports = new AtomicLong();
            run.trial.sockets.firmware = sent -> {
                long nowMillis = run.trial.nowMillis();
                reports.addAndGet(nowMillis > 150_000 && nowMillis <= 250_000 ? sent.getReportsCount() : 0);
                return sent;
            };

            run.runWithNoUnaskedPower();

            expectEveryTargetKept(run);
            assertThat(reports.get() / 100.0 / UNITS)
                    .as("reports a unit and second")
                    .isBetween(0.4, 0.8);
            assertThat(run.recording.revisions)
                    .filteredOn(revision -> revision.atMillis() > 150_000 && revision.atMillis() <= 250_000)
                    .hasSizeBetween(15, 105);
        });
    }

    @Test
    void itsHoldsRideOutAFailoverAndALostMakerIsReplaced() {
        ManySeeds.upTo(6).allPass(seed -> {
            Hearing run = crowded("seed: %d, events: [{at_s: %s, do: pause, node: 0, for_s: 10}, %s]"
                    .formatted(seed, 170 + seed / 6.0, "{at_s: 230, do: silence, units: {maker: m1}, for_s: 30}"));

            run.runWithNoUnaskedPower();

            expectEveryTargetKept(run);
            assertThat(run.falseMet()).isEmpty();
        });
    }
}
