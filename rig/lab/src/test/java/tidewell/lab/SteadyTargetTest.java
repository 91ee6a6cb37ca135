package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SteadyTargetTest {
    @Test
    void aTargetThatNeedsNoMoveSendsNoCommand() {
        assertThat(Run.of(Run.recipe("").with("activations", "[{from_s: 0, to_s: 40, level: 0}]"), Contender.TIDEWELL)
                        .recording()
                        .revisions)
                .filteredOn(revision -> revision.allocation().getRevision() == 0 && revision.atMillis() > 20_000)
                .anyMatch(first -> first.commands() == 0);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 1})
    void aPoolWhoseOperatorFallsSilentWindsDownWithoutPassingZero(double slowShare) {
        PoolCase pool = PoolCase.of(Run.recipe("").with("slow_share", slowShare).generate(), 0)
                .getFirst();

        Recording recording = Trial.run(pool, Contender.TIDEWELL);

        assertThat(pool.judge(recording).strayShare()).isLessThan(0.01);
        assertThat(recording.samples.getLast().deliveredKw() * 1000)
                .isLessThan(0.02 * (double) pool.pool().soldWatts());
    }
}
