package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Orders;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Order;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.wire.Bookkeeping;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.LedgerState;
import tidewell.settlement.wire.Restoration;
import tidewell.settlement.wire.Seal;
import tidewell.settlement.wire.SigningKey;
import tidewell.settlement.wire.UnsealedEntry;

/**
 * The ledger's replicated state: the newest seal, and the entries that follow it. Only the log changes it, and its
 * size does not depend on the pool's age.
 */
final class LedgerBook {
    private static final int FORMAT = 1;
    private static final int HEADER_CHUNKS = 3;
    private static final int CHUNK_BYTES = 1 << 20;

    /** A cut that is not sealed yet, with the position and the roster that it found. */
    record Pending(Cut cut, long position, LedgerRoster roster) {}

    private final String pool;
    private final List<Unsealed> entries = new ArrayList<>();
    private LedgerMargins margins = LedgerMargins.NONE;
    private int commonFormat;
    private volatile RecentAlarms alarms = RecentAlarms.NONE;
    private LedgerRoster roster = LedgerRoster.EMPTY;
    private @Nullable SigningKey key;
    private long logId;
    private @Nullable Pending pending;
    private Link head;
    private Seal headSeal = Seal.getDefaultInstance();
    private Restoration restoration = Restoration.getDefaultInstance();
    private long headPosition;
    private long position;
    private long lastStamp;
    private long unsealedBytes;

    LedgerBook(String pool) {
        this.pool = pool;
        this.head = Link.origin(pool);
    }

    void apply(Entry entry, ByteString bytes, long nowMillis) {
        switch (entry.getKindCase()) {
            case ENROLMENT -> {
                if (lastStamp > head.throughStamp()
                        || EnergySchedule.beginsSooner(
                                roster.settings(), entry.getEnrolment().getSettings())) {
                    roster.termsEndedBy(entry.getEnrolment(), lastStamp)
                            .ifPresent(ended -> margins = margins.with(ended));
                }
                keep(entry.getEnrolment().getChangesList(), nowMillis);
                long base = tokenBase();
                roster = roster.with(entry.getEnrolment());
                // What was logged under an older format is replayed as that format had it.
                if (tokenBase() != base && commonFormat >= Segment.COUNTED_FORMAT) {
                    entries.replaceAll(unsealed -> unsealed.keepingTokenBase(base));
                }
            }
            case ALLOCATION -> {
                lastStamp = Revisions.stamp(entry.getAllocation());
                keep(entry, bytes, nowMillis);
                Order order = entry.getAllocation().getOrder();
                if (lastStamp == Stamp.of(order.getNumber(), 0)
                        && !roster.settings().hasShard()) {
                    keep(
                            List.of(Orders.asChange(order).toBuilder()
                                    .setTimeInDoubt(entry.getAllocation().getTimeInDoubt())
                                    .build()),
                            nowMillis);
                }
            }
            case DELIVERIES, NOTICE -> keep(entry, bytes, nowMillis);
            case UNREAD -> roster = roster.withStated(entry.getUnread());
            case LEDGER -> apply(parse(entry.getLedger()), nowMillis);
            default -> {}
        }
    }

    /** They wait for their cut as an enrolment that has nothing else. */
    private void keep(List<Change> changes, long nowMillis) {
        if (!changes.isEmpty()) {
            Entry entry = Entry.newBuilder()
                    .setEnrolment(Enrolment.newBuilder().addAllChanges(changes))
                    .build();
            keep(entry, entry.toByteString(), nowMillis);
        }
    }

    private void keep(Entry entry, ByteString bytes, long nowMillis) {
        var place = UnsealedEntry.newBuilder()
                .setPosition(position++)
                .setHorizonStamp(lastStamp)
                .setLength(bytes.size());
        if (entry.hasAllocation()) {
            place.setProposedUs(entry.getAllocation().getProposedUs());
        }
        entries.add(Unsealed.of(place.build(), entry, bytes, nowMillis));
        unsealedBytes += bytes.size();
    }

    /** A step may be proposed twice, or by two coordinators. The first holds. */
    private void apply(Bookkeeping step, long nowMillis) {
        if (step.hasKey() && key == null) {
            takeKey(step.getKey());
        } else if (step.hasCut() && pending == null && step.getCut().getNumber() == head.number() + 1) {
            pending = new Pending(step.getCut(), position, roster);
            margins = margins.cutThrough(step.getCut().getThroughStamp());
        } else if (step.hasRollCall()) {
            margins = margins.with(step.getRollCall(), lastStamp);
        } else if (step.hasAlarms()) {
            step.getAlarms().getEventsList().forEach(event -> keepIfNews(event, nowMillis));
        } else if (step.hasCommonFormat()) {
            commonFormat = Math.max(commonFormat, step.getCommonFormat());
        } else if (step.hasRestoration() && isBlank()) {
            restoration = step.getRestoration();
            dropChanges(restoration.getSealedChangesList());
            alarms = restoration.hasAlarm() ? alarms.with(restoration.getAlarm()) : alarms;
            headSeal = Seal.newBuilder()
                    .setLink(restoration.getLink())
                    .addAllShards(restoration.getShardsList())
                    .addAllPagePlaces(restoration.getPagePlacesList())
                    .build();
            head = Link.parse(headSeal.getLink());
            lastStamp = head.throughStamp();
        } else if (step.hasSeal() && pending != null) {
            Link link = Link.parse(step.getSeal().getLink());
            if (link.number() == pending.cut().getNumber()) {
                head = link;
                headSeal = step.getSeal();
                headPosition = pending.position();
                pending = null;
                margins = margins.sealedThrough(head.throughStamp());
                entries.removeIf(entry -> entry.place().getPosition() < headPosition
                        && entry.place().getHorizonStamp() <= head.throughStamp());
                countBytes();
            }
        }
    }

    /** It waits for its cut as a ledger's entry that holds just the event. */
    private void keepIfNews(AlarmEvent event, long nowMillis) {
        RecentAlarms after = alarms.with(event.getAlarm());
        if (!after.equals(alarms)) {
            alarms = after;
            Entry entry = Entry.newBuilder().setLedger(event.toByteString()).build();
            keep(entry, entry.toByteString(), nowMillis);
        }
    }

    Optional<Entry> lastUnsealedRevision() {
        return entries.reversed().stream()
                .filter(Unsealed::isAllocation)
                .findFirst()
                .map(entry -> entry.head());
    }

    /** For any thread. */
    RecentAlarms alarms() {
        return alarms;
    }

    private void dropChanges(List<Long> versions) {
        List<Unsealed> left = entries.stream()
                .flatMap(entry -> entry.withoutChanges(versions).stream())
                .toList();
        entries.clear();
        entries.addAll(left);
        countBytes();
    }

    long bytesSinceLastRevision() {
        return entries.reversed().stream()
                .takeWhile(entry -> !entry.isAllocation())
                .mapToLong(entry -> entry.bytes().size())
                .sum();
    }

    private void countBytes() {
        unsealedBytes =
                entries.stream().mapToLong(entry -> entry.bytes().size()).sum();
    }

    /** The pool has no record of its own yet, so it can take over that of a backup. */
    boolean isBlank() {
        return lastStamp == Stamp.NONE && head.number() == 0 && pending == null && restoration.getTokenBase() == 0;
    }

    Restoration restoration() {
        return restoration;
    }

    long tokenBase() {
        return Math.max(restoration.getTokenBase(), roster.settings().getLeap());
    }

    long epochBase() {
        return Math.max(restoration.getEpochBase(), roster.settings().getLeap());
    }

    Link head() {
        return head;
    }

    LedgerRoster roster() {
        return roster;
    }

    Optional<SigningKey> key() {
        return Optional.ofNullable(key);
    }

    /** Each founding draws a key, and this follows from it. It is 0 until that is committed. */
    long logId() {
        return logId;
    }

    private void takeKey(@Nullable SigningKey drawn) {
        key = drawn;
        logId = drawn == null ? 0 : Hash.of(drawn.getPublicKey().toByteArray()).first() | 1;
    }

    Optional<Pending> pending() {
        return Optional.ofNullable(pending);
    }

    long position() {
        return position;
    }

    long unsealedBytes() {
        return unsealedBytes + margins.bytes();
    }

    /** Without the entries that this replica got after that time. */
    long bytesSeenBy(long millis) {
        long bytes = unsealedBytes();
        for (int i = entries.size() - 1; i >= 0 && entries.get(i).seenMillis() > millis; i--) {
            bytes -= entries.get(i).place().getLength();
        }
        return bytes;
    }

    /** For how long this replica has had its oldest unsealed entry. */
    long oldestAgeMillis(long nowMillis) {
        return entries.isEmpty() ? 0 : nowMillis - entries.getFirst().seenMillis();
    }

    LedgerMargins margins() {
        return margins;
    }

    /** The newest format of segments that the log has taken up. */
    int commonFormat() {
        return commonFormat;
    }

    /** A revision awaits its cut, which can take one more roll call along. */
    boolean takesRollCall() {
        return lastStamp
                        > (pending == null ? head.throughStamp() : pending.cut().getThroughStamp())
                && margins.hasRoomAfter(lastStamp);
    }

    /** Every entry below this position is wholly sealed, or waits for the first revision. */
    long sealedBelow() {
        return entries.stream()
                .filter(entry -> !entry.waitsForARevision())
                .findFirst()
                .map(entry -> entry.place().getPosition())
                .orElse(position);
    }

    LedgerTail tail() {
        var calls = new ArrayList<ByteString>();
        pending().ifPresent(cut -> calls.addAll(cut.cut().getRollCallsList()));
        calls.addAll(margins.rollCallsThrough(Long.MAX_VALUE));
        var notes = new LedgerTail.Notes(calls, margins.earlierTerms());
        return new LedgerTail(head, headSeal, headPosition, tokenBase(), roster, List.copyOf(entries), notes);
    }

    LedgerTail tailAt(Pending cut) {
        var before = entries.stream().takeWhile(entry -> entry.place().getPosition() < cut.position());
        var notes = new LedgerTail.Notes(cut.cut().getRollCallsList(), cut.cut().getTermsList());
        return new LedgerTail(head, headSeal, headPosition, tokenBase(), cut.roster(), before.toList(), notes);
    }

    List<ByteString> snapshot() {
        var state = LedgerState.newBuilder()
                .setFormat(FORMAT)
                .setHead(headSeal)
                .setRestoration(restoration)
                .setHeadPosition(headPosition)
                .setPosition(position)
                .setLastStamp(lastStamp)
                .addAllRollCalls(margins.rollCalls())
                .addAllEarlierTerms(margins.earlierTerms())
                .addAllAlarms(alarms.all())
                .setCommonFormat(commonFormat);
        key().ifPresent(state::setKey);
        pending().ifPresent(cut -> state.setCut(cut.cut()).setCutPosition(cut.position()));
        entries.forEach(entry -> state.addEntries(entry.place()));
        var chunks = new ArrayList<ByteString>();
        chunks.add(state.build().toByteString());
        chunks.add(roster.encoded());
        chunks.add(pending == null ? ByteString.EMPTY : pending.roster().encoded());
        for (Unsealed entry : entries) {
            boolean fits = chunks.size() > HEADER_CHUNKS && chunks.getLast().size() < CHUNK_BYTES;
            chunks.add(fits ? chunks.removeLast().concat(entry.bytes()) : entry.bytes());
        }
        return chunks;
    }

    void restore(List<ByteString> chunks, long nowMillis) throws InvalidProtocolBufferException {
        var state = LedgerState.parseFrom(chunks.getFirst());
        if (state.getFormat() != FORMAT) {
            throw new InvalidProtocolBufferException("it is in format " + state.getFormat() + ", not " + FORMAT);
        }
        takeKey(state.hasKey() ? state.getKey() : null);
        restoration = state.getRestoration();
        headSeal = state.getHead();
        head = headSeal.getLink().isEmpty() ? Link.origin(pool) : Link.parse(headSeal.getLink());
        headPosition = state.getHeadPosition();
        position = state.getPosition();
        lastStamp = state.getLastStamp();
        margins = new LedgerMargins(state.getRollCallsList(), state.getEarlierTermsList());
        commonFormat = state.getCommonFormat();
        alarms = new RecentAlarms(state.getAlarmsList());
        roster = LedgerRoster.decode(chunks.get(1));
        LedgerRoster atCut = chunks.get(2).equals(chunks.get(1)) ? roster : LedgerRoster.decode(chunks.get(2));
        pending = state.hasCut() ? new Pending(state.getCut(), state.getCutPosition(), atCut) : null;
        entries.clear();
        ByteString all = ByteString.copyFrom(chunks.subList(HEADER_CHUNKS, chunks.size()));
        unsealedBytes = all.size();
        int offset = 0;
        for (UnsealedEntry place : state.getEntriesList()) {
            entries.add(new Unsealed(place, all.substring(offset, offset + place.getLength()), nowMillis, null));
            offset += place.getLength();
        }
    }

    private static Bookkeeping parse(ByteString bytes) {
        try {
            return Bookkeeping.parseFrom(bytes);
        } catch (InvalidProtocolBufferException problem) {
            throw new IllegalStateException("the log holds a ledger entry that this version cannot read", problem);
        }
    }
}
