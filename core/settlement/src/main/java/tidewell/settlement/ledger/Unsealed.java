package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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
    /** A smaller entry is quickly parsed, so it has no gist until one is needed. */
    static final int SMALL_BYTES = 8 << 10;

    /**
     * What lets a query pass over an entry without parsing it.
     *
     * @param head the entry without its setpoints and records
     * @param oldestStamp of its records
     * @param slots of its records
     */
    record Gist(Entry head, long oldestStamp, BitSet slots) {
        static Gist of(Entry entry) {
            var head = entry.toBuilder();
            if (entry.hasAllocation()) {
                head.getAllocationBuilder().clearSetpoints().clearEchoes();
            }
            Deliveries records = entry.getDeliveries();
            var slots = new BitSet();
            long oldestStamp = Long.MAX_VALUE;
            for (int i = 0; i < records.getSlotsCount(); i++) {
                slots.set(records.getSlots(i));
                oldestStamp = Math.min(oldestStamp, records.getStamps(i));
            }
            return new Gist(head.clearDeliveries().build(), oldestStamp, slots);
        }
    }

    private final UnsealedEntry place;
    private final ByteString bytes;
    private final long seenMillis;
    private volatile @Nullable Gist gist;

    /** An entry from a snapshot comes without its gist, since parsing them all would hold up the pool's thread. */
    Unsealed(UnsealedEntry place, ByteString bytes, long seenMillis, @Nullable Gist gist) {
        this.place = place;
        this.bytes = bytes;
        this.seenMillis = seenMillis;
        this.gist = gist;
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
                ? new Unsealed(place.toBuilder().setTokenBase(base).build(), bytes, seenMillis, gist)
                : this;
    }

    /** Empty if it had nothing else. */
    Optional<Unsealed> withoutChanges(List<Long> versions) {
        if (!gist().head().hasEnrolment()) {
            return Optional.of(this);
        }
        var left = Enrolment.newBuilder();
        gist().head().getEnrolment().getChangesList().stream()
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
        return place.getHorizonStamp() == Stamp.NONE
                && (gist().head().hasEnrolment() || gist().head().hasLedger());
    }

    Optional<AlarmEvent> alarmEvent() {
        Entry head = gist().head();
        try {
            return head.hasLedger() ? Optional.of(AlarmEvent.parseFrom(head.getLedger())) : Optional.empty();
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("an event that was encoded here does not parse", impossible);
        }
    }

    /** Whatever names a revision that does not exist is filed under the newest, so that it is sealed too. */
    long filedAt(long stamp) {
        return Math.min(stamp, place.getHorizonStamp());
    }

    long noticeFiledAt() {
        return filedAt(Stamp.of(gist().head().getNotice().getEpoch(), 0));
    }

    Gist gist() {
        Gist known = gist;
        if (known == null) {
            known = Gist.of(parse());
            gist = known;
        }
        return known;
    }

    Entry parse() {
        try {
            return Entry.parseFrom(bytes);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("an entry that was applied here does not parse", impossible);
        }
    }
}
