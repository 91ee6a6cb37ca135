package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.protocol.log.Notice;

/** A deadline can be far longer than the 16 s that a proof reaches back. */
@Tag("slow")
class ManyOpenTargetsTest {
    /** Those of the first 20 s, at two a second. */
    private static final int PEAK_TARGETS = 40;

    /** Power touches each peak of the signal too briefly for a proof, and is far from it by its deadline. */
    private static Hearing ofPeaks(int seed, String keys) {
        return Hearing.of(
                        "seed: " + seed + ", units: 100, " + keys,
                        seconds -> seconds < 20 ? (seconds % 6 < 2 ? 0.6 : 0.45) : -0.5)
                .run();
    }

    /** That the setpoints of a jump do not sum is no verdict. */
    private static List<Hearing.Told> warningsOfReachedTargets(Hearing run) {
        return run.told.stream()
                .filter(told -> told.isWarning()
                        && run.score().verdicts().get(told.target()).reached())
                .filter(told -> told.is(Notice.Kind.SHORT)
                        || !told.notice().getCause().contains("do not sum")
                        || (!told.notice().getAwaitingMeters()
                                && told.atMillis() > run.pool.dueMillis(told.target()) + 1_000))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTargetThatPowerHasLeftForLaterOnesIsNotShort(int shards) {
        int warnings = 0;
        // In a third of the runs every peak that is reached is proved.
        for (int seed = 1; seed <= 6; seed++) {
            Hearing run = ofPeaks(seed, "hardware: real, duration_s: 60, deadline_s: 40, shards: " + shards);

            assertThat(warningsOfReachedTargets(run)).allSatisfy(told -> {
                assertThat(told.is(Notice.Kind.SHORT)).isFalse();
                assertThat(Math.abs((double) told.notice().getWatts()) / 1e3).isLessThan(3 * run.bandKw(told.target()));
            });
            assertThat(run.silentMisses()).isEmpty();
            warnings += warningsOfReachedTargets(run).size();
        }
        assertThat(warnings).isPositive();
    }

    @Test
    void aTargetThatHasRunOutOnArrivalIsRefused() {
        Hearing run = Hearing.of("seed: 1, units: 30, duration_s: 4, deadline_s: 30");
        List<Answer> answers = new ArrayList<>();
        run.at(30_000, () -> run.trial.coordinator().replica.offer(new Offer(100, 10_000, 15_000), answers::add));
        run.at(31_000, () -> run.trial.coordinator().replica.offer(new Offer(101, 10_000, 5_000), answers::add));
        run.trial.runPastTheLastTarget(32_000);

        assertThat(answers).hasExactlyElementsOfTypes(Answer.Refused.class, Answer.Accepted.class);
    }

    @Test
    void aTargetIsStillKnownAfterHundredsOfLaterOnes() {
        List<Hearing.Told> warnings = new ArrayList<>();
        // In most runs every peak that is reached is proved, so this goes on until one was not.
        for (int seed = 1;
                seed <= 4 || (seed <= 24 && warnings.stream().noneMatch(told -> told.target() < PEAK_TARGETS));
                seed++) {
            warnings.addAll(warningsOfReachedTargets(
                    ofPeaks(seed, "hardware: real, period_s: 0.5, duration_s: 80, deadline_s: 75")));
        }

        assertThat(warnings).anyMatch(told -> told.target() < PEAK_TARGETS);
        // A forgotten target is alarmed with no size. An estimate that is on track can be right on its target.
        assertThat(warnings)
                .noneMatch(
                        told -> told.notice().getWatts() == 0 && !told.notice().getAwaitingMeters());
    }
}
