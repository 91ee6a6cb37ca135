package tidewell.dispatch.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

class OpenRecordsTest {
    private static final long LATER = OpenRecords.PATIENCE_MILLIS + 500;

    private long storedThrough;
    private final OpenRecords open = new OpenRecords((_, stamp) -> stamp <= storedThrough);

    private static DeliveryRecord record(long epoch, int millis) {
        return DeliveryRecord.newBuilder()
                .setEpoch(epoch)
                .setRevision(2)
                .setDeliveredW(-3_000)
                .setInForceMs(millis)
                .setFirstSinceBoot(true)
                .setCounters(Counters.newBuilder()
                        .setStartClockMs(1L << 40)
                        .setUpJ(1)
                        .setDownJ(-2)
                        .setFallUpJ(3)
                        .setFallDownJ(4)
                        .setDoubtJ(-5)
                        .setBridged(true))
                .build();
    }

    private static DeliveryRecord cutShort(long epoch, int millis) {
        var record = record(epoch, millis).toBuilder();
        record.getCountersBuilder().setCutShort(true);
        return record.build();
    }

    private static DeliveryRecord asHeard(long epoch, int millis) {
        var record = cutShort(epoch, millis).toBuilder();
        record.getCountersBuilder().setAsLastHeard(true);
        return record.build();
    }

    private static Report.Builder report(long bootId, DeliveryRecord... records) {
        return Report.newBuilder()
                .setBootId(bootId)
                .addAllRecords(List.of(records))
                .setRecordsHeld(records.length);
    }

    private List<DeliveryRecord> hear(Report.Builder report, long atMillis) {
        return open.withLost(ReportRow.of(report.build()), atMillis).toRecords();
    }

    @BeforeEach
    void aUnitReportsItsOpenRecordTwice() {
        open.grow(1);
        hear(report(1).setOpenRecord(record(5, 400)), 0);
        hear(report(1).setOpenRecord(record(5, 900)), 500);
    }

    @Test
    void theLastThatWasHeardGoesBetweenTheRecordsOfTheTwoBootsUntilItIsStored() {
        assertThat(hear(report(2, record(4, 100)).setOpenRecord(record(6, 1)), 5_000))
                .hasSize(1);
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(hear(report(2, record(4, 100), record(6, 100)), 6_000))
                    .containsExactly(record(4, 100), asHeard(5, 900), record(6, 100));
        }
        storedThrough = Stamp.of(5, 2);
        assertThat(hear(report(2, record(6, 100)), 7_000)).containsExactly(record(6, 100));
    }

    @Test
    void aUnitThatGetsNoMoreCommandsIsPaidToo() {
        assertThat(hear(report(2), 5_000)).isEmpty();
        assertThat(hear(report(2), LATER)).containsExactly(asHeard(5, 900));
    }

    @Test
    void itNeverTakesThePlaceOfOneThatTheUnitClosed() {
        assertThat(hear(report(2).setRecordsHeld(2), LATER))
                .as("the list is left out")
                .isEmpty();
        assertThat(hear(report(2).clearRecordsHeld(), LATER))
                .as("the journal cannot be read")
                .isEmpty();
        assertThat(hear(report(2, record(4, 100)).setRecordsHeld(2), LATER))
                .as("the list is cut")
                .hasSize(1);
        assertThat(hear(report(2, record(4, 100), record(5, 2_000)), LATER))
                .containsExactly(record(4, 100), record(5, 2_000));
    }

    /** The unit's flash was slow or failed, so its last note is older than its last report. */
    @Test
    void itTakesThePlaceOfAnOlderNoteUntilItIsStored() {
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(hear(report(2, record(4, 100), cutShort(5, 400)), 5_000))
                    .containsExactly(record(4, 100), asHeard(5, 900));
        }
        storedThrough = Stamp.of(5, 2);
        assertThat(hear(report(2), LATER)).isEmpty();
    }

    @Test
    void aNewerNoteStands() {
        assertThat(hear(report(2, cutShort(5, 1_400)), LATER)).containsExactly(cutShort(5, 1_400));
    }

    @Test
    void aStragglerFromAnEarlierBootEndsNothing() {
        assertThat(hear(report(9), 600)).isEmpty();
        assertThat(hear(report(1).setOpenRecord(record(5, 1_400)), 1_000)).isEmpty();
        assertThat(hear(report(1, record(5, 2_000)), LATER)).containsExactly(record(5, 2_000));
    }

    @Test
    void eachOfTwoRebootsInARowKeepsItsRecord() {
        hear(report(2).setOpenRecord(record(6, 300)), 5_000);
        assertThat(hear(report(3, record(7, 100)), 9_000))
                .containsExactly(asHeard(5, 900), asHeard(6, 300), record(7, 100));
    }

    @Test
    void norDoesOneThatComesAfterALongSilence() {
        assertThat(hear(report(9).setOpenRecord(record(2, 300)), LATER)).isEmpty();
    }

    @Test
    void norOneThatFollowsTheClosedRecordBeforeThatIsStored() {
        hear(report(1, record(5, 2_000)), LATER);
        assertThat(hear(report(9), LATER + 300)).isEmpty();
    }
}
