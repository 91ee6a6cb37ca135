package tidewell.dispatch.replay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRows;

/**
 * Brings a new planner up to date, in small steps: what was kept, in its order, and then what has come meanwhile. It watches
 * its own pace, since a node may have to take over a hundred logs at once. See journal/decisions/quick-takeovers.md.
 */
final class Replay {
    private static final int REPORTS_AT_ONCE = 16;

    /** What an election leaves of the fence wait. A replay that takes longer holds up targets. */
    private static final int ALLOWED_MILLIS = 1_000;

    /** By then its pace shows. */
    private static final int JUDGED_AFTER_MILLIS = 150;

    /** Fewer reports cost a fraction of a target, so they must save this much. */
    private static final int WORTH_SAVING_MILLIS = 400;

    /** Work is counted in reports. Enrolling and teaching a unit costs as much as one, and so do this many commands. */
    private static final int COMMANDS_FOR_A_REPORT = 8;

    /** New reports are taken to use up no more of its time than this, so that its end can still be foretold. */
    private static final double MOST_CHASING_SHARE = 0.8;

    private final Planner planner;
    private final PlannerCheckpoint checkpoint;
    private final PlannerInputLog inputLog;
    private final RecentReports recent;
    private final Deque<PlannerInputLog.Line> lines;
    private final Deque<PlannerCheckpoint.Piece> pieces = new ArrayDeque<>();
    private final ReportRows rows = new ReportRows();
    private final long beganMillis;
    private final long firstNewReport;

    /** All but the reports. */
    private final long otherWork;

    private RecentReports.Reader reports;
    private NeededCommands needed;
    private long doneWork;
    private long readReports;
    private int enrolledSlots;

    Replay(
            Planner planner,
            PlannerCheckpoint checkpoint,
            PlannerInputLog inputLog,
            RecentReports recent,
            long nowMillis) {
        this.planner = planner;
        this.checkpoint = checkpoint;
        this.inputLog = inputLog;
        this.recent = recent;
        List<PlannerInputLog.Line> whole = inputLog.whole();
        lines = new ArrayDeque<>(whole);
        recent.cut(nowMillis);
        reports = recent.new Reader();
        needed = new NeededCommands(recent, whole, nowMillis);
        beganMillis = nowMillis;
        firstNewReport = recent.nextNumber();
        otherWork = recent.slots()
                + whole.stream().mapToLong(line -> workOfCommands(line.input())).sum();
    }

    Planner planner() {
        return planner;
    }

    void add(PlannerInputLog.Line line) {
        lines.addLast(line);
    }

    /**
     * This one, unless it will be late and would end much sooner with fewer of each unit's reports. If it has read some
     * already, that takes a new planner, since the gap would pass for a silence.
     */
    Replay keptInTime(Supplier<Planner> planners, long nowMillis) {
        OptionalInt reportsOfEach = fewerReports(nowMillis - beganMillis);
        if (reportsOfEach.isEmpty()) {
            return this;
        }
        recent.cutToLast(reportsOfEach.getAsInt(), nowMillis);
        if (readReports > 0) {
            return new Replay(planners.get(), checkpoint, inputLog, recent, nowMillis);
        }
        reports = recent.new Reader();
        needed = new NeededCommands(recent, inputLog.whole(), nowMillis);
        return this;
    }

    /** One report steers a little worse than a few, but each unit sends another while so slow a replay lasts. */
    private OptionalInt fewerReports(long spentMillis) {
        // A unit's work is counted as it is enrolled, and done only when it has been taught.
        if (spentMillis < JUDGED_AFTER_MILLIS || !pieces.isEmpty() || doneWork == 0) {
            return OptionalInt.empty();
        }
        double chasingShare =
                Math.min(MOST_CHASING_SHARE, (double) (recent.nextNumber() - firstNewReport) / (double) doneWork);
        double millisEach = (double) spentMillis / (double) doneWork / (1 - chasingShare);
        double leftMillis = millisEach * (double) (otherWork + recent.count() - doneWork);
        long otherWorkThen = readReports > 0 ? otherWork : otherWork - doneWork;
        OptionalInt fewer = OptionalInt.empty();
        for (int ofEach : new int[] {RecentReports.LAST_FEW, 1}) {
            double millis = millisEach * (double) (otherWorkThen + (long) ofEach * recent.slots());
            if (spentMillis + leftMillis > ALLOWED_MILLIS && millis < leftMillis - WORTH_SAVING_MILLIS) {
                fewer = OptionalInt.of(ofEach);
                leftMillis = millis;
            }
        }
        return fewer;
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
            readReports++;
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
