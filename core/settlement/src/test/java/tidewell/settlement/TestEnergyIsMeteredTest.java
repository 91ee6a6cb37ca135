package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Setpoints;

@Tag("slow")
class TestEnergyIsMeteredTest {
    @Test
    void inBothDirectionsOfOneEpochAndIsNoDelivery(@TempDir Path root) {
        long second = Books.micros(0) / 1_000_000;
        var prequalification = Prequalification.newBuilder()
                .setFromS(second)
                .setUntilS(second + 60)
                .addSlots(0)
                .setUnits(1);
        var books = new Books(
                root,
                Books.POOL.toBuilder().setPrequalification(prequalification).build(),
                "Ada");
        for (int revision = 0; revision < 2; revision++) {
            int watts = revision == 0 ? 9_000 : -9_000;
            books.revise(Books.epoch(1, revision * 4_000L)
                    .setRevision(revision)
                    .setSetpoints(
                            Setpoints.newBuilder().addSlots(0).addWatts(watts).addHoldMs(4_000)));
            books.replicas.commit(Entry.newBuilder()
                    .setDeliveries(Deliveries.newBuilder()
                            .addSlots(0)
                            .addStamps(Stamp.of(1, revision))
                            .addDeliveredW(watts)
                            .addInForceMs(4_000)
                            .addFirstSinceBoot(revision == 0))
                    .build());
        }

        for (Document document : List.of(Document.STATEMENT, Document.OWNERS)) {
            assertThat(books.sum(document, "metered_up_kwh")).isCloseTo(0.01, within(1e-6));
            assertThat(books.sum(document, "metered_down_kwh")).isCloseTo(0.01, within(1e-6));
            assertThat(books.sum(document, "delivered_up_kwh")).isZero();
        }
    }
}
