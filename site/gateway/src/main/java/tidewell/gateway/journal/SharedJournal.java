package tidewell.gateway.journal;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidewell.agent.Journal;
import tidewell.agent.MemoryJournal;
import tidewell.protocol.unit.DeliveryRecord;

/**
 * The journals of all a gateway's units, the batteries that may have a load, and what it must wait for. A sync for each record would take too long, so a
 * change only goes into memory, and {@link #flush} writes all of them with one sync, on another thread. The gateway sends
 * no report and no load until what it rests on has been written. All calls come from the gateway's thread.
 */
public final class SharedJournal {
    /** The {@code revertMillis} of a load whose timer was not kept. No timer is so short. */
    public static final int UNKNOWN_TIMER = 1;

    /** Of each unit: over half an hour of commands at the highest rate. */
    private static final int MAX_RECORDS = 4_096;

    /** Of all units, which is about 200 MB of memory. */
    private static final int MAX_ALL_RECORDS = 1_000_000;

    private static final long LEAST_REWRITTEN_BYTES = 64 << 20;
    private static final int RETRY_MILLIS = 1_000;

    private static final int OPEN = 1;
    private static final int TOKEN = 2;
    private static final int RECORD = 3;
    private static final int NOTE = 4;
    private static final int FORGET = 5;
    private static final int LOAD = 8;
    private static final int NO_LOAD = 9;
    private static final int COUNTDOWN = 10;
    private static final int TIME = 11;

    // Only in version 1.
    private static final int LOADED = 6;
    private static final int RELEASED = 7;

    /** No battery has this id. */
    private static final String WHOLE_API = "";

    /** Only the wall clock outlives a reboot. If it is set back, no wait grows by that. */
    private record Countdown(long fromMillis, long millis) {
        long leftMillis(long wallMillis) {
            return Math.clamp(fromMillis + millis - wallMillis, 0, millis);
        }
    }

    public record Name(String pool, String unit) {}

    private interface Entry {
        void write(DataOutputStream out) throws IOException;
    }

    private final Store store;
    private final Executor disk;
    private final Executor thread;
    private final LongSupplier wallMillis;
    private final Consumer<String> complaints;
    private final Map<Name, Account> accounts = new LinkedHashMap<>();
    private final Map<String, LoadEntry> loads = new LinkedHashMap<>();
    private final Map<String, Countdown> countdowns = new HashMap<>();
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private final DataOutputStream entries = new DataOutputStream(unwritten);

    /** Of the flush that will have what is changed now, and of the last that has been written. */
    private long mark = 1;

    private long durableMark;
    private long stoodMillis;
    private long records;
    private long storedBytes;
    private long rewriteAtBytes;
    private long retryMillis = Long.MIN_VALUE;
    private boolean writing;
    private boolean failed;

    /** @param thread the gateway's */
    public SharedJournal(
            Store store, Executor disk, Executor thread, LongSupplier wallMillis, Consumer<String> complaints)
            throws IOException {
        this.wallMillis = wallMillis;
        this.store = store;
        this.disk = disk;
        this.thread = thread;
        this.complaints = complaints;
        var numbered = new ArrayList<Account>();
        for (byte[] batch : store.read()) {
            var in = new DataInputStream(new ByteArrayInputStream(batch));
            while (in.available() > 0) {
                replay(in, numbered);
            }
        }
    }

    private void replay(DataInputStream in, List<Account> numbered) throws IOException {
        switch (in.readByte()) {
            case OPEN -> numbered.add(account(new Name(in.readUTF(), in.readUTF())));
            case TOKEN -> numbered.get(in.readInt()).saveToken(in.readLong());
            case RECORD -> numbered.get(in.readInt()).append(DeliveryRecord.parseDelimitedFrom(in));
            case NOTE -> numbered.get(in.readInt()).note(DeliveryRecord.parseDelimitedFrom(in));
            case FORGET -> numbered.get(in.readInt()).forgetThrough(in.readLong());
            case LOAD -> loads.put(in.readUTF(), LoadEntry.read(in));
            case NO_LOAD -> loads.remove(in.readUTF());
            case COUNTDOWN -> countdowns.put(in.readUTF(), new Countdown(in.readLong(), in.readLong()));
            case TIME -> stoodMillis = Math.max(0, wallMillis.getAsLong() - in.readLong());
            case LOADED -> loads.put(in.readUTF(), LoadEntry.unknown(UNKNOWN_TIMER));
            // It is owed nothing, but readings may still show its load.
            case RELEASED -> loads.put(in.readUTF(), LoadEntry.unknown(0));
            default -> throw new IOException("it has an entry of a newer release");
        }
        // The first flush writes everything anew.
        unwritten.reset();
    }

    /** Tokens and stamps mean something in one pool only. */
    public Account account(Name name) {
        Account account = accounts.get(name);
        if (account == null) {
            account = new Account(name, accounts.size());
            accounts.put(name, account);
            account.writeName();
        }
        return account;
    }

    public Set<Name> names() {
        return Set.copyOf(accounts.keySet());
    }

    /** The batteries that may have a load, by the maker's ids. */
    public Map<String, LoadEntry> loads() {
        return Collections.unmodifiableMap(loads);
    }

    /** From its last write until it was opened. Version 1 does not say. */
    public long stoodMillis() {
        return stoodMillis;
    }

    public void keepLoad(String id, LoadEntry load) {
        loads.put(id, load);
        write(id, load);
    }

    private void write(String id, LoadEntry load) {
        add(LOAD, out -> {
            out.writeUTF(id);
            load.write(out);
        });
    }

    public void forgetLoad(String id) {
        loads.remove(id);
        add(NO_LOAD, out -> out.writeUTF(id));
    }

    /** How long it takes until that battery has saved up all the writes that it can. */
    public long writesFullInMillis(String id) {
        return leftMillis(id);
    }

    public void keepWrites(String id, long fullInMillis) {
        countDown(id, fullInMillis);
    }

    /** How long the API still takes no request. */
    public long pausedForMillis() {
        return leftMillis(WHOLE_API);
    }

    public void keepPause(long millis) {
        countDown(WHOLE_API, millis);
    }

    private long leftMillis(String id) {
        Countdown countdown = countdowns.get(id);
        return countdown == null ? 0 : countdown.leftMillis(wallMillis.getAsLong());
    }

    private void countDown(String id, long millis) {
        var countdown = new Countdown(wallMillis.getAsLong(), millis);
        countdowns.put(id, countdown);
        write(id, countdown);
    }

    private void write(String id, Countdown countdown) {
        add(COUNTDOWN, out -> {
            out.writeUTF(id);
            out.writeLong(countdown.fromMillis());
            out.writeLong(countdown.millis());
        });
    }

    private void add(int kind, Entry entry) {
        try {
            entries.writeByte(kind);
            entry.write(entries);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    /** Names all changes until now. */
    public long mark() {
        return mark;
    }

    public boolean isDurable(long changes) {
        return durableMark >= changes;
    }

    public boolean isWriting() {
        return writing;
    }

    /** Not while it is writing. The task follows the write, even one that fails, since records must get out from a full disk too. */
    public void flush(long nowMillis, Runnable then) {
        boolean anew = failed || storedBytes >= rewriteAtBytes;
        if (failed ? nowMillis < retryMillis : !anew && unwritten.size() == 0) {
            durableMark = failed ? durableMark : mark++;
            unwritten.reset();
            then.run();
            return;
        } else if (anew) {
            unwritten.reset();
            accounts.values().forEach(Account::writeAll);
            loads.forEach(this::write);
            countdowns.values().removeIf(countdown -> countdown.leftMillis(wallMillis.getAsLong()) == 0);
            countdowns.forEach(this::write);
        }
        add(TIME, out -> out.writeLong(wallMillis.getAsLong()));
        byte[] batch = unwritten.toByteArray();
        unwritten.reset();
        long flushed = mark++;
        writing = true;
        retryMillis = nowMillis + RETRY_MILLIS;
        storedBytes = (anew ? 0 : storedBytes) + batch.length;
        rewriteAtBytes = anew ? Math.max(LEAST_REWRITTEN_BYTES, 2 * storedBytes) : rewriteAtBytes;
        disk.execute(() -> {
            boolean written = write(batch, anew);
            thread.execute(() -> {
                writing = false;
                failed = !written;
                durableMark = written ? flushed : durableMark;
                then.run();
            });
        });
    }

    private boolean write(byte[] batch, boolean anew) {
        try {
            if (anew) {
                store.replace(batch);
            } else {
                store.append(batch);
            }
            return true;
        } catch (IOException failure) {
            complaints.accept("the journal cannot be written, so commands are refused: " + failure);
            return false;
        }
    }

    /** One unit's journal in one pool. */
    public final class Account implements Journal {
        private final Name name;
        private final int number;
        private final MemoryJournal memory = new MemoryJournal(Integer.MAX_VALUE);
        private long tokenMark;

        private Account(Name name, int number) {
            this.name = name;
            this.number = number;
        }

        private void writeName() {
            add(OPEN, out -> {
                out.writeUTF(name.pool());
                out.writeUTF(name.unit());
            });
        }

        private void writeAll() {
            writeName();
            write(TOKEN, out -> out.writeLong(token()));
            records().forEach(record -> write(RECORD, record::writeDelimitedTo));
            noted().ifPresent(note -> write(NOTE, note::writeDelimitedTo));
        }

        private void write(int kind, Entry entry) {
            add(kind, out -> {
                out.writeInt(number);
                entry.write(out);
            });
        }

        /** Whether it has a record, or the note of one, that its pool may lack. */
        public boolean owes() {
            return !records().isEmpty()
                    || noted().filter(note -> note.getEpoch() != 0).isPresent();
        }

        public boolean isTokenDurable() {
            return isDurable(tokenMark);
        }

        @Override
        public long token() {
            return memory.token();
        }

        @Override
        public void saveToken(long token) {
            memory.saveToken(token);
            tokenMark = mark;
            write(TOKEN, out -> out.writeLong(token));
        }

        @Override
        public int room() {
            return failed || records >= MAX_ALL_RECORDS
                    ? 0
                    : MAX_RECORDS - memory.records().size();
        }

        @Override
        public void append(DeliveryRecord record) {
            memory.append(record);
            records++;
            write(RECORD, record::writeDelimitedTo);
        }

        @Override
        public void note(DeliveryRecord soFar) {
            memory.note(soFar);
            if (!writing || unwritten.size() < LEAST_REWRITTEN_BYTES) {
                write(NOTE, soFar::writeDelimitedTo);
            }
        }

        @Override
        public Optional<DeliveryRecord> noted() {
            return memory.noted();
        }

        @Override
        public Collection<DeliveryRecord> records() {
            return memory.records();
        }

        @Override
        public void forgetThrough(long stamp) {
            int before = memory.records().size();
            memory.forgetThrough(stamp);
            if (memory.records().size() < before) {
                records -= before - memory.records().size();
                write(FORGET, out -> out.writeLong(stamp));
            }
        }
    }
}
