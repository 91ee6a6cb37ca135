package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Setpoints;

class TimeInDoubtTest {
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
