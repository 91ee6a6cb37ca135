package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.dispatch.host.Offer;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

class SetpointTest {
    private static final int REFUSED = Asdu.CONFIRMATION | 0x40;

    private final FakePlant plant = new FakePlant();

    private List<Long> acceptedWatts() {
        return plant.accepted.stream().map(Offer::targetWatts).toList();
    }

    @Test
    void itIsConfirmedOnlyOnceItIsAccepted() {
        var bench = Bench.started(plant);
        plant.commit = new CompletableFuture<>();
        bench.send(Bench.setpoint(1, 120.5f));
        bench.run(1_500);
        assertThat(bench.causes(Asdu.SETPOINT)).isEmpty();
        plant.commit.complete(true);
        bench.run(10);
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(Asdu.CONFIRMATION, Asdu.TERMINATION);
        assertThat(acceptedWatts()).containsExactly(120_500L);
    }

    @Test
    void itRidesOutAnElection() {
        var bench = Bench.started(plant);
        plant.reachable = false;
        bench.send(Bench.setpoint(1, 5));
        bench.run(1_000);
        plant.reachable = true;
        bench.run(100);
        assertThat(plant.accepted)
                .singleElement()
                .satisfies(offer -> assertThat(offer.ageMillis()).isBetween(1_000L, 1_100L));
    }

    @Test
    void anUnknownFateIsConfirmedNeitherWay() {
        var bench = Bench.started(plant);
        plant.commit = CompletableFuture.completedFuture(false);
        bench.send(Bench.setpoint(1, 5));
        bench.run(30_000);
        assertThat(bench.causes(Asdu.SETPOINT)).isEmpty();
        assertThat(bench.complaints).anyMatch(complaint -> complaint.contains("fate is not known"));
    }

    @Test
    void oneThatWasLostUnseenIsNotOfferedAnewOnceItsMasterHasLeft() {
        var bench = Bench.started(plant);
        plant.commit = CompletableFuture.completedFuture(false);
        bench.send(Bench.setpoint(1, 5));
        bench.run(200);
        bench.send(Frame.Control.STOP_ACT);
        bench.run(200);

        plant.commit = CompletableFuture.completedFuture(true);
        bench.run(5_000);

        assertThat(acceptedWatts()).isEmpty();
    }

    @Test
    void oneFromBeforeAResumeIsRefusedThoughThePoolHasHadNoTarget() {
        var slow = Bench.started(plant);
        slow.delay();
        slow.send(Bench.setpoint(1, 100));
        slow.run(1_000);
        plant.resumedMillis = plant.nowMillis;
        slow.run(1_000);

        slow.deliver();
        slow.run(3_000);

        assertThat(acceptedWatts()).isEmpty();
        assertThat(slow.causes(Asdu.SETPOINT)).endsWith(REFUSED);
    }

    @Test
    void oneThatTookEffectUnseenIsConfirmedOnceThatIsKnown() {
        var bench = Bench.started(plant);
        plant.losesAnswers = true;
        bench.send(Bench.setpoint(1, 5));
        bench.run(5_000);
        plant.losesAnswers = false;
        bench.run(600);
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(Asdu.CONFIRMATION, Asdu.TERMINATION);
        assertThat(acceptedWatts()).containsExactly(5_000L);
    }

    @Test
    void oneThatWasLostUnseenIsRefusedOnceThatIsKnown() {
        var bench = Bench.started(plant);
        plant.commit = CompletableFuture.completedFuture(false);
        bench.send(Bench.setpoint(1, 5));
        bench.run(5_000);
        plant.commit = CompletableFuture.completedFuture(true);
        bench.run(600);
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(REFUSED);
        assertThat(plant.accepted).isEmpty();
    }

    @Test
    void oneThatIsStoredButNotFollowedIsConfirmedNeitherWay() {
        var bench = Bench.started(plant);
        plant.losesAnswers = true;
        bench.send(Bench.setpoint(1, 5));
        plant.dropped = true;
        plant.losesAnswers = false;
        bench.run(30_000);
        assertThat(bench.causes(Asdu.SETPOINT)).isEmpty();
    }

    @Test
    void theSameValueAfterARestartOfAllIsANewTarget() {
        var before = Bench.started(plant);
        before.send(Bench.setpoint(1, 40));
        before.run(500);
        plant.dropped = true;
        Bench.started(plant).send(Bench.setpoint(1, 40));
        assertThat(acceptedWatts()).containsExactly(40_000L, 40_000L);
    }

    @Test
    void itFollowsOnFromWhateverSeqAnotherOperatorReached() {
        var bench = Bench.started(plant);
        plant.judge(new Offer(40, 1_000, 0, 77));
        bench.run(300);
        plant.commit = new CompletableFuture<>();
        bench.send(Bench.setpoint(1, 5));
        plant.judge(new Offer(41, 1_000, 0, 77));
        plant.commit.complete(true);
        bench.run(10);
        assertThat(plant.accepted).extracting(Offer::seq).containsExactly(40L, 41L, 42L);
        assertThat(acceptedWatts()).endsWith(5_000L);
    }

    /** The newer value is the one that stood, or another. It follows the older by less than a period, or by more. */
    @ParameterizedTest
    @CsvSource({"0, 500", "0, 2500", "-20, 10", "-20, 500", "-20, 2500"})
    void aDelayedOneNeverReplacesANewerThatWentThroughAnotherNode(int newer, int laterMillis) {
        var slow = Bench.started(plant);
        var other = Bench.started(plant);
        slow.send(Bench.setpoint(1, 0));
        slow.run(300);
        slow.delay();
        slow.send(Bench.setpoint(1, 40));
        slow.run(laterMillis);
        other.send(Bench.setpoint(1, newer));
        slow.run(300);
        slow.deliver();
        slow.run(3_000);
        assertThat(acceptedWatts()).containsExactly(0L, newer * 1_000L);
        assertThat(slow.causes(Asdu.SETPOINT)).endsWith(REFUSED);
    }

    @Test
    void norDoesOneThatComesJustBehindItsDelayedStartdt() {
        var slow = new Bench(plant);
        slow.run(3_000);
        slow.delay();
        slow.send(Frame.Control.START_ACT);
        slow.send(Bench.setpoint(1, 30));
        slow.run(2_500);
        Bench.started(plant).send(Bench.setpoint(1, -30));
        slow.run(2_500);
        slow.deliver();
        assertThat(acceptedWatts()).containsExactly(-30_000L);
    }

    @Test
    void norOneThatFollowsADelayedCopyOfTheNewerValue() {
        var slow = Bench.started(plant);
        slow.delay();
        slow.send(Bench.setpoint(1, 5));
        slow.send(Bench.setpoint(1, 40));
        slow.run(4_000);
        Bench.started(plant).send(Bench.setpoint(1, 5));
        slow.deliver();
        assertThat(acceptedWatts()).containsOnly(5_000L);
    }

    @Test
    void aConnectionFollowsItselfWithNoAcknowledgement() {
        var bench = Bench.started(plant);
        bench.acknowledges = false;
        bench.send(Bench.setpoint(1, 1));
        bench.send(Bench.setpoint(1, 2));
        assertThat(acceptedWatts()).containsExactly(1_000L, 2_000L);
    }

    @Test
    void oneThatWaitedInThePausedNodesSocketDoesNotOverwriteItsSuccessor() {
        var paused = Bench.started(plant);
        paused.run(1_000);
        paused.stall(10_000);
        Bench.started(plant).send(Bench.setpoint(1, 200));
        paused.send(Bench.setpoint(1, 100));
        paused.run(3_000);
        assertThat(acceptedWatts()).containsExactly(200_000L);
        assertThat(paused.causes(Asdu.SETPOINT)).containsExactly(REFUSED);
    }

    /** The kernel shows it as new if any frame came behind it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatMayHaveLainThroughAPauseIsRefusedThoughNoOtherCame(boolean ticksFirst) {
        var paused = Bench.started(plant);
        paused.run(1_000);
        paused.stall(9_000);
        paused.run(ticksFirst ? 10 : 0);
        paused.send(Bench.setpoint(1, 100));
        paused.run(200);
        assertThat(paused.causes(Asdu.SETPOINT)).containsExactly(REFUSED);

        paused.send(Bench.setpoint(1, 100));
        paused.run(200);
        assertThat(paused.causes(Asdu.SETPOINT)).contains(Asdu.CONFIRMATION);
    }

    /** A master need not wait for STARTDT to be confirmed, and the kernel accepts connections for a paused process. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesOneThatWaitedThereBehindItsStartdt(boolean onStandby) {
        var paused = new Bench(plant);
        if (onStandby) {
            paused.run(1_500);
            paused.stall(10_000);
        }
        Bench.started(plant).send(Bench.setpoint(1, 200));
        paused.startAndSend(Bench.setpoint(1, 100));
        paused.run(3_000);
        assertThat(acceptedWatts()).containsExactly(200_000L);
        assertThat(paused.causes(Asdu.SETPOINT)).containsExactly(REFUSED);
    }

    @Test
    void aHealthyStandbyTakesOneThatComesBehindItsStartdt() {
        var standby = new Bench(plant);
        standby.run(1_950);
        standby.startAndSend(Bench.setpoint(1, 100));
        assertThat(acceptedWatts()).containsExactly(100_000L);
    }

    @Test
    void onlyASelectionThatHasNotBeenExecutedCanBeUndone() {
        var execute = Bench.setpoint(1, 5);
        var select = execute.withElements(ByteString.fromHex("0000a04080"));
        var bench = Bench.started(plant);
        List.of(select, execute.mirrored(Asdu.DEACTIVATION), select, execute, select.mirrored(Asdu.DEACTIVATION))
                .forEach(bench::send);
        assertThat(bench.causes(Asdu.SETPOINT))
                .containsExactly(
                        Asdu.CONFIRMATION,
                        Asdu.DEACTIVATION_CONFIRMATION,
                        Asdu.CONFIRMATION,
                        Asdu.CONFIRMATION,
                        Asdu.TERMINATION,
                        Asdu.DEACTIVATION_CONFIRMATION | 0x40);
        assertThat(acceptedWatts()).containsExactly(5_000L);
    }

    @Test
    void aValueOtherThanTheSelectedIsNotExecuted() {
        var bench = Bench.started(plant);
        bench.send(Bench.setpoint(1, 5).withElements(ByteString.fromHex("0000a04080")));
        bench.send(Bench.setpoint(1, 500));
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(Asdu.CONFIRMATION, REFUSED);
        assertThat(plant.accepted).isEmpty();
    }

    /** Another operator's target comes before each, so that only the age of the setpoint can let it in. */
    @Test
    void noneIsLostToAMasterThatTakesAllOfT1ForItsTestFrames() {
        var bench = new Bench(plant);
        bench.answersProbes = false;
        bench.run(9_000);
        bench.send(Frame.Control.START_ACT);
        for (int second = 9; second < 60; second++) {
            plant.judge(new Offer(second * 10L, 1, 0));
            bench.run(700);
            bench.send(Bench.setpoint(1, second));
            assertThat(acceptedWatts()).endsWith(second * 1_000L);
            bench.run(300);
            if (second % 14 == 0) {
                bench.send(Frame.Control.TEST_CON);
            }
        }
    }

    @Test
    void aMasterThatIsSlowWithTestFramesHasAFrameToAcknowledgeFourTimesASecond() {
        var bench = Bench.started(plant);
        bench.answersProbes = false;
        bench.run(1_000);
        for (int kilowatts = 1; kilowatts <= 30; kilowatts++) {
            plant.judge(new Offer(kilowatts * 10L, 1, 0));
            bench.run(310);
            bench.send(Bench.setpoint(1, kilowatts));
            assertThat(acceptedWatts()).endsWith(kilowatts * 1_000L);
            bench.run(kilowatts * 7L);
        }
    }

    @Test
    void oneOfUnknownAgeMayFollowItsOwnConnectionsLastButNoOther() {
        var bench = Bench.started(plant);
        bench.answersProbes = false;
        bench.acknowledges = false;
        bench.send(Bench.setpoint(1, 1));
        bench.run(5_000);
        bench.send(Bench.setpoint(1, 2));
        bench.run(10);
        Bench.started(plant).send(Bench.setpoint(1, 4));
        bench.send(Bench.setpoint(1, 3));
        assertThat(acceptedWatts()).containsExactly(1_000L, 2_000L, 4_000L);
    }

    @Test
    void aRedundantMastersCopiesAreAllRecordedAndConfirmed() {
        var first = Bench.started(plant);
        var second = Bench.started(plant);
        for (int period = 0; period < 3; period++) {
            first.send(Bench.setpoint(1, period));
            second.run(period * 150L);
            second.send(Bench.setpoint(1, period));
            second.run(2_000 - period * 150L);
        }
        assertThat(acceptedWatts()).containsExactly(0L, 0L, 1_000L, 1_000L, 2_000L, 2_000L);
        assertThat(List.of(first, second))
                .allSatisfy(bench ->
                        assertThat(bench.causes(Asdu.SETPOINT)).hasSize(6).doesNotContain(REFUSED));
    }

    @Test
    void oneThatLosesItsSeqToItsSuccessorOnAnotherNodeGivesUp() {
        var slow = Bench.started(plant);
        var stuck = new CompletableFuture<Boolean>();
        plant.commit = stuck;
        slow.send(Bench.setpoint(1, 100));
        slow.run(1_900);
        plant.commit = CompletableFuture.completedFuture(true);
        Bench.started(plant).send(Bench.setpoint(1, 200));
        stuck.complete(true);
        slow.run(1_000);
        assertThat(acceptedWatts()).containsExactly(200_000L);
    }

    @Test
    void aNewerOneOnTheSameConnectionEndsTheRetriesOfTheOlder() {
        var bench = Bench.started(plant);
        plant.reachable = false;
        bench.send(Bench.setpoint(1, 100));
        plant.reachable = true;
        bench.send(Bench.setpoint(1, 200));
        bench.run(1_000);
        assertThat(acceptedWatts()).containsExactly(200_000L);
    }

    @Test
    void anAbsurdOneLeavesTheOneBeforeItAlone() {
        var bench = Bench.started(plant);
        plant.reachable = false;
        bench.send(Bench.setpoint(1, 100));
        bench.send(Bench.setpoint(1, 1e6f));
        plant.reachable = true;
        bench.run(1_000);
        assertThat(acceptedWatts()).containsExactly(100_000L);
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(REFUSED, Asdu.CONFIRMATION, Asdu.TERMINATION);
    }

    @ParameterizedTest
    @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY, Float.MAX_VALUE, -1e6f})
    void nonsenseIsRefused(float kilowatts) {
        var bench = Bench.started(plant);
        bench.send(Bench.setpoint(1, kilowatts));
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(REFUSED);
        assertThat(plant.accepted).isEmpty();
    }

    @Test
    void aTestFrameMovesNothing() {
        var bench = Bench.started(plant);
        bench.send(Bench.setpoint(1, 5).mirrored(Asdu.ACTIVATION | 0x80));
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(REFUSED | 0x80);
        assertThat(plant.accepted).isEmpty();
    }

    @Test
    void anOperatorHasOnlyItsOwnPoolsAViewerOnlyReadsAndAMakerIsDropped() {
        var bench = Bench.started(plant);
        bench.master = Optional.of(new Identity(Role.OPERATOR, "tso", Set.of("south")));
        bench.send(Bench.setpoint(1, 5));
        bench.send(Bench.interrogation(Asdu.GLOBAL_ADDRESS));
        bench.run(1_000);
        assertThat(bench.asdus().stream().skip(1).map(Asdu::commonAddress)).containsOnly(7);

        bench.master = Optional.of(new Identity(Role.VIEWER, "desk", Set.of()));
        bench.send(Bench.setpoint(7, 5));
        assertThat(bench.causes(Asdu.SETPOINT)).containsExactly(Asdu.UNKNOWN_COMMON_ADDRESS | 0x40, REFUSED);
        assertThat(plant.accepted).isEmpty();

        bench.master = Optional.of(new Identity(Role.MAKER, "m1", Set.of()));
        bench.run(300);
        assertThat(bench.channel.isOpen()).isFalse();
    }
}
