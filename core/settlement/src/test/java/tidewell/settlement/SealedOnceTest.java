package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.LedgerMessage;
import tidewell.settlement.wire.Names;

class SealedOnceTest {
    private final Replicas replicas;

    SealedOnceTest(@TempDir Path root) {
        replicas = new Replicas(root, CutRule.DEFAULT);
        new FlakyPool(replicas, 30, 1).run(10);
    }

    @Test
    void theCoordinatorsFileIsConfirmedBeforeAnyReplicaStoresIt() throws IOException {
        List<Long> storedAtEachConfirmation = new ArrayList<>();
        replicas.wire = (_, message) -> {
            if (message.getHolding().getConfirmed()) {
                storedAtEachConfirmation.add(replicas.members.stream()
                        .filter(node -> Files.exists(replicas.folder(node).file(1)))
                        .count());
            }
            return message;
        };
        replicas.sealAll();

        assertThat(storedAtEachConfirmation).first().isEqualTo(0L);
        assertThat(replicas.unsealedPiecesSent).isEqualTo(2);
        assertSealedOn(0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "12"})
    void aFileWithTheRightLinkAndAWrongRowIsStoredNowhere(String receivers) throws IOException {
        replicas.wire = (to, message) -> !message.getPiece().getCandidate().isEmpty() && receivers.contains("" + to)
                ? withAWrongRow(message)
                : message;
        replicas.sealAll();

        assertThat(replicas.unsealedPiecesSent).isPositive();
        assertSealedOn(0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void eitherFollowerMayBeDown(int down) throws IOException {
        replicas.ledger(0).hurry(replicas.view(0));
        replicas.cutOff.add(down);
        replicas.pass(4_000);

        assertSealedOn(0, 3 - down);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSlowReplicasPartIsNotDoneTwice(int slow) throws IOException {
        replicas.backlogMillis[slow] = 5_000;
        Set<Integer> workers = noteWorkers();
        replicas.sealAll();
        replicas.pass(20_000);

        assertThat(workers).containsExactlyInAnyOrder(0, 2);
        assertThat(replicas.unsealedPiecesSent).isEqualTo(2);
        assertSealedOn(0, 1, 2);
    }

    @Test
    void aStrainedFollowerLeavesItsTurnToTheOther() throws IOException {
        replicas.ledger(2).giveWayWhile(() -> true);
        Set<Integer> workers = noteWorkers();
        replicas.sealAll();

        assertThat(workers).containsExactlyInAnyOrder(0, 1);
        assertSealedOn(0, 1, 2);
    }

    @Test
    void aFollowerWhoseDiskHangsIsNotAwaitedForGood() throws IOException {
        replicas.backlogMillis[2] = 3_600_000;
        replicas.sealAll();
        replicas.pass(20_000);

        assertSealedOn(0, 1);
    }

    /** Those that have worked on a file which nobody had confirmed. A word goes to both peers, so its sender is the third. */
    private Set<Integer> noteWorkers() {
        Set<Integer> workers = new HashSet<>();
        List<Integer> receivers = new ArrayList<>();
        var confirmed = new AtomicBoolean();
        replicas.wire = (to, message) -> {
            confirmed.compareAndSet(false, message.getHolding().getConfirmed());
            if (message.getHolding().getAtWork() && !confirmed.get()) {
                receivers.add(to);
                if (receivers.size() == 2) {
                    workers.add(3 - receivers.removeLast() - receivers.removeLast());
                }
            }
            return message;
        };
        return workers;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void strainedReplicasDoNotWaitForAFollowerThatIsDown(int down) throws IOException {
        replicas.members.forEach(node -> replicas.ledger(node).giveWayWhile(() -> true));
        replicas.ledger(0).hurry(replicas.view(0));
        replicas.cutOff.add(down);
        replicas.pass(4_000);

        assertSealedOn(0, 3 - down);
    }

    @Test
    void withoutTheFileEachReplicaMakesItsOwn() throws IOException {
        replicas.wire = (_, message) -> message.hasPiece() ? LedgerMessage.getDefaultInstance() : message;
        replicas.sealAll();

        assertSealedOn(0, 1, 2);
    }

    @Test
    void aCoordinatorWhoseLogDiffersSealsNothing() throws IOException {
        var onlyItsOwn = Entry.newBuilder()
                .setNotice(Notice.newBuilder().setEpoch(1).setKind(Notice.Kind.SHORT))
                .build();
        var theOthers = onlyItsOwn.toBuilder();
        theOthers.getNoticeBuilder().setEpoch(2);
        replicas.ledger(0).record(onlyItsOwn, onlyItsOwn.toByteString());
        replicas.ledger(1).record(theOthers.build(), theOthers.build().toByteString());
        replicas.ledger(2).record(theOthers.build(), theOthers.build().toByteString());
        replicas.sealAll();

        assertThat(replicas.view(0).head().number()).isZero();
        assertThat(replicas.folder(1).open(1).link())
                .isEqualTo(replicas.folder(2).open(1).link())
                .isNotEqualTo(replicas.folder(0).open(1).link());
    }

    private void assertSealedOn(int... nodes) throws IOException {
        for (int node : nodes) {
            SegmentFile file = replicas.folder(node).open(1);
            file.checkHashes();
            assertThat(file.link()).isEqualTo(replicas.view(0).head());
        }
    }

    /** As a faulty coder would write it: every checksum is right. */
    private static LedgerMessage withAWrongRow(LedgerMessage message) throws IOException {
        var file = new SegmentFile(message.getPiece().getData(), 1);
        Block rows = file.block(0);
        rows.setpointWatts()[0]++;
        Names names = file.names(0);
        byte[] wrong = SegmentFile.encode(
                file.link(), new Draft(file.contents(), file.revisions(), file.evidence(), _ -> names, List.of(rows)));
        var changed = message.toBuilder();
        changed.getPieceBuilder().setData(ByteString.copyFrom(wrong)).setFileBytes(wrong.length);
        return changed.build();
    }
}
