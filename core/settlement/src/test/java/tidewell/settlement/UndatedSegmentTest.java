package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Clock;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.PoolRecord;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.ShardHeads;

/** A first segment that only notes the heads of shards has no revision, and so no time. */
class UndatedSegmentTest {
    @TempDir
    Path root;

    private Replicas beginningWithOne(Duration retention, int seconds) throws IOException {
        var replicas = new Replicas(root, NothingIsLostTest.SHORT, retention);
        replicas.wallTrust = Clock.Trust.CONFIRMED;
        var pool = new FlakyPool(replicas, 3, 1);
        replicas.pass(2_000);
        replicas.ledger(0)
                .note(ShardHeads.newBuilder()
                        .addShards(ShardHead.newBuilder()
                                .setName("p01~0")
                                .setSegments(1)
                                .setHead(Hash.ZERO.toByteString()))
                        .build());
        replicas.pass(5_000);
        assertThat(replicas.view(0).link(1).lastMicros()).isZero();
        pool.run(seconds);
        return replicas;
    }

    @Test
    void itIsKeptAsLongAsTheNext() throws IOException {
        assertThat(beginningWithOne(Duration.ofDays(3_650), 100)
                        .folder(0)
                        .open(1)
                        .isStub())
                .isFalse();
    }

    @Test
    void andNoLonger() throws IOException {
        assertThat(beginningWithOne(Duration.ofMinutes(5), 250)
                        .folder(0)
                        .open(1)
                        .isStub())
                .isTrue();
    }

    @Test
    void oneThatWasCutDownHindersNoRead() throws IOException {
        Replicas replicas = beginningWithOne(Duration.ofDays(3_650), 20);
        List<String> rows = replicas.rows(0, Selection.ALL);
        for (int node = 0; node < 3; node++) {
            replicas.folder(node).cutToStub(replicas.view(0).link(1));
        }

        assertThat(replicas.rows(0, Selection.ALL)).isNotEmpty().isEqualTo(rows);
        LedgerView view = replicas.view(0);
        var log = new LogRecord(view, Optional.of(view.tail()));
        for (Document document : List.of(Document.NOTICES, Document.AVAILABILITY, Document.REVISIONS)) {
            document.write(
                    new PoolRecord(log, List.of(), _ -> log), Question.EVERYTHING, OutputStream.nullOutputStream());
        }
    }
}
