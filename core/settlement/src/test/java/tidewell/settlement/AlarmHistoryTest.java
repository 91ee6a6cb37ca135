package tidewell.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.settlement.export.AlarmTable;
import tidewell.settlement.export.CsvExport;
import tidewell.settlement.query.Selection;
import tidewell.testkit.ExpectedToFail;

/** Three ledgers, of which the first coordinates. */
class AlarmHistoryTest {
    private static final Acknowledgement SEEN = Acknowledgement.newBuilder()
            .setBy("oncall ada")
            .setNote("=called the maker")
            .build();

    private final Books books;
    private Optional<LoggedAlarm> newest = Optional.empty();

    AlarmHistoryTest(@TempDir Path root) {
        books = new Books(root, Books.POOL, "Ash");
        books.replicas.ledger(0).followAlarms(() -> newest);
        books.command(1, 1_000, 3_000, 1_000);
    }

    @Test
    void anAlarmIsSealedAtItsWorstWithItsAcknowledgementAndNoRowForEachLook() throws IOException {
        show(alarm(7, LoggedAlarm.Cause.AT_RISK, 10_000));
        show(alarm(7, LoggedAlarm.Cause.SHORT, 40_000).setSilentMakers("maker acme"));
        show(alarm(7, LoggedAlarm.Cause.SHORT, 44_000));
        show(alarm(7, LoggedAlarm.Cause.AT_RISK, 0));
        for (int sent = 0; sent < 2; sent++) {
            books.replicas.ledger(2).acknowledge(List.of(7L), SEEN);
            books.replicas.pass(3_000);
        }
        show(alarm(7, LoggedAlarm.Cause.AT_RISK, 0).setEndUs(Books.micros(20_000)));
        List<String> unsealed = rows(1);

        books.replicas.sealAll();
        books.replicas.replaceDisk(1);
        books.replicas.pass(30_000);

        assertThat(books.replicas
                        .view(1)
                        .tail()
                        .changesAndAlarms(Long.MAX_VALUE)
                        .getAlarmsList())
                .isEmpty();
        assertThat(rows(1))
                .isEqualTo(unsealed)
                .satisfiesExactly(
                        row -> assertThat(row).contains("-7,raised,warning,at_risk,,10,"),
                        row -> assertThat(row).contains("-7,changed,critical,short,maker acme,40,"),
                        row -> assertThat(row).contains("-7,acknowledged,", ",oncall ada,'=called the maker,"),
                        row -> assertThat(row).contains("-7,ended,critical,short,maker acme,44,"));
        assertThat(books.replicas.ledger(1).alarms())
                .singleElement()
                .satisfies(alarm -> assertThat(alarm.getAcknowledgementsList()).containsExactly(SEEN));
        var changes = new ByteArrayOutputStream();
        CsvExport.changes(books.replicas.scan(1, Selection.ALL), changes);
        assertThat(changes.toString(UTF_8).lines()).hasSize(1);
    }

    @Test
    void aSuccessorGoesOnWithAnAlarmThatItKnowsAndEndsOneThatItDoesNot() throws IOException {
        show(alarm(7, LoggedAlarm.Cause.SHORT, 40_000));
        books.replicas.restart(0);
        books.replicas.ledger(0).followAlarms(() -> newest);
        show(alarm(7, LoggedAlarm.Cause.SHORT, 30_000));
        assertThat(rows(0)).hasSize(1);

        books.replicas.restart(0);
        books.replicas.pass(3_000);

        assertThat(rows(0)).hasSize(2).last().asString().contains("-7,ended,critical,short,,40,");
    }

    @Test
    void aLoadThatNoCoordinatorRenewedIsAnAlarmThoughNoNodeRaisedIt() throws IOException {
        revise(2, 1, 50_000, 14_000);
        revise(3, 2, 50_000, 20_000);
        revise(4, 2, 0, 20_000);
        revise(5, 3, 70_000, 0);
        assertThat(rows(0)).as("a quick failover, one coordinator, and no load").isEmpty();

        books.replicas.pass(16_000);
        books.replicas.restart(0);
        revise(6, 4, 70_000, 5_000);

        assertThat(rows(1)).singleElement().asString().contains(",ended,critical,no_coordinator,,70,");
    }

    @Test
    void soIsOneThatTheSameCoordinatorTookUpAgain() throws IOException {
        revise(2, 1, 50_000, 0);
        books.replicas.standStill(30_000);
        revise(3, 1, 0, 3_000);

        assertThat(rows(1)).singleElement().asString().contains(",ended,critical,no_coordinator,,50,");
    }

    @Test
    void itEndsWhenACoordinatorIsBackAndNotWithTheNextTarget() {
        revise(2, 1, 50_000, 0);
        books.replicas.standStill(25_000);
        books.replicas.restart(0);
        long backMicros = books.replicas.time.wallMicros();
        books.replicas.pass(60_000);
        List<LoggedAlarm> before = books.replicas.ledger(1).alarms();
        revise(3, 2, 50_000, 3_000);

        assertThat(books.replicas.ledger(1).alarms())
                .isEqualTo(before)
                .singleElement()
                .satisfies(lapse -> assertThat(lapse.getEndUs()).isBetween(backMicros, backMicros + 3_000_000));
    }

    /** After a restart of all nodes the target is dropped, and the coordinator raises an alarm for that. */
    @Test
    void aCoordinatorThatWasSoonBackAndHadNothingToFollowLeavesNone() throws IOException {
        revise(2, 1, 50_000, 5_000);
        var dropped = alarm(7, LoggedAlarm.Cause.AT_RISK, 50_000).setStartUs(books.replicas.time.wallMicros());
        show(dropped);
        show(dropped.setEndUs(books.replicas.time.wallMicros()));
        books.replicas.pass(60_000);
        books.replicas.restart(0);
        books.replicas.pass(3_000);
        revise(3, 2, 50_000, 3_000);

        assertThat(rows(1)).hasSize(2).noneMatch(row -> row.contains("no_coordinator"));
    }

    @Test
    void norIsThereOneIfItRaisedNoAlarm() throws IOException {
        revise(2, 1, 50_000, 5_000);
        books.replicas.restart(0);
        books.replicas.pass(60_000);
        revise(3, 2, 50_000, 3_000);

        assertThat(rows(1)).isEmpty();
    }

    private void revise(long epoch, long token, long watts, long thenMillis) {
        books.replicas.commit(Entry.newBuilder()
                .setToken(token)
                .setAllocation(Allocation.newBuilder()
                        .setEpoch(epoch)
                        .setAllocatedW(watts)
                        .setProposedUs(books.replicas.time.wallMicros()))
                .build());
        books.replicas.pass(thenMillis);
    }

    @Test
    void oneThatEndedWithoutNeedingAnyoneLeavesNoRow() throws IOException {
        show(alarm(7, LoggedAlarm.Cause.AT_RISK, 0).setEndUs(Books.micros(9_000)));
        assertThat(rows(0)).isEmpty();
    }

    @Test
    void aPoolThatIsNeverCalmKeepsFewAlarmsInMemoryAndAllInItsRecordWhichIsStillSealed() throws IOException {
        long[] looks = {0};
        books.replicas
                .ledger(0)
                .followAlarms(() -> Optional.of(
                        alarm(++looks[0], LoggedAlarm.Cause.SHORT, 1).build()));

        books.replicas.pass(400_000);

        assertThat(books.replicas.view(2).head().number()).isPositive();
        assertThat(books.replicas.ledger(2).alarms()).hasSize(16);
        assertThat(rows(2)).filteredOn(row -> row.contains(",raised,")).hasSize(Math.toIntExact(looks[0]));
    }

    private static LoggedAlarm.Builder alarm(long id, LoggedAlarm.Cause cause, long watts) {
        return LoggedAlarm.newBuilder()
                .setId(id)
                .setCause(cause)
                .setCritical(cause != LoggedAlarm.Cause.AT_RISK)
                .setWatts(watts)
                .setStartUs(Books.micros(1_000));
    }

    private void show(LoggedAlarm.Builder alarm) {
        newest = Optional.of(alarm.build());
        books.replicas.pass(3_000);
    }

    private List<String> rows(int node) throws IOException {
        var out = new ByteArrayOutputStream();
        AlarmTable.write(books.replicas.scan(node, Selection.ALL), out);
        return out.toString(UTF_8).lines().skip(1).toList();
    }

    /** A target rises to twice what the pool has. In the first second all of it is missing, and then half for good. */
    @Test
    @ExpectedToFail("X320")
    void theHistoryHasTheCauseThatLastedAndNotThatOfTheFirstSecond() throws IOException {
        show(alarm(7, LoggedAlarm.Cause.SHORT, 90_000).setDetail("not back on its target"));
        for (int look = 0; look < 20; look++) {
            show(alarm(7, LoggedAlarm.Cause.SHORT, 48_000).setDetail("the target is beyond the units"));
        }
        show(alarm(7, LoggedAlarm.Cause.SHORT, 48_000)
                .setDetail("the target is beyond the units")
                .setEndUs(Books.micros(70_000)));

        assertThat(rows(1)).anyMatch(row -> row.contains("the target is beyond the units"));
    }
}
