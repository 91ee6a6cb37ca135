package tidewell.dispatch.replay;

import java.util.Arrays;
import java.util.List;
import tidewell.planner.Planner;
import tidewell.protocol.log.Setpoints;

/** Which commands bear on the time of their units' {@link RecentReports}. A successor has no time to spare for the rest. */
final class NeededCommands {

    /** A command may end a fence window later than it was meant to, and a reading shows a time before its report. */
    private static final int BEARS_MILLIS = 5_000;

    private static final int MILLIS_PER_COMMAND = (int) Math.ceil(Planner.SECONDS_PER_COMMAND * 1e3);

    private final long nowMillis;

    // These count from now. A unit that is not heard, or whose maker counts its changes, needs all its commands.
    private final int[] neededFromMillis;
    private final int[] lastLoadEndMillis;

    // When each unit's budget was last whole, and when it is again. The commands since are needed to know its debt.
    private final int[] indebtedFromMillis;
    private final int[] paidMillis;

    /** Until then any unit may be paying for commands that were not seen. */
    private int unseenPaidMillis = Integer.MIN_VALUE;

    NeededCommands(RecentReports reports, List<PlannerInputLog.Line> lines, long nowMillis) {
        this.nowMillis = nowMillis;
        neededFromMillis = new int[reports.slots()];
        Arrays.fill(neededFromMillis, Integer.MIN_VALUE);
        lastLoadEndMillis = neededFromMillis.clone();
        indebtedFromMillis = neededFromMillis.clone();
        paidMillis = neededFromMillis.clone();
        var reader = reports.new Reader();
        for (var report = reader.next(); report != null; report.advance(), report = reader.next()) {
            if (neededFromMillis[report.slot()] == Integer.MIN_VALUE) {
                neededFromMillis[report.slot()] = fromNow(report.heardMillis() - report.heldUpMillis() - BEARS_MILLIS);
            }
        }
        lines.forEach(this::note);
    }

    private void note(PlannerInputLog.Line line) {
        PlannerInput input = line.input();
        if (input instanceof PlannerInput.Missed) {
            unseenPaidMillis =
                    Math.max(unseenPaidMillis, fromNow(line.atMillis()) + Planner.BURST_COMMANDS * MILLIS_PER_COMMAND);
        } else if (input instanceof PlannerInput.Enrolled enrolled) {
            enrolled.changed().stream()
                    .filter(unit -> unit.getCommandGapMs() != 0)
                    .forEach(unit -> neededFromMillis[unit.getSlot()] = Integer.MIN_VALUE);
        } else if (input instanceof PlannerInput.Commanded revision) {
            Setpoints setpoints = revision.setpoints();
            long atMillis = revision.atMillis();
            for (int i = 0; i < setpoints.getSlotsCount(); i++) {
                int slot = setpoints.getSlots(i);
                charge(slot, fromNow(atMillis));
                if (setpoints.getWatts(i) != 0) {
                    lastLoadEndMillis[slot] =
                            Math.max(lastLoadEndMillis[slot], fromNow(atMillis + setpoints.getHoldMs(i)));
                }
            }
        }
    }

    private void charge(int slot, int leftMillis) {
        int owedUntilMillis = Math.max(paidMillis[slot], unseenPaidMillis);
        if (owedUntilMillis <= leftMillis) {
            indebtedFromMillis[slot] = leftMillis;
        }
        paidMillis[slot] = Math.max(owedUntilMillis, leftMillis) + MILLIS_PER_COMMAND;
    }

    /** Before its first reading a unit counts as anything until its last load has ended, so that load always stays. */
    PlannerInput.Commanded of(PlannerInput.Commanded revision) {
        Setpoints all = revision.setpoints();
        int leftMillis = fromNow(revision.atMillis());
        if (leftMillis >= -BEARS_MILLIS) {
            return revision;
        }
        return revision.only(i -> {
            int slot = all.getSlots(i);
            int endMillis = fromNow(revision.atMillis() + all.getHoldMs(i));
            return endMillis >= neededFromMillis[slot]
                    || endMillis == lastLoadEndMillis[slot]
                    || leftMillis >= indebtedFromMillis[slot];
        });
    }

    private int fromNow(long millis) {
        return Math.clamp(millis - nowMillis, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
