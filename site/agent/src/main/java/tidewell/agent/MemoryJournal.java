package tidewell.agent;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;

/** A journal that outlives its agent but not its process, for simulations and tests. */
public final class MemoryJournal implements Journal {
    private final int capacity;
    private final ArrayDeque<DeliveryRecord> records = new ArrayDeque<>(4);
    private long token;
    private @Nullable DeliveryRecord noted;

    public MemoryJournal(int capacity) {
        this.capacity = capacity;
    }

    @Override
    public long token() {
        return token;
    }

    @Override
    public void saveToken(long token) {
        this.token = token;
    }

    @Override
    public int room() {
        return capacity - records.size();
    }

    @Override
    public void append(DeliveryRecord record) {
        if (room() <= 0) {
            throw new IllegalStateException("the journal is full");
        }
        records.addLast(record);
        noted = null;
    }

    @Override
    public void note(DeliveryRecord soFar) {
        noted = soFar;
    }

    @Override
    public Optional<DeliveryRecord> noted() {
        return Optional.ofNullable(noted);
    }

    @Override
    public Collection<DeliveryRecord> records() {
        return records;
    }

    @Override
    public void forgetThrough(long stamp) {
        while (!records.isEmpty() && stampOf(records.getFirst()) <= stamp) {
            records.removeFirst();
        }
    }

    static long stampOf(DeliveryRecord record) {
        return Stamp.of(record.getEpoch(), record.getRevision());
    }
}
