package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Declarations;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.settlement.query.ChainEnd;
import tidewell.settlement.query.Selection;
import tidewell.settlement.wire.Restoration;

/** A restored log goes on with what held at the end of its chain. */
class EndOfARestoredChainTest {
    private final Path root;
    private final Books before;

    EndOfARestoredChainTest(@TempDir Path root) {
        this.root = root;
        before = new Books(root.resolve("old"), Books.POOL, "Ash");
    }

    private Books restored() throws IOException {
        before.replicas.sealAll();
        var saved = before.replicas.view(0);
        var books = new Books(root.resolve("new"), Books.POOL, "Ash");
        for (int node = 0; node < 3; node++) {
            for (long number = 1; number <= saved.head().number(); number++) {
                books.replicas
                        .folder(node)
                        .write(
                                number,
                                Files.readAllBytes(before.replicas.folder(0).file(number)));
            }
        }
        var restoration = Restoration.newBuilder()
                .setLink(saved.head().text())
                .setTokenBase(1_000)
                .setEpochBase(1_000)
                .setDeclared(ChainEnd.declarations(saved));
        ChainEnd.standingAlarm(saved).ifPresent(restoration::setAlarm);
        books.replicas.ledger(0).carryOn(restoration.build());
        books.replicas.pass(5_000);
        return books;
    }

    private void show(LoggedAlarm.Builder alarm, long epoch) {
        LoggedAlarm shown = alarm.setId(7).setStartUs(Books.micros(0)).build();
        before.replicas.ledger(0).followAlarms(() -> Optional.of(shown));
        before.command(epoch, epoch * 1_000, 3_000, 0);
        before.replicas.pass(3_000);
        before.replicas.sealAll();
    }

    private Iterable<AlarmEvent.Kind> historyAfterARestore() throws IOException {
        before.command(9, 9_000, 3_000, 0);
        Books books = restored();
        books.command(1_001, 100_000, 3_000, 0);
        books.replicas.sealAll();
        var kinds = new ArrayList<AlarmEvent.Kind>();
        books.replicas.scan(0, Selection.ALL).alarms(event -> kinds.add(event.getKind()));
        return kinds;
    }

    @Test
    void anAlarmThatStoodIsEndedByTheFirstCoordinator() throws IOException {
        show(LoggedAlarm.newBuilder().setCause(LoggedAlarm.Cause.SHORT), 1);

        assertThat(historyAfterARestore()).containsExactly(AlarmEvent.Kind.RAISED, AlarmEvent.Kind.ENDED);
    }

    @Test
    void oneThatHadEndedIsNotEndedAgain() throws IOException {
        show(LoggedAlarm.newBuilder().setCause(LoggedAlarm.Cause.SHORT), 1);
        show(LoggedAlarm.newBuilder().setCause(LoggedAlarm.Cause.SHORT).setEndUs(Books.micros(2_000)), 2);

        assertThat(historyAfterARestore()).containsExactly(AlarmEvent.Kind.RAISED, AlarmEvent.Kind.ENDED);
    }

    @Test
    void aLoadWithATimerMayOutlastItUntilALaterSegmentIsPastThat() throws IOException {
        before.enrol(
                Books.POOL,
                Books.unit(0, "Ash").toBuilder().setRevertMs(300_000).build());
        before.command(1, 2_000, 2_000, 8_000);
        assertThat(mayBeLoaded()).as("by its command").isTrue();
        before.command(2, 100_000, 2_000, 0);
        assertThat(mayBeLoaded()).as("by its open load").isTrue();
        before.command(3, 400_000, 2_000, 0);
        before.replicas.sealAll();
        before.command(4, 402_000, 2_000, 0);
        assertThat(mayBeLoaded()).isFalse();
    }

    private boolean mayBeLoaded() throws IOException {
        before.replicas.sealAll();
        var chain = before.replicas.view(0);
        return ChainEnd.possiblyLoaded(chain.open(chain.head().number())).get(0);
    }

    @Test
    void theBaselinesThatWereDeclaredAheadStand() throws IOException {
        long second = Books.micros(0) / 1_000_000;
        for (long epoch = 1; epoch <= 3; epoch++) {
            before.revise(Books.epoch(epoch, epoch * 40_000)
                    .setDeclared(Declarations.newBuilder()
                            .addAtS(second + epoch * 40 + 60)
                            .addWatts(epoch * 1_000)));
            before.replicas.sealAll();
        }

        Declarations declared = restored().replicas.ledger(1).restoredBaselines();

        assertThat(declared.getAtSList()).containsExactly(second + 140, second + 180);
        assertThat(declared.getWattsList()).containsExactly(2_000L, 3_000L);
    }
}
