package tidewell.dispatch.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.lead.TargetIntake;

/** What the IEC 104 station orders its setpoints by. */
class LastTargetTest {
    private final Bench bench = new Bench();

    private Answer setpoint(long seq, long watts, long id) {
        var answers = new ArrayList<Answer>();
        bench.node(1).replica.offer(new Offer(seq, watts, 0, id), answers::add);
        bench.run(1_000);
        return answers.getFirst();
    }

    @Test
    void anotherSetpointWithTheSameSeqAndValueIsNoRetry() {
        assertThat(setpoint(1, 5_000, 71)).isEqualTo(new Answer.Accepted(1));
        assertThat(setpoint(1, 5_000, 71)).isEqualTo(new Answer.Accepted(1));
        assertThat(setpoint(1, 5_000, 72))
                .isInstanceOfSatisfying(
                        Answer.Refused.class,
                        refused -> assertThat(refused.cause()).isEqualTo(Answer.Cause.CONFLICT));
    }

    @Test
    void aTargetOverHttpIsNoRepeatOfTheOneBeforeAndNoSetpointsFirstTry() {
        setpoint(1, 5_000, Offer.OWN_SEQ);
        setpoint(2, 5_000, Offer.OWN_SEQ);
        assertThat(bench.lastTarget(2).loggedForMillis()).isBetween(900L, 1_002L);
        assertThat(setpoint(2, 5_000, 71)).isInstanceOf(Answer.Refused.class);
    }

    /** Two round trips for the read and two for the target would be too many for its deadline. */
    @Test
    void farFromItsPeersAReplicaAnswersAtOnceAndASetpointThatBuildsOnAnOldAnswerLoses() {
        bench.delayMillis = 400;
        bench.readMillis = 1_600;
        bench.run(10_000);
        assertThat(bench.answer(0, 1, 5_000)).isEqualTo(new Answer.Accepted(1));
        bench.run(1_000);
        LastTarget seen = bench.lastTarget(1);
        assertThat(seen.seq()).isOne();
        assertThat(bench.answer(0, 2, 6_000)).isEqualTo(new Answer.Accepted(2));
        assertThat(bench.answer(1, seen.seq() + 1, 7_000)).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void aRepeatKeepsItsSetpointsTimeInTheLogAndAnyOtherTargetCountsAnew() {
        setpoint(1, 5_000, 71);
        setpoint(TargetIntake.ABOVE_CLOCKS + 2, 5_000, 71);
        assertThat(bench.lastTarget(2).setpointId()).isEqualTo(71);
        assertThat(bench.lastTarget(2).loggedForMillis()).isBetween(1_500L, 2_002L);
        setpoint(TargetIntake.ABOVE_CLOCKS + 3, 5_000, 72);
        assertThat(bench.lastTarget(2).loggedForMillis()).isBetween(900L, 1_002L);
        for (int seq = 4; seq <= 5; seq++) {
            setpoint(TargetIntake.ABOVE_CLOCKS + seq, 5_000, 0);
            assertThat(bench.lastTarget(2).setpointId()).isZero();
            assertThat(bench.lastTarget(2).loggedForMillis()).isBetween(900L, 1_002L);
        }
    }

    @Test
    void aTargetThatARestartOfAllHasDroppedIsNotFollowedHoweverYoung() {
        setpoint(1, 5_000, 71);
        assertThat(bench.lastTarget(2).followed()).isTrue();
        IntStream.range(0, 3).forEach(bench::restart);
        bench.elect(0);
        bench.run(1_000);
        assertThat(bench.lastTarget(2).followed()).isFalse();
    }
}
