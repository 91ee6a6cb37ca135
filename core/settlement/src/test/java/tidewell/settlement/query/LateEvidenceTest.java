package tidewell.settlement.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Deliveries;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.wire.Contents;
import tidewell.settlement.wire.Evidence;
import tidewell.settlement.wire.Names;

class LateEvidenceTest {
    /** Each segment has unit 0's record of the segment before, and another unit's of the first. */
    @Test
    void whatAScanCannotHoldIsReadAgainForEachPartAsFarAsItBearsOnThat() throws IOException {
        var late = new LateEvidence(Selection.ALL, (_, _, _) -> {}, 0);
        for (int number = 2; number <= 4; number++) {
            var records = Deliveries.newBuilder()
                    .addAllSlots(List.of(0, number))
                    .addAllStamps(List.of(10L * number, 5L))
                    .addAllDeliveredW(List.of(0, 0))
                    .addAllInForceMs(List.of(0, 0))
                    .addAllFirstSinceBoot(List.of(false, false));
            var segment = new Draft(
                    Contents.getDefaultInstance(),
                    Revisions.of(List.of()),
                    Evidence.newBuilder().setRecords(records).build(),
                    _ -> Names.getDefaultInstance(),
                    List.of());
            late.take(number, () -> segment);
        }

        assertThat(late.about(0, 10))
                .flatExtracting(each -> each.records().getStampsList())
                .containsExactly(20L, 5L, 5L, 5L);
        assertThat(late.about(10, 20))
                .flatExtracting(each -> each.records().getStampsList())
                .containsExactly(20L, 30L);
    }
}
