package tidewell.verification.node;

import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import tidewell.agent.Journal;
import tidewell.agent.MemoryJournal;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;

/** A unit's journal for one pool, which tells the books of each record and each receipt. */
final class Diary implements Journal {
    private static final int RECORDS = 1_000;

    private final Journal kept = new MemoryJournal(RECORDS);
    private final Home home;
    private final Books books;
    private final boolean takesNotes;

    Diary(Home home, Books books, boolean takesNotes) {
        this.home = home;
        this.books = books;
        this.takesNotes = takesNotes;
    }

    boolean owes() {
        return !records().isEmpty()
                || noted().filter(note -> note.getEpoch() != 0).isPresent();
    }

    @Override
    public void append(DeliveryRecord record) {
        home.town.count("delivery records");
        commandOf(record).record = record;
        kept.append(record);
    }

    @Override
    public void forgetThrough(long stamp) {
        records().stream()
                .filter(record -> stampOf(record) <= stamp)
                .forEach(record -> commandOf(record).receiptMicros = home.town.timeline.nowMicros());
        kept.forgetThrough(stamp);
    }

    private Books.Sent commandOf(DeliveryRecord record) {
        return Objects.requireNonNull(books.commands.get(new Books.Key(home.name, stampOf(record))));
    }

    private static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }

    @Override
    public void note(DeliveryRecord soFar) {
        if (takesNotes) {
            kept.note(soFar);
        }
    }

    @Override
    public Optional<DeliveryRecord> noted() {
        return kept.noted();
    }

    @Override
    public long token() {
        return kept.token();
    }

    @Override
    public void saveToken(long token) {
        kept.saveToken(token);
    }

    @Override
    public int room() {
        return kept.room();
    }

    @Override
    public Collection<DeliveryRecord> records() {
        return kept.records();
    }
}
