package tidewell.simulator;

import java.util.Collection;
import java.util.Optional;
import java.util.function.Consumer;
import tidewell.agent.Journal;
import tidewell.protocol.unit.DeliveryRecord;

/** Shows the history each record as it is made, whatever becomes of it afterwards. */
record WatchedJournal(Journal journal, Consumer<DeliveryRecord> watcher) implements Journal {
    @Override
    public void append(DeliveryRecord record) {
        journal.append(record);
        watcher.accept(record);
    }

    @Override
    public void note(DeliveryRecord soFar) {
        journal.note(soFar);
    }

    @Override
    public Optional<DeliveryRecord> noted() {
        return journal.noted();
    }

    @Override
    public long token() {
        return journal.token();
    }

    @Override
    public void saveToken(long token) {
        journal.saveToken(token);
    }

    @Override
    public int room() {
        return journal.room();
    }

    @Override
    public Collection<DeliveryRecord> records() {
        return journal.records();
    }

    @Override
    public void forgetThrough(long stamp) {
        journal.forgetThrough(stamp);
    }
}
