package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Entry;
import tidewell.settlement.ledger.CutRule;

/** Late records wait for sealing, so that no segment has to hold a whole backlog in memory. */
class BacklogTest {
    private static final int FULL_BYTES = 64 << 10;

    @Test
    void aPoolAtRestTakesOneSegmentsWorthAtATime(@TempDir Path root) {
        var replicas = new Replicas(root, new CutRule(4_000, 300_000, FULL_BYTES));
        new FlakyPool(replicas, 20, 1).run(2);
        replicas.sealAll();

        for (int round = 0; round < 3; round++) {
            long bytes = 0;
            for (int entry = 0; entry < 100 && replicas.ledger(0).hasRoomForRecords(); entry++) {
                replicas.commit(lateRecords());
                bytes += lateRecords().getSerializedSize();
            }
            assertThat(bytes).isBetween((long) FULL_BYTES, 2L * FULL_BYTES);

            replicas.pass(10_000);
        }
        assertThat(replicas.ledger(0).hasRoomForRecords()).isTrue();
    }

    /** Many small pools fill their share of the heap in plain use, and a record that waits takes more than a stored one. */
    @Test
    void recordsDoNotWaitForMemoryWhileSealingKeepsUp(@TempDir Path root) {
        var replicas = new Replicas(root, CutRule.DEFAULT);
        new FlakyPool(replicas, 20, 1).run(2);
        replicas.memoryIsShort = true;
        for (long bytes = 0; bytes < 2 << 20; bytes += lateRecords().getSerializedSize()) {
            replicas.commit(lateRecords());
        }
        replicas.pass(5_000);

        assertThat(replicas.ledger(0).hasRoomForRecords()).isTrue();
    }

    private static Entry lateRecords() {
        var records = Deliveries.newBuilder();
        for (int i = 0; i < 1_000; i++) {
            records.addSlots(i % 20)
                    .addStamps(Stamp.of(1, 0))
                    .addDeliveredW(1_000)
                    .addInForceMs(500)
                    .addFirstSinceBoot(false);
        }
        return Entry.newBuilder().setDeliveries(records).build();
    }
}
