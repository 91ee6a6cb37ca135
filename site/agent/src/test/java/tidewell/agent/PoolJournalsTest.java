package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.ShardHolders;
import tidewell.protocol.unit.Welcome;

/** Each test begins with a journal that 0.4.0 wrote, with three records that have no receipt. */
class PoolJournalsTest {
    @TempDir
    Path folder;

    @BeforeEach
    void copyTheSample() throws IOException {
        Files.copy(Path.of("src/test/resources/0.4.0.journal"), folder.resolve("journal"));
    }

    private PoolJournals open(String pool) throws IOException {
        return PoolJournals.open(folder.resolve("journal"), pool, 10);
    }

    private static void assertWhole(FileJournal journal) {
        assertThat(journal.token()).isEqualTo(1L << 40);
        assertThat(journal.records())
                .extracting(
                        DeliveryRecord::getEpoch,
                        DeliveryRecord::getRevision,
                        DeliveryRecord::getDeliveredW,
                        DeliveryRecord::getInForceMs)
                .containsExactly(tuple(2L, 3, -200, 2_000), tuple(3L, 3, -300, 2_000), tuple(4L, 3, -400, 2_000));
    }

    @Test
    void aReleasedJournalOpensWholeAndBecomesThatOfItsFirstPool() throws IOException {
        assertWhole(FileJournal.open(folder.resolve("journal"), 10));
        assertWhole(open("north").current());
        assertWhole(open("north").current());
        assertThat(open("north").current().pool()).isEqualTo("north");
        assertThat(open("north").owed()).isEmpty();
    }

    @Test
    @Timeout(60)
    void aRecordThatWasOpenAtTheMoveIsOwed() throws IOException, InterruptedException {
        open("north");
        open("south").current().note(DeliveryRecord.newBuilder().setEpoch(1).build());
        while (FileJournal.open(folder.resolve("journal"), 10).noted().isEmpty()) {
            Thread.sleep(1);
        }

        assertThat(open("north").owed()).extracting(FileJournal::pool).containsExactly("south");
    }

    @Test
    void eachPoolSeesOnlyItsOwnTokenAndRecords() throws IOException {
        open("north");
        PoolJournals moved = open("south");
        assertThat(moved.current().token()).isZero();
        assertThat(moved.current().records()).isEmpty();
        assertWhole(moved.owed().getFirst());
        moved.current().append(DeliveryRecord.newBuilder().setEpoch(1).build());

        assertThat(open("east").owed()).extracting(FileJournal::pool).containsExactly("north", "south");
        assertWhole(open("north").current());
        assertThat(open("north").owed()).extracting(FileJournal::pool).containsExactly("south");
    }

    @Test
    void aPowerCutBetweenTheStepsOfAMoveLosesNothing() throws IOException {
        open("north");
        open("south");
        Files.delete(folder.resolve("journal"));
        assertWhole(open("north").current());
    }

    @Test
    void theFormerPoolGetsItsRecordsAndIsNotObeyed() throws IOException {
        open("north");
        FileJournal owed = open("south").owed().getFirst();
        var timed = new Inverter() {
            @Override
            public void steer(int setpointWatts) {
                throw new AssertionError("the former pool has steered it");
            }

            @Override
            public int revertMillis() {
                return 17_000;
            }

            @Override
            public double deliveredJoules() {
                return 0;
            }

            @Override
            public void read(Report.Builder report) {}
        };
        var unit = DirectUnit.handingIn("u1", timed, owed, () -> 0);
        unit.receive(Downlink.newBuilder()
                .setWelcome(Welcome.newBuilder()
                        .addShards(ShardHolders.getDefaultInstance())
                        .addUnits(Admission.newBuilder().setUnit("u1").setSlot(0)))
                .build());
        Report report = unit.report().orElseThrow().getReports(0);
        assertThat(report.getRecordsCount()).isEqualTo(3);
        assertThat(report.getWithdrawn()).isTrue();
        assertThat(report.getRevertMs()).isEqualTo(17_000);
        assertThat(unit.drained()).isFalse();

        var command = Command.newBuilder()
                .setBootId(report.getBootId())
                .setApplyByMs(1_000)
                .setHoldMs(1_000)
                .setStoredEpoch(5);
        unit.receive(Downlink.newBuilder()
                .setCommands(
                        Commands.newBuilder().setToken(1L << 40).setEpoch(9).addCommands(command))
                .build());
        assertThat(unit.drained()).isTrue();
        owed.compact();
        assertThat(open("south").owed()).isEmpty();
        assertThat(open("north").current().token()).isEqualTo(1L << 40);
    }
}
