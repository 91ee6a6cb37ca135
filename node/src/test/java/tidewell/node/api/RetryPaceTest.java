package tidewell.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.overload.PoolTriage;

class RetryPaceTest {
    private static final Answer SET_ASIDE = new Answer.Refused(Answer.Cause.UNAVAILABLE, PoolTriage.REFUSAL);
    private static final Answer NO_COORDINATOR = new Answer.Refused(Answer.Cause.UNAVAILABLE, "no coordinator");

    private final RetryPace pace = new RetryPace();

    @Test
    void onlyTheRepeatsOfATargetThatWasTurnedAwayWait() {
        assertThat(pace.leastMillis("north", 1, SET_ASIDE, false)).isZero();
        assertThat(pace.leastMillis("south", 1, SET_ASIDE, false)).isZero();
        assertThat(pace.leastMillis("north", 1, SET_ASIDE, false)).isEqualTo(RetryPace.REPEAT_MILLIS);
        assertThat(pace.leastMillis("north", 2, SET_ASIDE, false)).isZero();
    }

    @Test
    void aFailoverIsNotSlowedOnANodeWithProcessorToSpare() {
        assertThat(pace.leastMillis("north", 1, NO_COORDINATOR, false)).isZero();
        assertThat(pace.leastMillis("north", 1, NO_COORDINATOR, false)).isZero();
        assertThat(pace.leastMillis("north", 1, NO_COORDINATOR, true)).isZero();
        assertThat(pace.leastMillis("north", 1, NO_COORDINATOR, true)).isEqualTo(RetryPace.REPEAT_MILLIS);
    }

    @Test
    void anAnswerThatEndsTheRetriesNeverWaits() {
        assertThat(pace.leastMillis("north", 1, SET_ASIDE, true)).isZero();
        assertThat(pace.leastMillis("north", 1, new Answer.Accepted(1), true)).isZero();
        assertThat(pace.leastMillis("north", 1, new Answer.Refused(Answer.Cause.CONFLICT, "old"), true))
                .isZero();
    }
}
