package tidewell.dispatch.replay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRows;

/** Brings a new planner up to date, in small steps: what was kept, in its order, and then what has come meanwhile. */
final class Replay {
    private static final int REPORTS_AT_ONCE = 16;

    /** About a fence wait. A replay that takes longer holds up targets. */
    private static final int ALLOWED_MILLIS = 1_500;

    /** By then its pace shows. */
    private static final int JUDGED_AFTER_MILLIS = 300;

    /** To enrol a unit, teach it and tell it its commands costs as much as so many reports. */
    private static final int REPORTS_FOR_A_NEW_START = 3;

    private final Planner planner;
    private final PlannerCheckpoint checkpoint;
    private final RecentReports.Reader reports;
    private final Deque<PlannerInputLog.Line> lines;
    private final Deque<PlannerCheckpoint.Piece> pieces = new ArrayDeque<>();
    private final NeededCommands needed;
    private final ReportRows rows = new ReportRows();
    private final long beganMillis;
    private final long keptReports;

    /** What a replay of only each unit's last few reports would cost, in reports. */
    private final long shortestReports;

    private long readReports;
    private int enrolledSlots;

    static Replay whole(
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        recent.cut(nowMillis);
        return new Replay(planner, checkpoint, inputLog, recent, nowMillis);
    }

    /** It steers as well, but proves fewer of the targets that are open. */
    static Replay ofLastFew(
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        recent.cutToLastFew(nowMillis);
        return new Replay(planner, checkpoint, inputLog, recent, nowMillis);
    }

    private Replay(
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        this.planner = planner;
        this.checkpoint = checkpoint;
        List<PlannerInputLog.Line> whole = inputLog.whole();
        lines = new ArrayDeque<>(whole);
        beganMillis = nowMillis;
        keptReports = recent.count();
        shortestReports = (long) recent.slots() * (RecentReports.LAST_FEW + REPORTS_FOR_A_NEW_START);
        reports = recent.new Reader();
        needed = new NeededCommands(recent, whole, nowMillis);
    }

    Planner planner() {
        return planner;
    }

    void add(PlannerInputLog.Line line) {
        lines.addLast(line);
    }

    /** Whether it will be late at its pace so far, and one of each unit's last few reports that began now would end sooner. */
    boolean isBetterCutShort(long nowMillis) {
        long spentMillis = nowMillis - beganMillis;
        return spentMillis >= JUDGED_AFTER_MILLIS
                && spentMillis * keptReports > ALLOWED_MILLIS * readReports
                && keptReports - readReports > shortestReports;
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
            readReports++;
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
