package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.LoggedRecords;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Deliveries;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.settlement.wire.UnsealedEntry;

/**
 * A log entry that is not yet wholly in sealed segments. It is kept encoded, which is smaller and makes a snapshot
 * free of copying. Any thread may read it.
 */
final class Unsealed {
    /** A smaller revision is quickly parsed, so it has no head until one is needed. */
    private static final int SMALL_BYTES = 8 << 10;

    /** What lets a query pass over an entry's records without decoding them. */
    record Reach(long oldestStamp, BitSet slots) {}

    private static final Entry OF_RECORDS =
            Entry.newBuilder().setDeliveries(Deliveries.getDefaultInstance()).build();

    private final UnsealedEntry place;
    private final ByteString bytes;
    private final long seenMillis;
    private volatile @Nullable Entry head;
    private volatile @Nullable Reach reach;

    /** An entry from a snapshot comes without its head, since parsing them all would hold up the pool's thread. */
    Unsealed(UnsealedEntry place, ByteString bytes, long seenMillis, @Nullable Entry head) {
        this.place = place;
        this.bytes = bytes;
        this.seenMillis = seenMillis;
        this.head = head;
    }

    static Unsealed of(UnsealedEntry place, Entry entry, ByteString bytes, long nowMillis) {
        return new Unsealed(
                place, bytes, nowMillis, entry.hasDeliveries() || bytes.size() >= SMALL_BYTES ? headOf(entry) : null);
    }

    UnsealedEntry place() {
        return place;
    }

    ByteString bytes() {
        return bytes;
    }

    /** When this replica got it, which is no part of the replicated state. */
    long seenMillis() {
        return seenMillis;
    }

    Unsealed keepingTokenBase(long base) {
        return isAllocation() && !place.hasTokenBase()
                ? new Unsealed(place.toBuilder().setTokenBase(base).build(), bytes, seenMillis, head)
                : this;
    }

    /** Empty if it had nothing else. */
    Optional<Unsealed> withoutChanges(List<Long> versions) {
        if (!head().hasEnrolment()) {
            return Optional.of(this);
        }
        var left = Enrolment.newBuilder();
        head().getEnrolment().getChangesList().stream()
                .filter(change -> !versions.contains(change.getVersion()))
                .forEach(left::addChanges);
        ByteString encoded = Entry.newBuilder().setEnrolment(left).build().toByteString();
        return left.getChangesCount() == 0
                ? Optional.empty()
                : Optional.of(
                        new Unsealed(place.toBuilder().setLength(encoded.size()).build(), encoded, seenMillis, null));
    }

    boolean isAllocation() {
        return place.hasProposedUs();
    }

    /** Changes and alarms alone begin no record, so that a backup can still be restored into a pool that was only set up. */
    boolean waitsForARevision() {
        return place.getHorizonStamp() == Stamp.NONE && (head().hasEnrolment() || head().hasLedger());
    }

    Optional<AlarmEvent> alarmEvent() {
        try {
            return head().hasLedger() ? Optional.of(AlarmEvent.parseFrom(head().getLedger())) : Optional.empty();
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("an event that was encoded here does not parse", impossible);
        }
    }

    /** Whatever names a revision that does not exist is filed under the newest, so that it is sealed too. */
    long filedAt(long stamp) {
        return Math.min(stamp, place.getHorizonStamp());
    }

    long noticeFiledAt() {
        return filedAt(Stamp.of(head().getNotice().getEpoch(), 0));
    }

    /** The entry without its setpoints and records. */
    Entry head() {
        Entry known = head;
        if (known == null) {
            known = headOf(LoggedRecords.headOf(bytes).orElseGet(this::parse));
            head = known;
        }
        return known;
    }

    private static Entry headOf(Entry entry) {
        if (!entry.hasAllocation()) {
            return entry.hasDeliveries() ? OF_RECORDS : entry;
        }
        return entry.toBuilder()
                .setAllocation(
                        entry.getAllocation().toBuilder().clearSetpoints().clearEchoes())
                .build();
    }

    Reach reach() {
        Reach known = reach;
        if (known == null) {
            var records = LoggedRecords.in(bytes);
            var slots = new BitSet();
            Arrays.stream(records.slots()).forEach(slots::set);
            known = new Reach(Arrays.stream(records.stamps()).min().orElse(Long.MAX_VALUE), slots);
            reach = known;
        }
        return known;
    }

    private Entry parse() {
        try {
            return Entry.parseFrom(bytes);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("an entry that was applied here does not parse", impossible);
        }
    }
}
