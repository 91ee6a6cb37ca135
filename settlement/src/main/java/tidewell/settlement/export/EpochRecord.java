package tidewell.settlement.export;

import static tidewell.settlement.export.CsvExport.kilo;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Slice;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Block;
import tidewell.settlement.wire.Revision;

/** All that is known of one epoch, in the shape of its JSON. */
public record EpochRecord(
        String pool,
        long epoch,
        long seq,
        double targetKw,
        String due,
        boolean outdated,
        List<RevisionLine> revisions,
        List<NoticeLine> notices,
        Map<String, Long> outcomes,
        List<CommandLine> commands) {

    public record RevisionLine(
            int revision,
            long token,
            int node,
            String proposed,
            double targetKw,
            double allocatedKw,
            double heldKw,
            double shortKw) {}

    public record NoticeLine(String kind, double kw, String cause, int node, String raised) {}

    public record CommandLine(
            String unit,
            int revision,
            int setpointW,
            int holdMs,
            String outcome,
            @Nullable Integer deliveredW,
            @Nullable Integer inForceMs) {}

    /** Empty if no target has this epoch. The scan selects one epoch. Commands past the limit are only counted. */
    public static Optional<EpochRecord> read(Scan scan, long maxCommands) throws IOException {
        var revisions = new ArrayList<Revision>();
        scan.revisions(revisions::add);
        if (revisions.isEmpty()) {
            return Optional.empty();
        }
        var notices = new ArrayList<NoticeLine>();
        scan.notices(notice -> notices.add(line(notice)));
        var commands = new ArrayList<CommandLine>();
        var outcomes = new TreeMap<String, Long>();
        scan.rows((slice, unit, row, outcome) -> {
            outcomes.merge(outcome.word(), 1L, Long::sum);
            if (commands.size() < maxCommands) {
                commands.add(line(slice, unit, row, outcome));
            }
        });
        Allocation target = revisions.getFirst().getAllocation();
        return Optional.of(new EpochRecord(
                scan.pool(),
                target.getEpoch(),
                target.getSeq(),
                kilo(target.getTargetW()),
                Times.text(target.getDueUs()),
                target.getOutdated(),
                revisions.stream().map(EpochRecord::line).toList(),
                notices,
                outcomes,
                commands));
    }

    private static RevisionLine line(Revision revision) {
        Allocation allocation = revision.getAllocation();
        return new RevisionLine(
                allocation.getRevision(),
                revision.getToken(),
                allocation.getNode(),
                Times.text(allocation.getProposedUs()),
                kilo(allocation.getTargetW()),
                kilo(allocation.getAllocatedW()),
                kilo(allocation.getHeldW()),
                kilo(allocation.getShortW()));
    }

    private static NoticeLine line(Notice notice) {
        String kind = notice.getKind().name().toLowerCase(Locale.ROOT);
        return new NoticeLine(
                kind, kilo(notice.getWatts()), notice.getCause(), notice.getNode(), Times.text(notice.getRaisedUs()));
    }

    private static CommandLine line(Slice slice, int unit, int row, Outcome outcome) {
        Block block = slice.block();
        boolean applied = outcome == Outcome.APPLIED;
        return new CommandLine(
                slice.name(unit),
                Stamp.revision(slice.revisions().stamps()[block.revision()[row]]),
                block.setpointWatts()[row],
                block.holdMillis()[row],
                outcome.word(),
                applied ? block.deliveredWatts()[row] : null,
                applied ? block.inForceMillis()[row] : null);
    }
}
