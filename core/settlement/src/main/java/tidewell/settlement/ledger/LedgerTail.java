package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.Hash;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.MerkleTree;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.SegmentHasher;
import tidewell.settlement.segment.Spans;
import tidewell.settlement.wire.Changes;
import tidewell.settlement.wire.Cut;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.PagePlace;
import tidewell.settlement.wire.Revision;
import tidewell.settlement.wire.Seal;
import tidewell.settlement.wire.ShardHead;
import tidewell.settlement.wire.TailCopy;
import tidewell.settlement.wire.Terms;

/** All that follows the newest sealed segment, frozen at one point of the log. Any thread may read it. */
public final class LedgerTail {
    /** A segment, and the seal that vouches for it. */
    record Built(Link link, Seal seal, Draft draft) {}

    /** Stamps, with both ends included. */
    public record Range(long fromStamp, long throughStamp) {
        boolean contains(long stamp) {
            return stamp >= fromStamp && stamp <= throughStamp;
        }
    }

    /** What a segment has beside the entries: encoded roll calls, and terms by rising stamp. */
    record Notes(List<ByteString> rollCalls, List<Terms> terms) {}

    final Link head;
    final Seal headSeal;
    final long headPosition;
    final long tokenBase;
    final LedgerRoster roster;
    final List<Unsealed> entries;
    final Notes notes;

    LedgerTail(
            Link head,
            Seal headSeal,
            long headPosition,
            long tokenBase,
            LedgerRoster roster,
            List<Unsealed> entries,
            Notes notes) {
        this.head = head;
        this.headSeal = headSeal;
        this.headPosition = headPosition;
        this.tokenBase = tokenBase;
        this.roster = roster;
        this.entries = entries;
        this.notes = notes;
    }

    public Link head() {
        return head;
    }

    /** The head was sealed before this log's first entry. */
    boolean followsRestore() {
        return head.number() > 0 && headPosition == 0;
    }

    /** The size of its entries. */
    public long bytes() {
        return entries.stream().mapToLong(entry -> entry.bytes().size()).sum();
    }

    public PoolSettings settings() {
        return roster.settings();
    }

    /** Those that unsealed revisions were made under and that have ended since, oldest first. */
    public List<Terms> earlierTerms() {
        return notes.terms();
    }

    /** Those under which an unsealed revision was made. */
    public PoolSettings settingsAt(long stamp) {
        return notes.terms().stream()
                .filter(terms -> stamp <= terms.getThroughStamp())
                .findFirst()
                .map(Terms::getSettings)
                .orElse(settings());
    }

    /** How far the head takes in the chains of the pool's shards. */
    public List<ShardHead> shardHeads() {
        return headSeal.getShardsList();
    }

    /** Without the entries that say nothing of this epoch. With epoch 0 only the roster is left. */
    public LedgerTail aboutEpoch(long epoch) {
        return new LedgerTail(
                head,
                headSeal,
                headPosition,
                tokenBase,
                roster,
                entries.stream()
                        .filter(entry -> {
                            long newest = Stamp.epoch(entry.place().getHorizonStamp());
                            return epoch > 0 && (entry.isAllocation() ? newest == epoch : newest >= epoch);
                        })
                        .toList(),
                new Notes(List.of(), notes.terms()));
    }

    /** For a node that gathers the record of a pool with shards. */
    public TailCopy copy() {
        var copy = TailCopy.newBuilder()
                .setHead(headSeal)
                .setHeadPosition(headPosition)
                .setTokenBase(tokenBase)
                .setRoster(roster.encoded())
                .addAllRollCalls(notes.rollCalls())
                .addAllEarlierTerms(notes.terms());
        entries.forEach(entry -> copy.addPlaces(entry.place()).addEntries(entry.bytes()));
        return copy.build();
    }

    public static LedgerTail of(String log, TailCopy copy) throws IOException {
        String link = copy.getHead().getLink();
        return new LedgerTail(
                link.isEmpty() ? Link.origin(log) : Link.parse(link),
                copy.getHead(),
                copy.getHeadPosition(),
                copy.getTokenBase(),
                LedgerRoster.decode(copy.getRoster()),
                IntStream.range(0, copy.getPlacesCount())
                        .mapToObj(i -> new Unsealed(copy.getPlaces(i), copy.getEntries(i), 0, null))
                        .toList(),
                new Notes(copy.getRollCallsList(), copy.getEarlierTermsList()));
    }

    /** By slot. */
    public List<Unit> units() {
        return roster.units();
    }

    /** By rising stamp, without their setpoints. */
    public List<Revision> revisions() {
        return entries.stream()
                .filter(Unsealed::isAllocation)
                .map(this::revision)
                .toList();
    }

    Revision revision(Unsealed allocation) {
        Entry entry = allocation.head();
        long base = allocation.place().hasTokenBase() ? allocation.place().getTokenBase() : tokenBase;
        return Revision.newBuilder()
                .setToken(base + entry.getToken())
                .setAllocation(entry.getAllocation())
                .build();
    }

    /** The unsealed notices that are filed in a range. */
    public List<Notice> notices(Range range) {
        return noticeEntries(range).map(entry -> entry.head().getNotice()).toList();
    }

    /** The unsealed changes that were logged before any revision above this stamp. */
    public List<Change> changes(long throughStamp) {
        return loggedThrough(throughStamp)
                .flatMap(entry -> entry.head().getEnrolment().getChangesList().stream())
                .toList();
    }

    /** The same, with the events of alarms. */
    public Changes changesAndAlarms(long throughStamp) {
        return Changes.newBuilder()
                .addAllChanges(changes(throughStamp))
                .addAllAlarms(loggedThrough(throughStamp)
                        .flatMap(entry -> entry.alarmEvent().stream())
                        .toList())
                .build();
    }

    private Stream<Unsealed> loggedThrough(long throughStamp) {
        return entries.stream()
                .filter(entry -> entry.place().getHorizonStamp() <= throughStamp
                        && entry.place().getHorizonStamp() > takenStamp(entry));
    }

    private Draft withChanges(Draft draft, Cut cut) {
        Changes changes = changesAndAlarms(cut.getThroughStamp());
        if (changes.equals(Changes.getDefaultInstance())) {
            return draft;
        }
        ByteString encoded =
                changes.toBuilder().setSecret(cut.getSecret()).build().toByteString();
        return new Draft(
                draft.contents().toBuilder()
                        .setFormat(Math.max(draft.contents().getFormat(), Segment.SERIES_FORMAT))
                        .build(),
                draft.revisions(),
                draft.evidence().toBuilder()
                        .setChanges(encoded)
                        .setChangesHash(Hash.of(encoded.toByteArray()).toByteString())
                        .build(),
                draft.names(),
                draft.rows());
    }

    Stream<Unsealed> noticeEntries(Range range) {
        return entries.stream()
                .filter(entry -> entry.head().hasNotice())
                .filter(entry -> range.contains(entry.noticeFiledAt()) && entry.noticeFiledAt() > takenStamp(entry));
    }

    /** The head took what this entry has up to this stamp. */
    long takenStamp(Unsealed entry) {
        return entry.place().getPosition() < headPosition ? head.throughStamp() : -1;
    }

    /** The unsealed commands in a range, and all unsealed evidence on that range. */
    public Draft draft(Range range) {
        return new SegmentBuilder(this, range, SegmentBuilder.Purpose.QUERY)
                .build(ByteString.EMPTY, Segment.FORMAT, RollCaller.Summary.NONE);
    }

    /** The unsealed ones, each an encoded {@code RollCall}. */
    public List<ByteString> rollCalls() {
        return notes.rollCalls();
    }

    /** Of one block, with every owner that the roster remembers. */
    public Names names(int block) {
        return roster.names(block, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public Spans spans() {
        return new Spans(roster::spanWatts, notes.terms());
    }

    /** Gives the same link on every replica. */
    Built build(Cut cut) throws IOException {
        var builder = new SegmentBuilder(this, new Range(0, cut.getThroughStamp()), SegmentBuilder.Purpose.SEAL);
        Draft plain = withChanges(builder.build(cut.getSalt(), cut.getFormat(), RollCaller.Summary.of(cut)), cut);
        List<Names> names = IntStream.range(0, plain.blocks())
                .mapToObj(plain::names)
                .map(block -> withSecrets(block, cut))
                .toList();
        boolean hidesOwners =
                names.stream().anyMatch(block -> !block.getLeafSecret().isEmpty());
        var digests = new SegmentHasher(plain.with(plain.contents(), names::get)).digests();
        List<Hash> roots = IntStream.range(0, plain.blocks())
                .mapToObj(block -> blockRoot(digests.leaves(), block))
                .toList();
        List<PagePlace> places = Pages.placesAfter(headSeal.getPagePlacesList(), cut);
        int leastFormat = !places.isEmpty() ? Segment.SERIES_FORMAT : hidesOwners ? Segment.COUNTED_FORMAT : 0;
        Draft draft = cut.getFormat() == 0
                ? plain
                : plain.with(
                        plain.contents().toBuilder()
                                .setFormat(
                                        Math.max(leastFormat, plain.contents().getFormat()))
                                .setRowsHash(digests.rows())
                                .setHandoversHash(digests.handovers())
                                .addAllShards(cut.getShardsList())
                                .addAllPages(cut.getPagesList())
                                .addAllPagePlaces(places)
                                .build(),
                        block -> names.get(block).toBuilder()
                                .setRoot(roots.get(block).toByteString())
                                .build());
        var micros = Arrays.stream(draft.revisions().proposedMicros()).summaryStatistics();
        long lastMicros = Math.max(head.lastMicros(), micros.getMax());
        // A block has a power of two of units, so its root is a node of the whole tree.
        Hash units = new MerkleTree(roots).root();
        var link = new Link(
                head.pool(),
                cut.getNumber(),
                head.hash(),
                head.throughStamp(),
                cut.getThroughStamp(),
                builder.reachStamp(),
                Math.min(lastMicros, micros.getMin()),
                lastMicros,
                draft.rows().stream().mapToLong(block -> block.rows()).sum(),
                new SegmentHasher(draft).contents(),
                units);
        Seal seal = builder.stillOpen()
                .setLink(link.text())
                .addAllOpenLoads(LoadsLeftOpen.after(draft, roster, link))
                .addAllPagePlaces(places)
                .addAllShards(cut.getShardsList())
                .build();
        return new Built(link, seal, draft);
    }

    /** An operator gets the hashes without these, and so cannot try owners' names against them. */
    private static Names withSecrets(Names block, Cut cut) {
        var names = block.toBuilder();
        if (block.getHandoversCount() > 0) {
            names.setSecret(cut.getSecret());
        }
        // A cut has terms only if every replica can build the newest format.
        if (cut.getTermsCount() > 0 && block.getOwnersList().stream().anyMatch(owner -> !owner.isEmpty())) {
            names.setLeafSecret(cut.getSecret());
        }
        return names.build();
    }

    private static Hash blockRoot(List<Hash> leaves, int block) {
        int from = block * Block.MAX_UNITS;
        return new MerkleTree(leaves.subList(from, Math.min(leaves.size(), from + Block.MAX_UNITS))).root();
    }
}
