package tidewell.dispatch.replay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRows;

/** Brings a new planner up to date, in small steps: what was kept, in its order, and then what has come meanwhile. */
final class Replay {
    private static final int REPORTS_AT_ONCE = 256;

    private final Planner planner;
    private final PlannerCheckpoint checkpoint;
    private final RecentReports.Reader reports;
    private final Deque<PlannerInputLog.Line> lines;
    private final Deque<PlannerCheckpoint.Piece> pieces = new ArrayDeque<>();
    private final NeededCommands needed;
    private final ReportRows rows = new ReportRows();
    private int enrolledSlots;

    Replay(
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        this.planner = planner;
        this.checkpoint = checkpoint;
        List<PlannerInputLog.Line> whole = inputLog.whole();
        lines = new ArrayDeque<>(whole);
        recent.cut(nowMillis);
        reports = recent.new Reader();
        needed = new NeededCommands(recent, whole, nowMillis);
    }

    Planner planner() {
        return planner;
    }

    void add(PlannerInputLog.Line line) {
        lines.addLast(line);
    }

    /** False if there was nothing left to do. */
    boolean step() {
        if (!pieces.isEmpty()) {
            PlannerCheckpoint.Piece piece = pieces.removeFirst();
            planner.learn(
                    piece.fromSlot(), Math.min(piece.toSlot(), enrolledSlots), piece.lessons(), piece.takenMillis());
        } else if (nextReport() != null) {
            readReports();
        } else if (!lines.isEmpty()) {
            tell(lines.removeFirst().input());
        } else {
            return false;
        }
        return true;
    }

    /** Null if a line comes first. */
    private ReportRing.@Nullable Cursor nextReport() {
        var report = reports.next();
        return report != null
                        && (lines.isEmpty()
                                || report.number() < lines.getFirst().beforeReport())
                ? report
                : null;
    }

    private void readReports() {
        var report = nextReport();
        for (int read = 0; read < REPORTS_AT_ONCE && report != null; read++, report = nextReport()) {
            planner.heard(report.decode(rows), report.heardMillis());
            report.advance();
        }
    }

    private void tell(PlannerInput input) {
        (input instanceof PlannerInput.Commanded commanded ? needed.of(commanded) : input).tell(planner);
        if (input instanceof PlannerInput.Enrolled enrolled && enrolled.slots() > enrolledSlots) {
            pieces.addAll(checkpoint.piecesOf(enrolledSlots, enrolled.slots()));
            enrolledSlots = enrolled.slots();
        }
    }
}
