package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Pools;
import tidewell.testkit.ManySeeds;

/** Slow homes still give more than the band of zero, two deadlines after the ramp from a high last target. */
@Tag("slow")
class ToldTailTest {
    @Test
    void itIsToldInEachDeadlineAndRaisesNoAlarm() {
        ManySeeds.upTo(20).allPass(seed -> {
            Hearing run = Hearing.of("units: 100, slow_share: 1, duration_s: 24, seed: " + seed, _ -> 0.9);
            run.trial.runPastTheLastTarget(70_000);
            int deadlineMillis = run.settings.getDeadlineMs();
            long dueMillis = run.pool.dueMillis(run.pool.targets().size() - 1)
                    + Pools.woundDownAfterMillis(run.settings)
                    + deadlineMillis;
            double bandKw = Pools.bandWatts(run.settings, 0) / 1e3;

            assertThat(run.kw(dueMillis, dueMillis + deadlineMillis / 2)).allMatch(kw -> kw > bandKw);
            for (long from = dueMillis; run.kw(from, from + deadlineMillis).allMatch(kw -> kw > bandKw); from += 500) {
                long fromMillis = from;
                assertThat(run.told)
                        .filteredOn(told -> told.isWarning()
                                && told.atMillis() >= fromMillis
                                && told.atMillis() <= fromMillis + deadlineMillis)
                        .as("from %d ms", fromMillis)
                        .isNotEmpty()
                        .allMatch(told -> told.notice().getAwaitingMeters());
            }
        });
    }
}
