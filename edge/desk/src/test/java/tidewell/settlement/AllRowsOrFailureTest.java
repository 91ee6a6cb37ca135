package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Shard;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Link;
import tidewell.settlement.wire.Restoration;

/** A query gives all its rows, or fails. */
@Tag("slow")
class AllRowsOrFailureTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoAdjacentPeriodsHaveEveryNotice(boolean sealingStalls) throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        List<Long> raised = raiseNotices(replicas, sealingStalls);
        List<String> all = notices(replicas, Question.EVERYTHING);
        assertThat(all).hasSameSizeAs(raised);

        for (long micros : raised) {
            var halves = new ArrayList<>(notices(replicas, Question.EVERYTHING.with("to", Times.text(micros))));
            List<String> later = notices(replicas, Question.EVERYTHING.with("from", Times.text(micros)));
            halves.addAll(later);
            assertThat(halves).containsExactlyInAnyOrderElementsOf(all);
            if (!sealingStalls) {
                assertThat(later).hasSize(raised.size() - raised.indexOf(micros));
            }
        }
    }

    @Test
    void soDoTwoAdjacentExports() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        List<Long> raised = raiseNotices(replicas, false);
        try (var desk = new Desk(replicas)) {
            for (int before : List.of(100, 101, 102, raised.size() - 1)) {
                for (String end : List.of("to", "from")) {
                    Path export = root.resolve(end + before);
                    desk.run(
                            "export", "--pool=p01", "--" + end + "=" + Times.text(raised.get(before)), "--out", export);
                    assertThat(Files.readAllLines(export.resolve("notices.csv")))
                            .hasSize(1 + (end.equals("to") ? before : raised.size() - before));
                    assertThat(Desk.offline("verify", export).status()).isZero();
                }
            }
        }
    }

    @Test
    void availabilityPastRetentionIsRefused() {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT, Duration.ofMinutes(5));
        new FlakyPool(replicas, 3, 1).run(250);

        assertThatThrownBy(() -> table(replicas, Document.AVAILABILITY, Question.EVERYTHING.with("day", "2027-01-15")))
                .hasMessageContaining("past retention");
    }

    @Test
    void aUnitIsFoundInAParentThatAnEarlierRestoreLeftEmpty() throws IOException {
        var replicas = new Replicas(root.resolve("old"), NothingIsLostTest.SHORT);
        var pool = new FlakyPool(replicas, 3, 1);
        pool.run(5);
        replicas.sealAll();
        var restored = new Replicas(root.resolve("new"), NothingIsLostTest.SHORT);
        Link head = replicas.view(0).head();
        for (long number = 1; number <= head.number(); number++) {
            restored.folder(0)
                    .write(number, Files.readAllBytes(replicas.folder(0).file(number)));
        }
        var split = Books.POOL.toBuilder()
                .addShards(Shard.newBuilder().setModulus(1).setParent(Shards.NONE));
        restored.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().setSettings(split))
                .build());
        restored.ledger(0)
                .carryOn(Restoration.newBuilder()
                        .setLink(head.text())
                        .setTokenBase(100)
                        .build());
        restored.pass(5_000);
        restored.commit(
                Entry.newBuilder().setAllocation(Books.epoch(101, 60_000)).build());
        restored.sealAll();

        assertThat(restored.rows(0, Selection.ALL.ofUnit("u1")))
                .isNotEmpty()
                .isEqualTo(replicas.rows(0, Selection.ALL.ofUnit("u1")));
        assertThat(LogRecord.sealed(restored.view(0)).mayHave("u1")).isTrue();
    }

    @Test
    void aNoticeThatOnlyAwaitedMetersIsNoAlarmInTheRecord() throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT);
        new FlakyPool(replicas, 3, 1).run(2);
        var doubt = Notice.newBuilder()
                .setEpoch(1)
                .setKind(Notice.Kind.UNCONFIRMED)
                .setRaisedUs(replicas.time.wallMicros());
        replicas.commit(
                Entry.newBuilder().setNotice(doubt.setAwaitingMeters(true)).build());
        replicas.commit(Entry.newBuilder()
                .setNotice(doubt.setAwaitingMeters(false).setRepeat(1))
                .build());
        replicas.sealAll();

        assertThat(notices(replicas, new Question(Map.of("epoch", "1"))))
                .map(row -> row.split(",", -1)[9])
                .containsExactly("true", "false");
    }

    /** Each comes some epochs after its own, and the last ones long after any. */
    private static List<Long> raiseNotices(Replicas replicas, boolean sealingStalls) {
        var pool = new FlakyPool(replicas, 3, 1);
        var raised = new ArrayList<Long>();
        pool.run(2);
        if (sealingStalls) {
            replicas.cutOff.addAll(List.of(1, 2));
        }
        for (int step = 1; step <= 124; step++) {
            if (step <= 120) {
                pool.run(1);
            } else {
                replicas.cutOff.clear();
                replicas.pass(100_000);
            }
            raised.add(replicas.time.wallMicros());
            var notice = Notice.newBuilder()
                    .setEpoch(step % 7 == 0 ? 1 : Math.min(step, 120))
                    .setRaisedUs(raised.getLast());
            replicas.commit(Entry.newBuilder().setNotice(notice).build());
        }
        return raised;
    }

    private static List<String> notices(Replicas replicas, Question question) throws IOException {
        return table(replicas, Document.NOTICES, question);
    }

    private static List<String> table(Replicas replicas, Document document, Question question) throws IOException {
        var out = new ByteArrayOutputStream();
        LedgerView view = replicas.view(2);
        document.write(selection -> new Scan(view, Optional.of(view.tail()), selection), question, out);
        return out.toString(UTF_8).lines().skip(1).toList();
    }
}
