package tidewell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.records.OpenRecords;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Report;

/** One unit, with a controller and a spare that each have a journal. */
class AReceiptMeansStoredTest {
    private final Bench bench = new Bench();
    private final TestLink controller = new TestLink(bench, 0, "acme");
    private final TestLink spare = new TestLink(bench, 0, "acme");
    private long epochs;

    AReceiptMeansStoredTest() {
        spare.bootId = 8;
    }

    private void serve(TestLink device, int targets) {
        for (int i = 0; i < targets; i++) {
            for (int report = 0; report < 2; report++) {
                device.report();
                bench.run(60);
            }
            bench.answer(0, ++epochs, 5_000);
        }
    }

    private static Report.Builder firstOfBoot(long epoch) {
        return Report.newBuilder()
                .addRecords(DeliveryRecord.newBuilder().setEpoch(epoch).setFirstSinceBoot(true));
    }

    /** The controller keeps the records of epochs 2 and 3. */
    private void swapForTheSpare() {
        serve(controller, 3);
        controller.report(1);
        serve(spare, 1);
        spare.send(firstOfBoot(4));
        bench.run(1_200);
    }

    private List<Long> storedEpochs() {
        return bench.log().stream()
                .flatMap(entry -> entry.getDeliveries().getStampsList().stream())
                .map(Stamp::epoch)
                .toList();
    }

    @Test
    void recordsThatComeAfterASparesAreStoredBeforeTheirReceiptAlsoAfterASnapshot() {
        swapForTheSpare();
        bench.restartFromSnapshot(1);
        bench.elect(1);
        bench.run(500);

        var back = new TestLink(bench, 1, "acme");
        assertThat(back.report(1, 2, 3).receiptEpochs()).containsExactly(1L);
        bench.run(700);

        assertThat(storedEpochs()).containsExactly(1L, 4L, 2L, 3L);
        assertThat(back.report(2, 3).receiptEpochs()).containsExactly(1L, 3L);
    }

    @Test
    void aReceiptNamesTheBootThatItAnswers() {
        swapForTheSpare();

        assertThat(spare.report(4).sent.getLast().getReceipts().getReceipts(0).getBootId())
                .isEqualTo(spare.bootId);
    }

    @Test
    void noCommandCarriesAReceiptForThemMeanwhile() {
        swapForTheSpare();
        serve(controller, 1);
        bench.run(50);

        assertThat(controller.commands().getLast().getEpoch()).isEqualTo(5);
        assertThat(controller.commands().getLast().getCommands(0).getStoredEpoch())
                .isLessThan(2);
    }

    @Test
    void aControllerThatComesBackWithNoRebootDoesNotVouchForTheSparesTime() {
        serve(controller, 1);
        controller.report(1);
        serve(spare, 1);
        serve(controller, 1);
        controller.report(3);
        bench.run(1_200);
        assertThat(bench.log())
                .flatExtracting(entry -> entry.getDeliveries().getFirstSinceBootList())
                .as("neither shows that a command was refused")
                .containsExactly(true, true);

        for (int report = 0; report < 2; report++) {
            assertThat(spare.send(firstOfBoot(2)).receiptEpochs()).isEmpty();
            bench.run(10);
        }
        bench.run(700);
        assertThat(storedEpochs()).containsExactly(1L, 3L, 2L);
    }

    @Test
    void norDoesALeaderThatWasCutOffWhileTheSpareServed() {
        serve(controller, 3);
        controller.report(3);
        bench.run(1_200);
        bench.node(2).cutOff = true;
        serve(spare, 1);
        serve(controller, 1);
        bench.run(3_000);
        bench.node(2).cutOff = false;
        bench.run(500);
        bench.elect(2);
        bench.run(500);
        controller.report(5);
        bench.run(1_200);

        assertThat(storedEpochs()).containsExactly(3L, 5L);
        assertThat(spare.send(firstOfBoot(4)).receiptEpochs()).isEmpty();
    }

    @Test
    void aClosedRecordIsStoredThoughTheOpenOneHasStoodInForIt() {
        serve(controller, 1);
        var record = DeliveryRecord.newBuilder()
                .setEpoch(1)
                .setCounters(Counters.newBuilder().setUpJ(1));
        controller.send(Report.newBuilder().setOpenRecord(record.setInForceMs(1_529)));
        bench.run(OpenRecords.PATIENCE_MILLIS + 500);
        spare.send(Report.newBuilder().setRecordsHeld(0));
        bench.run(1_200);

        for (int report = 0; report < 2; report++) {
            controller.send(Report.newBuilder().addRecords(record.setInForceMs(2_179)));
            assertThat(controller.receiptEpochs()).isEmpty();
            bench.run(10);
        }
        bench.run(700);

        assertThat(bench.log().stream().flatMap(entry -> entry.getDeliveries().getInForceMsList().stream()))
                .containsExactly(1_529, 2_179);
        assertThat(controller.send(Report.newBuilder().addRecords(record)).receiptEpochs())
                .containsExactly(1L);
    }

    @Test
    void aUnitCannotKeepItsOwnRecordOpenToChange() {
        serve(controller, 1);
        var record = DeliveryRecord.newBuilder()
                .setEpoch(1)
                .setCounters(Counters.newBuilder().setCutShort(true).setAsLastHeard(true));
        controller.send(Report.newBuilder().addRecords(record));
        bench.run(1_200);
        controller.report(1);
        bench.run(1_200);

        assertThat(storedEpochs()).containsExactly(1L);
    }

    @Test
    void aFullListWithABootForEachRecordIsStoredOnce() {
        serve(controller, 64);
        var report = Report.newBuilder();
        LongStream.rangeClosed(1, 64)
                .forEach(epoch -> report.mergeFrom(firstOfBoot(epoch).build()));
        for (int repeat = 0; repeat < 4; repeat++) {
            controller.send(report);
            bench.run(700);
        }

        assertThat(storedEpochs()).hasSize(64);
        assertThat(controller.receiptEpochs()).containsOnly(64L);
    }

    @Test
    void aRecordOfNoRevisionIsNotStoredAndHoldsUpNoTrueOne() {
        serve(controller, 2);
        var report = Report.newBuilder()
                .addRecords(DeliveryRecord.newBuilder().setEpoch(1).setRevision(20_000))
                .addRecords(DeliveryRecord.newBuilder().setEpoch(2));
        controller.send(report);
        bench.run(700);

        assertThat(storedEpochs()).containsExactly(2L);
        assertThat(controller.send(report).receiptEpochs()).containsExactly(2L);
    }

    /** After a restore the log cannot tell which revisions there were. */
    @Test
    void aFullJournalIsTakenAfterARestoreAndLittleMore() {
        int journal = 65_536;
        bench.tokenBase = 1_000;
        bench.elect(0);
        bench.run(500);
        serve(controller, 1);
        bench.node(0)
                .replica
                .hello(controller, Hello.newBuilder().addUnits("u0").build());
        int sent = 0;
        for (int round = 0; round < 1_400; round++) {
            for (int list = 0; list < 2; list++) {
                var report = Report.newBuilder();
                for (int i = 0; i < 64; i++, sent++) {
                    report.addRecordsBuilder().setEpoch(1 + sent / 1_000).setRevision(sent % 1_000);
                }
                controller.send(report);
                bench.run(300);
            }
        }

        assertThat(storedEpochs().size()).isBetween(journal, journal + 200);
    }
}
