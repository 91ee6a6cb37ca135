package tidewell.settlement.ledger;

import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Notices that sealing has stopped, whatever the cause, and bounds the memory that this costs. */
final class SealWatch {
    /** A cut is sealed in a second or two. */
    private static final long OVERDUE_MILLIS = 60_000;
    /** A snapshot carries all unsealed entries, and a new replica must still be able to take it. */
    private static final long MAX_UNSEALED_BYTES = 256 << 20;

    private final BooleanSupplier memoryIsShort;
    private long cutNumber;
    private long cutMillis;
    private volatile boolean overdue;
    private volatile long unsealedBytes;

    SealWatch(BooleanSupplier memoryIsShort) {
        this.memoryIsShort = memoryIsShort;
    }

    void look(LedgerBook book, long nowMillis) {
        long pending = book.pending().map(cut -> cut.cut().getNumber()).orElse(0L);
        if (pending != cutNumber) {
            cutNumber = pending;
            cutMillis = nowMillis;
        }
        overdue = pending != 0 && nowMillis - cutMillis > OVERDUE_MILLIS;
        unsealedBytes = book.unsealedBytes();
    }

    long unsealedBytes() {
        return unsealedBytes;
    }

    /** What was accepted is never dropped, so the only way to a bound is to accept no more. */
    boolean isFull() {
        return unsealedBytes > MAX_UNSEALED_BYTES || (overdue && memoryIsShort.getAsBoolean());
    }

    /** A backlog stops short of the bound, so that it costs no target. */
    boolean hasRoomForBacklog() {
        return unsealedBytes <= MAX_UNSEALED_BYTES / 2 && !isFull();
    }

    Optional<Trouble> trouble() {
        String action = "A majority of the replicas must store each segment: see their findings, disks and logs.";
        if (isFull()) {
            return Optional.of(
                    new Trouble(true, "targets are refused, since the unsealed record has filled its memory", action));
        }
        return overdue
                ? Optional.of(new Trouble(
                        true,
                        "the record is not being sealed, and targets will be refused once it has filled its memory",
                        action))
                : Optional.empty();
    }
}
