package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Setpoints;

@Tag("slow")
class TimeInDoubtTest {
    /** A load of 2 s begins every 20 s. The second is dated 900 ms late, and the unit's clock ties all three together. */
    @Test
    void aDisputedTimeMovesNoOtherRecord(@TempDir Path root) {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 30; epoch++) {
            int watts = epoch % 10 == 5 ? 9_000 : 0;
            boolean disputed = epoch == 15;
            books.revise(Books.epoch(epoch, epoch * 2_000L + (disputed ? 900 : 0))
                    .setTimeInDoubt(disputed)
                    .setSetpoints(
                            Setpoints.newBuilder().addSlots(0).addWatts(watts).addHoldMs(4_000)));
            books.report(0, epoch, watts, 2_000, epoch == 1, new Counted(1, epoch * 2_000, 2 * watts, 0, 0, 0));
        }
        var seconds =
                new Question(Map.of("from", "2027-01-15T08:00:00Z", "to", "2027-01-15T08:01:00Z", "resettle", "true"));
        var rows = books.rows(Document.SERIES, seconds);

        assertThat(List.of(rows.get(10), rows.get(50)))
                .allSatisfy(row -> assertThat(Double.valueOf(row.getOrDefault("settled_kw", "")))
                        .isGreaterThan(7));
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMANDS", "UNREPORTED", "REVISIONS", "NOTICES", "CHANGES"})
    void eachRowThatADisputedClockDatedSaysSo(Document table, @TempDir Path root) {
        var books = new Books(root, Books.POOL, "Ash");
        for (int epoch = 1; epoch <= 3; epoch++) {
            boolean disputed = epoch == 2;
            long micros = Books.micros(epoch * 2_000L);
            books.revise(Books.epoch(epoch, epoch * 2_000L)
                    .setTimeInDoubt(disputed)
                    .setSetpoints(
                            Setpoints.newBuilder().addSlots(0).addWatts(1_000).addHoldMs(2_000)));
            var notice = Notice.newBuilder().setEpoch(epoch).setRaisedUs(micros).setTimeInDoubt(disputed);
            var change = Change.newBuilder()
                    .setVersion(epoch)
                    .setTakenUs(micros)
                    .setTimeInDoubt(disputed)
                    .addItems(Change.Item.getDefaultInstance());
            books.replicas.commit(Entry.newBuilder().setNotice(notice).build());
            books.replicas.commit(Entry.newBuilder()
                    .setEnrolment(Enrolment.newBuilder().addChanges(change))
                    .build());
        }
        books.replicas.sealAll();

        assertThat(books.rows(table)).map(row -> row.get("time_in_doubt")).containsExactly("false", "true", "false");
    }
}
