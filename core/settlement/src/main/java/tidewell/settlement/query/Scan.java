package tidewell.settlement.query;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import tidewell.common.InputException;
import tidewell.protocol.Shards;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.wire.OpenLoad;
import tidewell.settlement.wire.Revision;

/** A selection of a pool's record, read log by log: the pool's own first, and then each shard's. */
public final class Scan {
    /** The most that a pool's settings allow. */
    private static final long LONGEST_KEEP_MICROS = 86_400 * Times.SECOND_MICROS;

    /** Queries look a little before their period, and retention goes on meanwhile. */
    private static final long RETENTION_MARGIN_MICROS = 3_600 * Times.SECOND_MICROS;

    /** The protocol lets a doubt come so late. */
    public static final long LATEST_DOUBT_MICROS = 86_400 * Times.SECOND_MICROS;

    /** Takes one thing after another. */
    public interface Visitor<T> {
        void visit(T value) throws IOException;
    }

    /** Prepares for a part, and gives what is to take its blocks. It runs ahead of the blocks of earlier parts. */
    public interface PartReader {
        Visitor<Slice> begin(Part part) throws IOException;
    }

    /** {@code unit} is a position in the slice's block. */
    public interface LoadVisitor {
        void visit(Slice slice, int unit, OpenLoad load);
    }

    /** {@code shard} is {@link Shards#NONE} for the pool's own. */
    public record LoggedRevision(int shard, Revision revision) {}

    private final PoolRecord record;
    private final Selection selection;
    private DoubleConsumer progress = share -> {};
    private boolean slicesOwnLog = true;

    Scan(PoolRecord record, Selection selection) {
        this.record = record;
        this.selection = selection;
    }

    /** Of a pool without shards. */
    public Scan(Chain chain, Optional<LedgerTail> tail, Selection selection) {
        this(new PoolRecord(new LogRecord(chain, tail), List.of(), _ -> new LogRecord(chain, tail)), selection);
    }

    public String pool() {
        return Shards.poolOf(record.own().name());
    }

    /** The pool's own log, whatever is selected. */
    public LogRecord own() {
        return record.own();
    }

    public Selection selection() {
        return selection;
    }

    /** Is told the share of the segments that has been read, after each. */
    public Scan reportingTo(DoubleConsumer listener) {
        progress = listener;
        return this;
    }

    /** Every block. The blocks of one log are all visited before the next log's first part is begun. */
    public void slices(PartReader reader) throws IOException {
        slices(reader, Integer.MAX_VALUE, () -> {});
    }

    /** The same in passes over so many blocks of one log, for a reader that keeps something for each unit until its pass ends. */
    public void slices(PartReader reader, int blocks, Runnable afterPass) throws IOException {
        for (String log : slicedLogs()) {
            ChainScan scan = scanOf(log);
            boolean more = true;
            for (int fromBlock = 0; more; fromBlock += blocks) {
                more = scan.slices(reader, fromBlock, blocks);
                afterPass.run();
            }
        }
    }

    /** Scans that can be read side by side, and whose slices together are this one's. */
    public List<Scan> split(int most) {
        int shares = Math.clamp(record.logs().size() - 1L, 1, most);

        return IntStream.range(0, shares)
                .mapToObj(number -> {
                    var share = new Scan(record.share(number, shares), selection);
                    share.slicesOwnLog = number == 0;
                    return share;
                })
                .toList();
    }

    /** By log, by segment, within it by slot, and then by stamp. */
    public void rows(Slice.RowVisitor visitor) throws IOException {
        for (String log : record.logs()) {
            if (record.concerns(log, selection)) {
                scanOf(log).rows(visitor);
            }
        }
    }

    /**
     * All rows of the units that may have energy or a doubt outside their own records' times. They begin with the period's
     * first segment, and so a little before it, and go on for as long as they can say anything of it.
     *
     * @param carried first gets each load that was open before that segment
     */
    public void rowsThatBearOnOtherTimes(LoadVisitor carried, Slice.RowVisitor visitor) throws IOException {
        for (String log : slicedLogs()) {
            var longer = Selection.period(scanOf(log).segmentsFromMicros(), selection.toMicros() + LATEST_DOUBT_MICROS);
            new Scan(record, longer).scanOf(log).rowsThatBearOnOtherTimes(selection.toMicros(), carried, visitor);
        }
    }

    private List<String> slicedLogs() {
        return record.logs().subList(slicesOwnLog ? 0 : 1, record.logs().size());
    }

    public void revisions(Visitor<LoggedRevision> visitor) throws IOException {
        for (String log : record.logs()) {
            scanOf(log).revisions(revision -> visitor.visit(new LoggedRevision(Shards.numberOf(log), revision)));
        }
    }

    /** The pool's own, which hold its targets. */
    public void poolRevisions(Visitor<Revision> visitor) throws IOException {
        scanOf(record.own().name()).revisions(visitor);
    }

    /** The same, each with the settings that it was made under. */
    public void poolRevisionsAndSettings(BiConsumer<Allocation, PoolSettings> visitor) throws IOException {
        scanOf(record.own().name()).revisionsAndSettings(visitor);
    }

    /** The pool's settings at several times from before the selection to after it, oldest first. */
    public void poolSettings(Visitor<PoolSettings> visitor) throws IOException {
        scanOf(record.own().name()).settings(visitor);
    }

    /** The same with all that may have stood in the selection, however long the pool had rested. False if some are past retention. */
    public boolean poolSettingsSinceLastRevision(Visitor<PoolSettings> visitor) throws IOException {
        return scanOf(record.own().name()).settingsSinceLastRevision(visitor);
    }

    /** The pool's last revision before the period, with its settings, unless it is past retention. */
    public void lastPoolRevisionBefore(BiConsumer<Allocation, PoolSettings> visitor) throws IOException {
        Optional<Allocation> last = new RevisionFinder(record.own()).lastBefore(selection.fromMicros());
        if (last.isPresent() && !RevisionFinder.isPastRetention(last.get())) {
            new Scan(
                            record,
                            Selection.period(
                                    last.get().getProposedUs(), last.get().getProposedUs() + 1))
                    .poolRevisionsAndSettings(visitor);
        }
    }

    /** No unit can have been the pool's concern before this time: its first revision, or the period's end. 0 if that was earlier. */
    public long begunMicros() throws IOException {
        if (new RevisionFinder(record.own()).lastBefore(selection.fromMicros()).isPresent()) {
            return 0;
        }
        var proposed = new LongSummaryStatistics();
        poolRevisions(revision -> proposed.accept(revision.getAllocation().getProposedUs()));
        return Math.min(proposed.getMin(), selection.toMicros());
    }

    /** This time, or else the earliest from which no query of the pool's own log needs a segment that is past retention. */
    public long retainedSince(long micros) throws IOException {
        Chain chain = record.own().chain();
        long keptMicros = Long.MAX_VALUE;
        for (long number = chain.head().number(); number > 0; number--) {
            Link link = chain.link(number);
            if (link.throughStamp() <= link.afterStamp()) {
                continue;
            }
            if (chain.open(number).isStub()) {
                long afterItsTarget = link.lastMicros() + LONGEST_KEEP_MICROS;
                long fromMicros = keptMicros == Long.MAX_VALUE ? afterItsTarget : Math.max(afterItsTarget, keptMicros);
                return Math.max(micros, fromMicros + RETENTION_MARGIN_MICROS);
            }
            if (link.lastMicros() + LONGEST_KEEP_MICROS + RETENTION_MARGIN_MICROS < micros) {
                break;
            }
            keptMicros = link.lastMicros();
        }
        return micros;
    }

    /** The period, from as far back as the target that stands at its start. It is refused if retention may have taken that. */
    public Scan withStandingTarget() throws IOException {
        var revisions = new RevisionFinder(record.own());
        Optional<Allocation> lost =
                revisions.lastBefore(selection.fromMicros()).filter(RevisionFinder::isPastRetention);
        if (lost.isPresent() && lost.get().getProposedUs() + LONGEST_KEEP_MICROS > selection.fromMicros()) {
            throw new InputException(
                    "the last revision of pool " + pool() + " before this period, from "
                            + Times.text(lost.get().getProposedUs())
                            + ", is past retention or was not exported, and its target may have stood: ask for a later period, or read a backup");
        }
        long fromMicros = revisions.standingSince(selection.fromMicros());
        return new Scan(record, Selection.period(fromMicros, selection.toMicros()));
    }

    /** When the pool's newest revision was proposed, selected or not. */
    public long lastProposedMicros() throws IOException {
        return scanOf(record.own().name()).lastProposedMicros();
    }

    /** The records that stand beside no command. */
    public void unmatched(Unmatched.Kind kind, Visitor<Unmatched.Row> visitor) throws IOException {
        for (String log : record.logs()) {
            if (kind == Unmatched.Kind.EACH_COPY) {
                scanOf(log).unmatched(kind, visitor);
                continue;
            }
            var copies = new BestCopies();
            scanOf(log).unmatched(kind, copies::see);
            if (!copies.isEmpty()) {
                scanOf(log).unmatched(kind, row -> {
                    if (copies.take(row)) {
                        visitor.visit(row);
                    }
                });
            }
        }
    }

    public void availability(Visitor<Availability.Row> visitor) throws IOException {
        Availability.read(record, selection, visitor);
    }

    /** The pool's own log has them all. */
    public void changes(Visitor<Change> visitor) throws IOException {
        new ChangeScan(record.own(), selection).visit(visitor);
    }

    /** So it has these. */
    public void alarms(Visitor<AlarmEvent> visitor) throws IOException {
        new ChangeScan(record.own(), selection).visitAlarms(visitor);
    }

    /** Shards raise none. */
    public void notices(Visitor<Notice> visitor) throws IOException {
        new NoticeScan(record.own(), selection).visit(visitor);
    }

    /** Those that are stored with the selected revisions, as older exports have them. It may lack some of a period's. */
    public void noticesOfRevisions(Visitor<Notice> visitor) throws IOException {
        scanOf(record.own().name()).notices(visitor);
    }

    private ChainScan scanOf(String log) throws IOException {
        List<String> logs = record.logs();
        int done = logs.indexOf(log);
        return new ChainScan(record.log(log), selection)
                .reportingTo(share -> progress.accept((done + share) / logs.size()));
    }
}
