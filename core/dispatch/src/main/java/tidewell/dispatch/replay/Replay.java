package tidewell.dispatch.replay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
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

    /** A shorter replay costs a fraction of a target, so it must save this much. */
    private static final int WORTH_SAVING_MILLIS = 500;

    /** Work is counted in reports. Enrolling and teaching a unit costs as much as one, and so do this many commands. */
    private static final int COMMANDS_FOR_A_REPORT = 8;

    private final Planner planner;
    private final PlannerCheckpoint checkpoint;
    private final RecentReports.Reader reports;
    private final Deque<PlannerInputLog.Line> lines;
    private final Deque<PlannerCheckpoint.Piece> pieces = new ArrayDeque<>();
    private final NeededCommands needed;
    private final ReportRows rows = new ReportRows();
    private final long beganMillis;
    private final int slots;
    private final int keptReports;

    /** All but the reports. */
    private final long otherWork;

    private long doneWork;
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

    /** Of only so many reports of each unit. It proves fewer of the targets that are open. */
    static Replay ofLast(
            int reports,
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        recent.cutToLast(reports, nowMillis);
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
        slots = recent.slots();
        otherWork = slots
                + whole.stream().mapToLong(line -> workOfCommands(line.input())).sum();
        reports = recent.new Reader();
        needed = new NeededCommands(recent, whole, nowMillis);
    }

    Planner planner() {
        return planner;
    }

    void add(PlannerInputLog.Line line) {
        lines.addLast(line);
    }

    /**
     * How many of each unit's reports a new replay should read, if this one will be late at its pace and that would end much
     * sooner. One report steers a little worse than a few, but each unit sends another while so slow a replay lasts.
     */
    OptionalInt shorterOne(long nowMillis) {
        long spentMillis = nowMillis - beganMillis;
        if (spentMillis < JUDGED_AFTER_MILLIS) {
            return OptionalInt.empty();
        }
        double millisEach = (double) spentMillis / (double) Math.max(1, doneWork);
        double leftMillis = millisEach * (double) (otherWork + keptReports - doneWork);
        OptionalInt shorter = OptionalInt.empty();
        for (int reports : new int[] {RecentReports.LAST_FEW, 1}) {
            double millis = millisEach * (double) (otherWork + Math.min(keptReports, (long) reports * slots));
            if (spentMillis + leftMillis > ALLOWED_MILLIS && millis < leftMillis - WORTH_SAVING_MILLIS) {
                shorter = OptionalInt.of(reports);
                leftMillis = millis;
            }
        }
        return shorter;
    }

    private static long workOfCommands(PlannerInput input) {
        return input instanceof PlannerInput.Commanded revision
                ? revision.setpoints().getSlotsCount() / COMMANDS_FOR_A_REPORT
                : 0;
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
            doneWork++;
        }
    }

    private void tell(PlannerInput input) {
        (input instanceof PlannerInput.Commanded commanded ? needed.of(commanded) : input).tell(planner);
        doneWork += workOfCommands(input);
        if (input instanceof PlannerInput.Enrolled enrolled && enrolled.slots() > enrolledSlots) {
            pieces.addAll(checkpoint.piecesOf(enrolledSlots, enrolled.slots()));
            doneWork += enrolled.slots() - enrolledSlots;
            enrolledSlots = enrolled.slots();
        }
    }
}
