package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.host.ZeroCopyParser;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.planner.model.Outlook;
import tidewell.protocol.log.Notice;

/** A stream that is silent is good news, so a replica that runs and knows nothing must not be. */
class AReplicaThatCannotJudgeSaysSoTest {
    private final Bench bench =
            new Bench(Bench.POOL.toBuilder().setKeepTargetMs(60_000).build());

    /** Its node's watchdog for remote pools steps in by that time. A warning that a restarted one has yet to give must not put it off. */
    @Test
    void itSaysByWhenItOwesItsNextWord() {
        var pool = new Bench(Bench.POOL.toBuilder().setKeepTargetMs(120_000).build());
        pool.answer(0, 1, 50_000);
        pool.nodes.forEach(node -> node.planner.lapse = new Outlook.Shortfall(9_000, "derated"));
        for (int look = 0; look < 200; look++) {
            pool.run(100);
            assertThat(pool.node(1).replica.watchdog().assuredUntilMillis()
                            - pool.node(1).nowMillis())
                    .isBetween(200L, 4_000L);
        }

        pool.nodes.forEach(node -> node.cutOff = true);
        Bench.Node restarted = pool.restart(1);
        restarted.cutOff = true;
        restarted.caughtUp = false;
        pool.run(1_000);
        assertThat(restarted.replica.watchdog().assuredUntilMillis()).isLessThan(restarted.nowMillis());
    }

    @Test
    void itsAlarmForEpochZeroNeverHasTheKeyOfALookouts() {
        var pool = new Bench();
        pool.node(1).caughtUp = false;
        pool.node(1).cutOff = true;
        var remoteWatchdogs = new HashSet<Integer>();
        for (int look = 0; look < 200; look++) {
            pool.run(100);
            remoteWatchdogs.add(RepeatNumbers.ofRemoteWatchdog(pool.node(2)));
        }

        assertThat(pool.node(1).notices)
                .isNotEmpty()
                .allMatch(notice -> notice.getEpoch() == 0 && !remoteWatchdogs.contains(notice.getRepeat()));
    }

    @Test
    void whileTwoWaitForTheThird() {
        bench.answer(0, 1, 50_000);
        bench.run(5_000);
        bench.node(0).paused = true;
        List.of(1, 2).forEach(id -> bench.restart(id).caughtUp = false);

        bench.run(1_900);
        assertThat(bench.node(1).notices).extracting(Notice::getKind).containsExactly(Notice.Kind.UNCONFIRMED);

        assertThatItWarnsInEachDeadline();
    }

    @Test
    void whileItKnowsNoEpochAtAll() {
        bench.node(0).paused = true;
        bench.restart(1).caughtUp = false;

        bench.run(1_900);
        assertThat(bench.node(1).notices)
                .as("a lapse may be older than the process")
                .isNotEmpty();

        assertThatItWarnsInEachDeadline();
    }

    @Test
    void whileItIsCutOffAndItsLastTargetHasRunOut() {
        bench.answer(0, 1, 50_000);
        bench.run(90_000);
        bench.node(1).cutOff = true;

        assertThatItWarnsInEachDeadline();
    }

    @Test
    void butNotWhileItsCoordinatorVouchesForThePool() {
        bench.node(1).caughtUp = false;
        bench.run(20_000);
        bench.answer(0, 1, 50_000);
        bench.run(20_000);
        assertThat(bench.node(1).notices).isEmpty();

        bench.node(0).planner.lapse = new Outlook.Shortfall(20_000, "derated");

        assertThatItWarnsInEachDeadline();
    }

    @Test
    void andAnOldMetThatItHearsOfLateEndsNoWarningOfItsOwn() {
        bench.node(1).cutOff = true;
        bench.node(1).caughtUp = false;
        bench.answer(0, 1, 50_000);
        bench.run(200);
        ByteString withTheMet = bench.node(2).received.stream()
                .filter(bytes -> ZeroCopyParser.trusted(PeerMessage.parser(), bytes)
                                .getSummary()
                                .getAssurance()
                                .getNoticesCount()
                        > 0)
                .findFirst()
                .orElseThrow();
        bench.run(9_000);
        assertThat(bench.node(1).notices).isNotEmpty();

        bench.node(1).replica.receive(0, withTheMet);

        assertThat(bench.node(1).verdicts)
                .extracting(Notice::getKind)
                .contains(Notice.Kind.MET)
                .doesNotContain(Notice.Kind.RESTORED);
    }

    @Test
    void norDoesPowerThatWouldBeOnItsWayIfTheTargetWereAsYoungAsItsEntrySeems() {
        bench.answer(0, 1, 50_000);
        bench.run(20_000);
        bench.elect(1);
        bench.node(1).planner.revisionsDue = 1;
        bench.run(5_000);
        bench.committing = false;
        bench.restart(0).caughtUp = false;
        bench.nodes.forEach(node -> node.planner.lapse = new Outlook.Unconfirmed(30_000, "not shown"));
        bench.node(0).planner.halfway = true;
        bench.run(5_000);

        // The process that proposed the target is gone, so only later revisions show its age.
        bench.committing = true;
        bench.node(0).caughtUp = true;
        bench.run(10);
        bench.node(1).paused = true;
        bench.node(2).paused = true;
        bench.run(8_000);

        assertThat(bench.heard).extracting(Notice::getKind).doesNotContain(Notice.Kind.RESTORED);
    }

    private void assertThatItWarnsInEachDeadline() {
        for (int deadline = 0; deadline < 10; deadline++) {
            bench.node(1).notices.clear();
            bench.run(4_000);
            assertThat(bench.node(1).notices).as("deadline %d", deadline).anyMatch(notice -> !notice.getReplayed());
        }
    }
}
