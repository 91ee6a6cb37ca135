package tidewell.settlement.query;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Notice;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;

/**
 * The notices that were raised in a period. Links tell only when revisions were proposed, and a notice comes later
 * than its revision and may be stored later still. So the segments on both sides of the period are read too.
 */
public final class NoticeScan {
    /** Far more than a command waits for its seal, and than the nodes' clocks differ. */
    private static final long MARGIN_MICROS = Duration.ofMinutes(1).toNanos() / 1_000;

    /** A segment that ended this long before the period, and has lost its rows, does not fail it. */
    private static final long LONG_BEFORE_MICROS = Duration.ofHours(1).toNanos() / 1_000;

    private final LogRecord record;
    private final Selection selection;

    /**
     * By segment, the latest time that its notices count as raised. Only one that was sealed late can have a later one,
     * and that then belongs to the period of this time rather than to none.
     */
    private final NavigableMap<Long, Long> latestMicros = new TreeMap<>();

    private long lowestConsulted = 1;

    public NoticeScan(LogRecord record, Selection selection) throws IOException {
        this.record = record;
        this.selection = selection;
        var ends = new TreeSet<Long>();
        var reaches = new TreeMap<Long, Long>();
        long nearStamp = -1;
        for (long number = record.chain().head().number(); number > 0; number--) {
            Link link = record.chain().link(number);
            lowestConsulted = number;
            long latest = Objects.requireNonNullElse(ends.higher(link.lastMicros() + MARGIN_MICROS), Long.MAX_VALUE);
            if (link.throughStamp() < selection.fromStamp()
                    || latest < selection.fromMicros()
                    || ChainScan.isEmptyStub(record.chain(), link)) {
                break;
            }
            ends.add(link.lastMicros());
            if (link.afterStamp() <= selection.throughStamp()
                    && link.firstMicros() - MARGIN_MICROS < selection.toMicros()) {
                nearStamp = Math.max(nearStamp, link.throughStamp());
                latestMicros.put(number, latest);
            } else if (link.reachStamp() <= link.afterStamp()) {
                reaches.put(number, link.reachStamp());
                latestMicros.put(number, latest);
            }
        }
        for (var reach : reaches.entrySet()) {
            if (reach.getValue() > nearStamp) {
                latestMicros.remove(reach.getKey());
            }
        }
    }

    /** The links from this one on show which segments are read. */
    public long lowestConsulted() {
        return lowestConsulted;
    }

    public Set<Long> segments() {
        return latestMicros.keySet();
    }

    /** Each node that raised one has its own. */
    void visit(Scan.Visitor<Notice> visitor) throws IOException {
        for (var segment : latestMicros.entrySet()) {
            SegmentFile file = record.chain().open(segment.getKey());
            if (!file.isStub() || file.link().lastMicros() + LONG_BEFORE_MICROS >= selection.fromMicros()) {
                visit(ChainScan.withRows(file).notes().getNoticesList(), segment.getValue(), visitor);
            }
        }
        if (record.tail().isPresent()) {
            visit(record.tail().get().notices(new LedgerTail.Range(0, Long.MAX_VALUE)), Long.MAX_VALUE, visitor);
        }
    }

    private void visit(List<Notice> all, long latest, Scan.Visitor<Notice> visitor) throws IOException {
        // A node offers its notice until it sees it in the log, so the log may have it twice.
        for (Notice notice : new LinkedHashSet<>(all)) {
            if (selection.contains(Stamp.of(notice.getEpoch(), 0), Math.min(notice.getRaisedUs(), latest))) {
                visitor.visit(notice);
            }
        }
    }
}
