package tidewell.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

class FileJournalTest {
    @TempDir
    Path folder;

    private static DeliveryRecord record(int epoch) {
        return DeliveryRecord.newBuilder()
                .setEpoch(epoch)
                .setRevision(3)
                .setDeliveredW(-100 * epoch)
                .setInForceMs(2_000)
                .setFirstSinceBoot(epoch == 1)
                .build();
    }

    private Path file() {
        return folder.resolve("journal");
    }

    private FileJournal open() throws IOException {
        return FileJournal.open(file(), 10);
    }

    @Test
    void keepsTheTokenAndTheUnacknowledgedRecords() throws IOException {
        FileJournal journal = open();
        journal.saveToken(1L << 40);
        journal.append(record(1));
        journal.append(record(2));
        assertThat(open().records()).containsExactly(record(1), record(2));

        journal.forgetThrough(Stamp.of(1, 3));
        journal.append(record(3));
        assertThat(open().records()).containsExactly(record(2), record(3));
        assertThat(open().token()).isEqualTo(1L << 40);
        assertThat(open().room()).isEqualTo(8);
    }

    @Test
    void aReceiptFromTheFutureForgetsNoLaterRecord() throws IOException {
        FileJournal journal = open();
        journal.append(record(1));
        journal.forgetThrough(Stamp.of(99, 0));
        journal.append(record(2));
        journal.append(record(3));
        assertThat(open().records()).containsExactly(record(2), record(3));
    }

    @Test
    void onlyAppendsUntilTheFileIsMostlyStale() throws IOException {
        FileJournal journal = open();
        journal.saveToken(7);
        int rewrites = 0;
        for (int epoch = 1; epoch <= 100; epoch++) {
            byte[] before = Files.readAllBytes(file());
            journal.forgetThrough(Stamp.of(Math.max(0, epoch - 2), 3));
            journal.append(record(epoch));
            byte[] after = Files.readAllBytes(file());
            rewrites += Arrays.equals(before, Arrays.copyOf(after, before.length)) ? 0 : 1;
            assertThat(after.length).isLessThan(600);
            assertThat(open().records()).containsExactlyElementsOf(journal.records());
        }
        assertThat(rewrites).isBetween(5, 10);
        assertThat(open().token()).isEqualTo(7);
    }

    @Test
    void aPowerCutAtAnyByteOfAWriteLosesOnlyThatWrite() throws IOException {
        FileJournal journal = open();
        journal.append(record(1));
        int before = (int) Files.size(file());
        journal.append(record(2));
        byte[] whole = Files.readAllBytes(file());
        for (int written = before; written < whole.length; written++) {
            for (int length : new int[] {written, whole.length}) {
                Files.write(file(), Arrays.copyOf(Arrays.copyOf(whole, written), length));
                open().append(record(3));
                assertThat(open().records()).containsExactly(record(1), record(3));
            }
        }
    }

    @Test
    void theFirstRecordWithCountersConvertsTheFileAndAPowerCutLosesOnlyTheLastWrite() throws IOException {
        var counters = Counters.newBuilder()
                .setStartClockMs(1L << 40)
                .setUpJ(-1)
                .setDownJ(2)
                .setFallUpJ(3)
                .setFallDownJ(4)
                .setBridged(true);
        DeliveryRecord counted = record(2).toBuilder().setCounters(counters).build();
        FileJournal journal = PoolJournals.open(file(), "north", 10).current();
        journal.saveToken(7);
        journal.append(record(1));
        journal.append(counted);
        int before = (int) Files.size(file());
        journal.append(record(3));
        byte[] whole = Files.readAllBytes(file());

        assertThat(open().records()).containsExactly(record(1), counted, record(3));
        for (int written = before; written < whole.length; written++) {
            Files.write(file(), Arrays.copyOf(whole, written));
            open().append(record(4));
            assertThat(open().records()).containsExactly(record(1), counted, record(4));
        }
        assertThat(open().token()).isEqualTo(7);
        assertThat(open().pool()).isEqualTo("north");
    }

    @Test
    void theFirstRecordWithADoubtConvertsTheFile() throws IOException {
        var counters = Counters.newBuilder().setUpJ(9);
        DeliveryRecord counted = record(1).toBuilder().setCounters(counters).build();
        DeliveryRecord certain =
                record(2).toBuilder().setCounters(counters.setDoubtJ(0)).build();
        DeliveryRecord noted =
                record(3).toBuilder().setCounters(counters.setDoubtJ(-1)).build();
        open().append(counted);
        FileJournal journal = open();
        journal.append(certain);
        journal.note(noted);
        journal.saveToken(1);

        assertThat(open().records()).containsExactly(counted, certain);
        assertThat(open().noted()).contains(noted);
    }

    @Test
    void soDoesTheFirstWithFlags() throws IOException {
        DeliveryRecord doubted = record(1).toBuilder()
                .setCounters(Counters.newBuilder().setDoubtJ(-1))
                .build();
        DeliveryRecord flagged = record(2).toBuilder()
                .setCounters(Counters.newBuilder().setFlags(10))
                .build();
        FileJournal journal = open();
        List.of(doubted, flagged, record(3)).forEach(journal::append);

        assertThat(open().records()).containsExactly(doubted, flagged, record(3));
    }

    @Test
    void theLastNoteIsKeptThroughRewritesUntilARecordFollows() throws IOException {
        FileJournal journal = open();
        journal.append(record(1));
        for (int joules = 1; joules <= 40; joules++) {
            DeliveryRecord note = (joules % 2 == 0 ? record(2).toBuilder() : DeliveryRecord.newBuilder())
                    .setCounters(Counters.newBuilder().setFallUpJ(joules))
                    .build();
            journal.note(note);
            journal.saveToken(joules);
            assertThat(open().noted()).contains(note);
            assertThat(open().records()).containsExactly(record(1));
            assertThat(Files.size(file())).isLessThan(1_000);
        }
        DeliveryRecord cutShort = record(2).toBuilder()
                .setCounters(Counters.newBuilder().setCutShort(true))
                .build();
        journal.append(cutShort);

        assertThat(open().noted()).isEmpty();
        assertThat(open().records()).containsExactly(record(1), cutShort);
    }

    @Test
    void refusesDamageAndOtherFiles() throws IOException {
        FileJournal journal = open();
        journal.append(record(1));
        journal.append(record(2));
        byte[] bytes = Files.readAllBytes(file());
        bytes[bytes.length / 2] ^= 1;
        Files.write(file(), bytes);
        assertThatIOException().isThrownBy(this::open).withMessageContaining("is damaged at byte 56");

        Files.writeString(file(), "notes");
        assertThatIOException().isThrownBy(this::open).withMessageContaining("is not a journal");
    }
}
