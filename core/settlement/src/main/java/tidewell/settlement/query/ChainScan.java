package tidewell.settlement.query;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.query.Scan.PartReader;
import tidewell.settlement.query.Scan.Visitor;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Draft;
import tidewell.settlement.segment.LateBudget;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.Revisions;
import tidewell.settlement.segment.Segment;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Names;
import tidewell.settlement.wire.Revision;
import tidewell.settlement.wire.Terms;

/** A selection of one log's record, read segment by segment. Its memory does not grow with the number of rows. */
public final class ChainScan {
    /** A segment whose evidence may concern the commands from this stamp on. */
    private record Reach(long stamp, long number) {}

    /** An epoch is read in three passes, which must not each fetch and parse its segment. */
    private static final int MAX_OPEN_SEGMENTS = 8;

    private final SequencedMap<Long, SegmentFile> opened = new LinkedHashMap<>();
    private final Chain chain;
    private final Selection selection;
    private final List<Reach> reaches = new ArrayList<>();
    private final Optional<LedgerTail> tail;
    /** The last stamp of the sealed segments that are selected. */
    private final long sealedStamp;

    private long first = Long.MAX_VALUE;
    private long last;
    private long lowestConsulted = 1;
    private DoubleConsumer progress = share -> {};

    public ChainScan(LogRecord record, Selection selection) throws IOException {
        this.chain = record.chain();
        this.selection = selection;
        this.tail = record.tail();
        long throughStamp = Stamp.NONE;
        for (long number = chain.head().number(); number > 0; number--) {
            Link link = chain.link(number);
            lowestConsulted = number;
            if (link.throughStamp() < selection.fromStamp()
                    || link.lastMicros() < selection.fromMicros()
                    || isEmptyStub(chain, link)) {
                break;
            }
            if (link.afterStamp() <= selection.throughStamp() && link.firstMicros() < selection.toMicros()) {
                first = number;
                last = Math.max(last, number);
                throughStamp = Math.max(throughStamp, link.throughStamp());
            }
            if (link.reachStamp() <= link.afterStamp()) {
                reaches.add(new Reach(link.reachStamp(), number));
            }
        }
        sealedStamp = throughStamp;
        reaches.removeIf(reach -> reach.stamp() > sealedStamp);
        reaches.sort(Comparator.comparingLong(Reach::stamp));
    }

    /** The stamps of which the tail may have something to say. */
    private LedgerTail.Range range(LedgerTail entries) {
        var stamps = entries.revisions().stream()
                .filter(this::selects)
                .mapToLong(revision -> Revisions.stamp(revision.getAllocation()))
                .summaryStatistics();
        // Notices are filed under revision 0.
        long fromStamp = last > 0 ? selection.fromStamp() : Stamp.of(Stamp.epoch(stamps.getMin()), 0);
        return new LedgerTail.Range(
                fromStamp, Math.min(selection.throughStamp(), Math.max(sealedStamp, stamps.getMax())));
    }

    private boolean selects(Revision revision) {
        return selection.contains(
                Revisions.stamp(revision.getAllocation()),
                revision.getAllocation().getProposedUs());
    }

    /** Is told the share of the segments that has been read, after each. */
    ChainScan reportingTo(DoubleConsumer listener) {
        progress = listener;
        return this;
    }

    /** The links from this one on show which segments the selection needs. */
    public long lowestConsulted() {
        return lowestConsulted;
    }

    /** The sealed segments whose rows the scan reads. */
    NavigableSet<Long> selected() {
        var numbers = new TreeSet<Long>();
        for (long number = first; number <= last; number++) {
            numbers.add(number);
        }
        return numbers;
    }

    /** Those, and the ones whose evidence it reads. */
    public NavigableSet<Long> segments() {
        NavigableSet<Long> numbers = selected();
        reaches.forEach(reach -> numbers.add(reach.number()));
        return numbers;
    }

    private void parts(Visitor<Part> visitor) throws IOException {
        // A draft costs by the pool's units, and a day is read in up to 300 scans.
        boolean selectsUnsealed =
                tail.stream().flatMap(entries -> entries.revisions().stream()).anyMatch(this::selects);
        if (last == 0 && !selectsUnsealed) {
            return;
        }
        Draft unsealed = tail.map(entries -> entries.draft(range(entries))).orElse(null);
        var waiting = new ArrayDeque<>(reaches);
        var late = new LateEvidence(
                selection,
                (from, through, each) -> commandsBetween(from, through, unsealed, each),
                LateBudget.MOST_KEPT);
        if (unsealed != null) {
            late.take(Long.MAX_VALUE, () -> unsealed);
        }
        for (long number = first; number <= last; number++) {
            SegmentFile file = open(number);
            while (!waiting.isEmpty()
                    && waiting.getFirst().stamp() <= file.link().throughStamp()) {
                long later = waiting.removeFirst().number();
                if (later > number) {
                    late.take(later, () -> open(later));
                }
            }
            late.take(number, () -> file);
            visitor.visit(new Part(
                    file, late.about(file.link().afterStamp(), file.link().throughStamp()), selection));
            late.drop(number);
            done(number);
        }
        if (unsealed != null && selectsUnsealed) {
            visitor.visit(new Part(unsealed, late.about(Stamp.NONE, Long.MAX_VALUE), selection));
        }
    }

    private void commandsBetween(long fromStamp, long throughStamp, @Nullable Draft unsealed, Visitor<Segment> visitor)
            throws IOException {
        for (long number = first; number <= last; number++) {
            Link link = chain.link(number);
            if (link.throughStamp() >= fromStamp && link.afterStamp() < throughStamp) {
                visitor.visit(open(number));
            }
        }
        if (unsealed != null) {
            visitor.visit(unsealed);
        }
    }

    private void done(long number) {
        progress.accept((double) (number - first + 1) / (last - first + 1));
    }

    /** So many blocks of each segment from one on, in order. Says whether any segment has further ones. */
    boolean slices(PartReader reader, int fromBlock, int blocks) throws IOException {
        return slices(reader, block -> block >= fromBlock && block - fromBlock < blocks) - fromBlock > blocks;
    }

    /** Gives the most blocks that any segment has. */
    private int slices(PartReader reader, IntPredicate wanted) throws IOException {
        var ahead = new ReadAhead<Slice>();
        var sizes = new IntSummaryStatistics();
        parts(part -> {
            Visitor<Slice> visitor = reader.begin(part);
            sizes.accept(part.segment().blocks());
            for (int block :
                    IntStream.range(0, part.segment().blocks()).filter(wanted).toArray()) {
                ahead.add(() -> part.slice(block), visitor);
            }
        });
        ahead.finish();
        return Math.max(0, sizes.getMax());
    }

    /** A period from this time on has all rows of the selected segments, and of no earlier one. */
    long segmentsFromMicros() throws IOException {
        long beforeMicros = chain.head().number() == 0
                ? Long.MAX_VALUE
                : chain.link(lowestConsulted).lastMicros();
        return beforeMicros < selection.fromMicros() ? beforeMicros + 1 : Long.MIN_VALUE;
    }

    /** @param endMicros of the period that they are wanted for */
    void rowsThatBearOnOtherTimes(long endMicros, Scan.LoadVisitor carried, Slice.RowVisitor visitor)
            throws IOException {
        var doubters = new Doubters(endMicros, carried, visitor);
        for (long number : segments()) {
            doubters.findIn(open(number));
        }
        if (tail.isPresent()) {
            doubters.findIn(tail.get().draft(range(tail.get())));
        }
        if (!doubters.isEmpty()) {
            slices(doubters, doubters::wantsBlock);
        }
    }

    /** By segment, within it by slot, and then by stamp. */
    void rows(Slice.RowVisitor visitor) throws IOException {
        Slice.RowVisitor labelled =
                selection.among().isEmpty() && selection.owner().isEmpty()
                        ? visitor
                        : (slice, unit, row, outcome) -> {
                            if (selection.containsUnit(slice.name(unit), slice.proposedMicros(row))
                                    && selection
                                            .owner()
                                            .map(slice.owner(unit, row)::equals)
                                            .orElse(true)) {
                                visitor.visit(slice, unit, row, outcome);
                            }
                        };
        if (selection.unit().isPresent()) {
            rowsOf(new UnitFinder(selection.unit().get()), labelled);
            return;
        }
        if (selection.owner().isPresent()) {
            rowsOfBlocksThatName(selection.owner().get(), labelled);
            return;
        }
        slices(
                part -> {
                    boolean[] selected = part.selected();
                    return slice -> slice.visit(selected, labelled);
                },
                0,
                Integer.MAX_VALUE);
    }

    /** Most owners have units in one block, and the others need not be decoded. */
    private void rowsOfBlocksThatName(String owner, Slice.RowVisitor visitor) throws IOException {
        var ahead = new ReadAhead<Slice>();
        parts(part -> {
            boolean[] selected = part.selected();
            for (int block : IntStream.range(0, part.segment().blocks()).toArray()) {
                Names names = part.segment().names(block);
                if (names.getHandoversCount() > 0
                        || names.getOwnersList().contains(owner)
                        || names.getUnitsList().contains(owner)) {
                    ahead.add(() -> part.slice(block), slice -> slice.visit(selected, visitor));
                }
            }
        });
        ahead.finish();
    }

    private void rowsOf(UnitFinder finder, Slice.RowVisitor visitor) throws IOException {
        var ahead = new ReadAhead<Slice>();
        parts(part -> {
            boolean[] selected = part.selected();
            for (int slot : finder.slotsIn(part.segment())) {
                ahead.add(
                        () -> part.slice(slot / Block.MAX_UNITS),
                        slice -> slice.visit(slot % Block.MAX_UNITS, selected, visitor));
            }
        });
        ahead.finish();
    }

    /** Reads no command and no record, so its cost does not depend on the number of units. */
    void revisions(Visitor<Revision> visitor) throws IOException {
        for (long number = first; number <= last; number++) {
            revisions(open(number).contents().getRevisionsList(), visitor);
            done(number);
        }
        revisions(tail.map(LedgerTail::revisions).orElse(List.of()), visitor);
    }

    /** The same, each with the settings that it was made under. */
    void revisionsAndSettings(BiConsumer<Allocation, PoolSettings> visitor) throws IOException {
        for (long number = first; number <= last; number++) {
            SegmentFile file = open(number);
            List<Revision> all = file.contents().getRevisionsList();
            for (int i = 0; i < all.size(); i++) {
                if (selects(all.get(i))) {
                    visitor.accept(all.get(i).getAllocation(), file.termsAt(i).getSettings());
                }
            }
        }
        tail.ifPresent(entries -> entries.revisions().stream()
                .filter(this::selects)
                .map(Revision::getAllocation)
                .forEach(revision -> visitor.accept(revision, entries.settingsAt(Revisions.stamp(revision)))));
    }

    private void revisions(List<Revision> all, Visitor<Revision> visitor) throws IOException {
        for (Revision revision : all) {
            if (selects(revision)) {
                visitor.visit(revision);
            }
        }
    }

    /** At the cut of each segment that is read, and of those on either side if they still have them. */
    void settings(Visitor<PoolSettings> visitor) throws IOException {
        NavigableSet<Long> numbers = segments();
        numbers.addAll(List.of(lowestConsulted, Math.max(lowestConsulted, last) + 1));
        for (long number : numbers.headSet(chain.head().number(), true)) {
            SegmentFile file = chain.open(number);
            if (!file.isStub()) {
                visitor.visit(file.contents().getSettings());
            }
        }
        if (tail.isPresent()) {
            visitor.visit(tail.get().settings());
        }
    }

    /** All that the record has, from the last revision before the selection to the first after it. False if some are past retention. */
    boolean settingsSinceLastRevision(Visitor<PoolSettings> visitor) throws IOException {
        long head = chain.head().number();
        long number = lowestConsulted;
        while (number > 1
                && chain.link(number).throughStamp() == chain.link(number).afterStamp()) {
            number--;
        }
        boolean whole = true;
        for (; number <= Math.min(head, Math.max(lowestConsulted, last) + 1); number++) {
            SegmentFile file = chain.open(number);
            if (file.isStub()) {
                whole &= file.link().isUndated();
            } else {
                settings(file.contents().getEarlierTermsList(), file.contents().getSettings(), visitor);
            }
        }
        if (tail.isPresent()) {
            settings(tail.get().earlierTerms(), tail.get().settings(), visitor);
        }
        return whole;
    }

    private static void settings(List<Terms> earlier, PoolSettings newest, Visitor<PoolSettings> visitor)
            throws IOException {
        for (Terms terms : earlier) {
            visitor.visit(terms.getSettings());
        }
        visitor.visit(newest);
    }

    long lastProposedMicros() {
        return tail.stream()
                .flatMap(entries -> entries.revisions().stream())
                .mapToLong(revision -> revision.getAllocation().getProposedUs())
                .reduce(chain.head().lastMicros(), Math::max);
    }

    /** The records that stand beside no command. */
    void unmatched(Unmatched.Kind kind, Visitor<Unmatched.Row> visitor) throws IOException {
        var unmatched = new Unmatched(selection, kind);
        for (long number : selected()) {
            Link link = chain.link(number);
            // An export lists them all, and may lack the link before.
            long afterMicros = kind != Unmatched.Kind.OF_LOST_REVISIONS || number == 1
                    ? 0
                    : chain.link(number - 1).lastMicros();
            unmatched.searchIn(link.afterStamp(), afterMicros, link.throughStamp(), () -> open(number));
        }
        Optional<Draft> unsealed = tail.map(
                entries -> entries.draft(new LedgerTail.Range(selection.fromStamp(), selection.throughStamp())));
        unsealed.ifPresent(draft -> unmatched.searchIn(
                tail.orElseThrow().head().throughStamp(),
                tail.orElseThrow().head().lastMicros(),
                Long.MAX_VALUE,
                () -> draft));
        for (long number : segments()) {
            unmatched.visit(open(number), visitor);
        }
        if (unsealed.isPresent()) {
            unmatched.visit(unsealed.get(), visitor);
        }
    }

    /** As exports before the fifth edition have them: only those that are stored with the selected revisions. */
    void notices(Visitor<Notice> visitor) throws IOException {
        for (long number : segments()) {
            notices(open(number).notes().getNoticesList(), visitor);
        }
        notices(tail.map(entries -> entries.notices(range(entries))).orElse(List.of()), visitor);
    }

    private void notices(List<Notice> all, Visitor<Notice> visitor) throws IOException {
        // A node offers its notice until it sees it in the log, so the log may have it twice.
        for (Notice notice : new LinkedHashSet<>(all)) {
            if (selection.contains(Stamp.of(notice.getEpoch(), 0), notice.getRaisedUs())) {
                visitor.visit(notice);
            }
        }
    }

    /** One of {@link #segments}. */
    public SegmentFile open(long number) throws IOException {
        SegmentFile file = opened.get(number);
        if (file == null) {
            file = chain.open(number);
            opened.put(number, file);
        }
        if (opened.size() > MAX_OPEN_SEGMENTS) {
            opened.pollFirstEntry();
        }
        return withRows(file);
    }

    /** Release 0.4.0 took a segment without a time for one of 1970, and cut it down at once. It had no rows. */
    static boolean isEmptyStub(Chain chain, Link link) throws IOException {
        return link.isUndated() && chain.open(link.number()).isStub();
    }

    public static SegmentFile withRows(SegmentFile file) {
        if (file.isStub()) {
            throw new InputException("the rows of segment " + file.link().number() + " of pool "
                    + file.link().pool() + ", from before "
                    + Times.text(file.link().lastMicros())
                    + ", are past retention or were not exported: ask for a later period, or read a backup");
        }
        return file;
    }
}
