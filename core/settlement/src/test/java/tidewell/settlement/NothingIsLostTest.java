package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Unit;
import tidewell.settlement.ledger.CutRule;
import tidewell.settlement.ledger.LedgerView;
import tidewell.settlement.ledger.Trouble;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.DamageException;

@Tag("slow")
class NothingIsLostTest {
    static final CutRule SHORT = new CutRule(4_000, 20_000, 1 << 20);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void everyCommandIsListedOnceWithItsFateAtEveryMoment(long seed) throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 30, seed);
        replicas.lossShare = 0.1;
        for (int round = 0; round < 25; round++) {
            pool.run(7);
            pool.enrol(1);
            int node = round % 3;
            replicas.pass(round % 7 == 0 ? 5_000 : 300);
            expectRows(replicas, node, Selection.ALL, pool, row -> true);
            long epoch = 1 + round * 3L;
            expectRows(replicas, node, Selection.ALL.inEpoch(epoch), pool, row -> row.startsWith("p01," + epoch + ","));
            expectRows(replicas, node, Selection.ALL.ofUnit("u31"), pool, row -> row.contains(",u31,"));
            long fromMicros = Replicas.START_MICROS + round * 9_000_000L;
            expectRows(replicas, node, Selection.period(fromMicros, fromMicros + 30_000_000), pool, row -> {
                long micros = Long.parseLong(row.split(",", -1)[11]);
                return micros >= fromMicros && micros < fromMicros + 30_000_000;
            });
            replicas.restart(node);
        }
        assertThat(replicas.view(0).head().number()).isGreaterThan(10);
        assertThat(replicas.ledger(1).snapshot())
                .isEqualTo(replicas.ledger(0).snapshot())
                .isEqualTo(replicas.ledger(2).snapshot());
    }

    @Test
    void lateRecordsChangeNoSealedFile() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 1_100, 1);
        pool.run(20);
        replicas.sealAll();
        byte[] sealed = Files.readAllBytes(replicas.folder(0).file(1));
        List<String> before = pool.expected();
        replicas.pass(Duration.ofHours(1).toMillis());
        pool.drain();
        replicas.sealAll();

        assertThat(pool.expected()).isNotEqualTo(before);
        expectRows(replicas, 0, Selection.ALL, pool, row -> true);
        assertThat(replicas.folder(0).file(1)).hasBinaryContent(sealed);
    }

    @Test
    void theSnapshotDoesNotGrowWithAge() {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 30, 1);
        var sizes = new ArrayList<Integer>();
        for (int round = 0; round < 2; round++) {
            pool.run(round == 0 ? 10 : 500);
            replicas.sealAll();
            sizes.add(ByteString.copyFrom(replicas.ledger(0).snapshot()).size());
        }
        assertThat(sizes.getLast()).isLessThan(sizes.getFirst() + 200);
    }

    @Test
    void nothingIsSealedUntilAMajorityHoldsIt() {
        var replicas = new Replicas(root, SHORT);
        replicas.cutOff.add(0);
        new FlakyPool(replicas, 30, 1).run(40);
        assertThat(replicas.view(0).head().number()).isZero();

        replicas.cutOff.clear();
        replicas.cutOff.add(2);
        replicas.pass(3_000);
        assertThat(replicas.view(0).head().number()).isPositive();
    }

    @Test
    void everyDiskCanBeReplacedInTurn() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 30, 1);
        pool.run(150);
        for (int node = 0; node < 3; node++) {
            int replaced = node;
            replicas.replaceDisk(node);
            assertThatThrownBy(() -> replicas.rows(replaced, Selection.ALL)).isInstanceOf(DamageException.class);
            assertThat(replicas.ledger(node).whole()).isFalse();
            pool.run(3);
            assertThat(replicas.ledger(node).whole()).isTrue();
        }
        for (int node = 0; node < 3; node++) {
            expectRows(replicas, node, Selection.ALL, pool, row -> true);
        }
    }

    @Test
    void aDiskIsFilledOverALinkOnWhichEachPieceTakesSeconds() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 30, 1);
        pool.run(150);
        replicas.delayMillis = 1_100;

        replicas.replaceDisk(1);
        replicas.pass(120_000);

        assertThat(replicas.piecesSent)
                .isLessThan(2 * (int) replicas.view(0).head().number());
        assertThat(replicas.ledger(1).whole()).isTrue();
        expectRows(replicas, 1, Selection.ALL, pool, row -> true);
    }

    @Test
    void damageIsFoundAndMendedFromTheOneGoodCopy() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 30, 1);
        pool.run(60);
        byte[] good = Files.readAllBytes(replicas.folder(2).file(2));
        byte[] bad = good.clone();
        bad[bad.length - 20] ^= 1;
        Files.write(replicas.folder(0).file(2), bad);
        Files.write(replicas.folder(1).file(2), bad);
        Files.delete(replicas.folder(0).file(1));
        Files.writeString(replicas.folder(1).path().resolve("links.cache"), "rubbish");
        assertThatThrownBy(() -> replicas.rows(0, Selection.ALL)).isInstanceOf(DamageException.class);

        replicas.pass(150_000);

        for (int node = 0; node < 2; node++) {
            assertThat(replicas.folder(node).file(2)).hasBinaryContent(good);
            expectRows(replicas, node, Selection.ALL, pool, row -> true);
        }
    }

    @Test
    void aRestartTakesOverTheTracedLinksAndStillMissesNoFile() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 10, 1);
        pool.run(100);
        replicas.sealAll();
        Files.delete(replicas.folder(1).file(2));
        replicas.cutOff.add(1);
        replicas.restart(1);
        replicas.pass(1_000);
        assertThat(replicas.ledger(1).whole()).isFalse();
        assertThat(replicas.view(1).link(1)).isEqualTo(replicas.view(0).link(1));

        replicas.cutOff.clear();
        replicas.pass(3_000);
        assertThat(replicas.ledger(1).whole()).isTrue();
        expectRows(replicas, 1, Selection.ALL, pool, row -> true);
    }

    @Test
    void retentionGivesUpOldRowsButKeepsTheChain() throws IOException {
        var replicas = new Replicas(root, SHORT, Duration.ofMinutes(5));
        var pool = new FlakyPool(replicas, 10, 1);
        pool.run(250);
        replicas.replaceDisk(1);
        replicas.pass(10_000);

        assertThat(replicas.ledger(1).whole()).isTrue();
        assertThat(replicas.folder(1).open(1).isStub()).isTrue();
        assertThatThrownBy(() -> replicas.rows(1, Selection.ALL)).hasMessageContaining("past retention");
        expectRows(replicas, 1, Selection.ALL.inEpoch(150), pool, row -> row.startsWith("p01,150,"));
    }

    @Test
    void aLeapOfAClockThatNoOtherConfirmsDeletesNothing() throws IOException {
        var replicas = new Replicas(root, SHORT, Duration.ofDays(30));
        var pool = new FlakyPool(replicas, 10, 1);
        pool.run(30);
        replicas.time.setWall(replicas.time.wallMicros() + Duration.ofDays(400).toNanos() / 1_000);
        replicas.restart(1);
        pool.run(100);

        expectRows(replicas, 1, Selection.ALL, pool, row -> true);
    }

    @Test
    void whenSealingStopsItIsToldAndTargetsAreRefusedBeforeMemoryRunsOut() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 10, 1);
        replicas.cutOff.addAll(List.of(1, 2));
        pool.run(60);
        assertThat(replicas.ledger(0).troubles())
                .anyMatch(trouble -> trouble.critical() && trouble.problem().contains("not being sealed"));
        assertThat(replicas.ledger(0).refusal()).isEmpty();
        replicas.memoryIsShort = true;
        assertThat(replicas.ledger(0).refusal()).isPresent();

        replicas.cutOff.clear();
        replicas.pass(10_000);

        assertThat(replicas.ledger(0).refusal()).isEmpty();
        assertThat(replicas.ledger(0).troubles()).isEmpty();
        expectRows(replicas, 1, Selection.ALL, pool, row -> true);
    }

    @Test
    void retentionMakesRoomOnADiskThatTakesNoNewFile() throws IOException {
        var replicas = new Replicas(root, SHORT, Duration.ofMinutes(5));
        var pool = new FlakyPool(replicas, 10, 1);
        pool.run(50);
        Path blocked = replicas.folder(1).path().resolve("writing.part");
        Files.createDirectories(blocked.resolve("in the way"));
        pool.run(200);

        assertThat(replicas.folder(1).open(1).isStub()).isTrue();
    }

    @Test
    void aDiskThatFailedIsReportedUntilItHasCaughtUp() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 10, 1);
        Path folder = replicas.folder(1).path();
        Files.createDirectories(folder.resolveSibling("."));
        Files.writeString(folder, "in the way");
        pool.run(30);
        replicas.sealAll();
        assertThat(replicas.ledger(1).troubles()).anyMatch(Trouble::critical);
        assertThat(replicas.ledger(1).whole()).isFalse();

        Files.delete(folder);
        replicas.pass(10_000);

        assertThat(replicas.ledger(1).troubles()).isEmpty();
        expectRows(replicas, 1, Selection.ALL, pool, row -> true);
    }

    @Test
    void aChangeOfOwnerLeavesEarlierViewsAndOtherUnitsAlone() {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 1_100, 1);
        pool.run(2);
        LedgerView before = replicas.view(0);
        var sold = Unit.newBuilder().setSlot(1_050).setName("u1050").setOwner("buyer");
        replicas.commit(Entry.newBuilder()
                .setEnrolment(Enrolment.newBuilder().addUnits(sold))
                .build());
        replicas.restart(0);

        assertThat(before.tail().units().get(1_050).getOwner()).isEqualTo("owner0");
        var expected = new ArrayList<>(before.tail().units());
        expected.set(1_050, sold.build());
        assertThat(replicas.view(0).tail().units()).isEqualTo(expected);
    }

    @Test
    void noticesAreKeptHoweverLateAndAnInventedRecordIsNotListed() throws IOException {
        var replicas = new Replicas(root, SHORT);
        var pool = new FlakyPool(replicas, 5, 1);
        pool.run(40);
        var notice = Notice.newBuilder()
                .setEpoch(2)
                .setWatts(900)
                .setCause("silent units")
                .build();
        replicas.commit(Entry.newBuilder().setNotice(notice).build());
        pool.enrol(1);
        var invented = Deliveries.newBuilder()
                .addSlots(5)
                .addStamps(1L << 50)
                .addDeliveredW(1)
                .addInForceMs(1)
                .addFirstSinceBoot(false);
        replicas.commit(Entry.newBuilder().setDeliveries(invented).build());
        for (int round = 0; round < 2; round++) {
            var found = new ArrayList<Notice>();
            replicas.scan(0, Selection.ALL.inEpoch(2)).notices(found::add);
            assertThat(found).containsExactly(notice);
            expectRows(replicas, 0, Selection.ALL, pool, row -> true);
            replicas.sealAll();
        }
        assertThat(replicas.view(0).hasSealed(replicas.view(0))).isTrue();
    }

    private static void expectRows(
            Replicas replicas, int node, Selection selection, FlakyPool pool, Predicate<String> selected)
            throws IOException {
        assertThat(replicas.rows(node, selection).stream().sorted().toList())
                .isEqualTo(pool.expected().stream().filter(selected).sorted().toList());
    }
}
