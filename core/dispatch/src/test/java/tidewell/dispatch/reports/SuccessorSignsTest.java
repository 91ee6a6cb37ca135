package tidewell.dispatch.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessorSignsTest {
    private static final int DEADLINE_MILLIS = 4_000;

    private final SuccessorSigns signs = new SuccessorSigns();

    private void threeApply(long epoch, long atMillis) {
        IntStream.range(0, 3).forEach(slot -> signs.applied(slot, epoch, atMillis));
    }

    @Test
    void oneUnitShowsNothing() {
        signs.cutOffAfter(7);
        IntStream.range(0, 9).forEach(millis -> signs.applied(0, 8, millis));

        assertThat(signs.seenMillis(DEADLINE_MILLIS)).isEmpty();
    }

    @Test
    void norDoRevisionsOfATargetThatTheLogHas() {
        signs.cutOffAfter(7);
        threeApply(7, 100);

        assertThat(signs.seenMillis(DEADLINE_MILLIS)).isEmpty();
    }

    @Test
    void aCoordinatorIsSeenOnlyWhileNewTargetsReachIt() {
        signs.cutOffAfter(7);
        threeApply(8, 100);
        assertThat(signs.seenMillis(DEADLINE_MILLIS)).hasValue(100);

        threeApply(8, 4_100);
        assertThat(signs.seenMillis(DEADLINE_MILLIS)).isEmpty();
    }
}
