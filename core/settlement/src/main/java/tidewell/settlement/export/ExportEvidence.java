package tidewell.settlement.export;

import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.query.ChainScan;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.NoticeScan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.segment.StoredSegments;
import tidewell.settlement.series.SeriesEvidence;
import tidewell.settlement.statement.Edition;

/** The segments of one log that an export's tables rest on. A node sends just these, and a check asks for them all. */
public final class ExportEvidence {
    private final Chain chain;
    private final Selection selection;
    private final NavigableSet<Long> segments;
    private long firstLink;

    /** For the commands, the revisions and the unmatched records. */
    public ExportEvidence(Chain chain, Selection selection) throws IOException {
        this.chain = chain;
        this.selection = selection;
        var scan = new ChainScan(LogRecord.sealed(chain), selection);
        segments = scan.segments();
        firstLink = scan.lowestConsulted();
    }

    public void addNotices() throws IOException {
        var notices = new NoticeScan(LogRecord.sealed(chain), selection);
        segments.addAll(notices.segments());
        firstLink = Math.min(firstLink, notices.lowestConsulted());
    }

    public void addSeries(Edition edition) throws IOException {
        var series = SeriesEvidence.of(chain, selection, edition);
        segments.addAll(series.segments());
        firstLink = Math.min(firstLink, series.lowestLink());
    }

    /** It says how far the shards' chains belong to the record. */
    public void addHead() {
        segments.add(chain.head().number());
    }

    public NavigableSet<Long> segments() {
        return segments;
    }

    public long firstLink() {
        return firstLink;
    }

    /**
     * Gives those that retention may have cut down before the export. It takes the oldest first.
     *
     * @throws AuditFailure if any other lacks its rows
     */
    public NavigableSet<Long> checkIn(StoredSegments stored) throws IOException {
        var cutDown = new TreeSet<Long>();
        boolean afterRows = false;
        for (long number = stored.first(); !segments.isEmpty() && number <= segments.last(); number++) {
            var file = stored.fileOf(number);
            boolean lacksRows = file.map(SegmentFile::isStub).orElse(true);
            if (lacksRows && segments.contains(number) && !chain.link(number).isUndated()) {
                if (file.isEmpty() || afterRows) {
                    throw new AuditFailure("segment " + number + " is missing its rows, and the tables rest on them");
                }
                cutDown.add(number);
            }
            afterRows |= !lacksRows;
        }
        return cutDown;
    }
}
