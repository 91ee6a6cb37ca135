package tidewell.dispatch.links;

import static tidewell.protocol.Commanding.LONGEST_HOLD_MILLIS;

import java.util.Arrays;
import tidewell.dispatch.state.RowPrefetch;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Setpoints;

/**
 * Keeps renewals out of the record. A unit that takes keep-alives is commanded with the longest hold, and the hold that
 * the planner wanted becomes its lease. While that command lasts, a renewal of it is logged and sent as a keep-alive. To
 * the planner and the battery it is all the same.
 */
public final class Leases {
    /** A keep-alive may be this much longer on its way than its command was, and still get its whole lease. */
    private static final int JITTER_MILLIS = 100;

    /** An agent looks at its meter ten times a second, and knows its refresh time only roughly. */
    private static final int REFRESH_SLACK_MILLIS = 1_000;

    // A unit's row: what it said last, and what this replica commanded last.
    private static final int TAKES_THEM = 0;
    private static final int APPLIED_STAMP = 1;
    /** When the setpoint ends, on our clock, or has ended for the purpose of keeping it alive. */
    private static final int LEASE_ENDS = 2;

    private static final int METER_WATTS = 3;
    private static final int COMMAND_STAMP = 4;
    private static final int COMMAND_MILLIS = 5;
    /** 0 if the command cannot be kept alive. */
    private static final int COMMAND_WATTS = 6;

    private static final int COLUMNS = 7;

    private final RowPrefetch ahead = new RowPrefetch();
    private long[] rows = {};

    public void grow(int units) {
        rows = Arrays.copyOf(rows, units * COLUMNS);
    }

    public void fetch(RowPrefetch units) {
        units.fetch(rows, COLUMNS);
    }

    public void heard(ReportRow report, long heardMillis) {
        int at = report.getSlot() * COLUMNS;
        // Only delivery records can show that a meter which repeats itself is right, and only a command closes one.
        boolean repeats = report.hasMeterAgeMs()
                ? report.getMeterAgeMs() > report.getMeterSpanMs() + REFRESH_SLACK_MILLIS
                : report.getDeliveredW() == rows[at + METER_WATTS];
        rows[at + TAKES_THEM] = report.getTakesKeepAlives() ? 1 : 0;
        rows[at + APPLIED_STAMP] = report.stamp();
        rows[at + LEASE_ENDS] = heardMillis + (repeats ? 0 : report.getHoldLeftMs());
        rows[at + METER_WATTS] = report.getDeliveredW();
    }

    /** A command is kept alive only under its own token. */
    public void tokenChanged() {
        for (int at = COMMAND_WATTS; at < rows.length; at += COLUMNS) {
            rows[at] = 0;
        }
    }

    /** The setpoints of a plan as they are logged, in the revision with this stamp and fence window. */
    public Setpoints logged(Setpoints planned, long stamp, int windowMillis, long nowMillis) {
        var commands =
                planned.toBuilder().clearSlots().clearWatts().clearHoldMs().clearPaceMs();
        var keepAlives = Setpoints.newBuilder();
        boolean anyLeased = false;
        ahead.clear();
        for (int i = 0; i < planned.getSlotsCount(); i++) {
            ahead.add(planned.getSlots(i));
        }
        fetch(ahead);
        for (int i = 0; i < planned.getSlotsCount(); i++) {
            int at = planned.getSlots(i) * COLUMNS;
            int holdMillis = planned.getHoldMs(i);
            boolean leased = rows[at + TAKES_THEM] != 0 && planned.getWatts(i) != 0 && holdMillis > 0;
            boolean onlyCommand = i == planned.getSlotsCount() - 1 && commands.getSlotsCount() == 0;
            if (leased && !onlyCommand && canBeKept(at, planned.getWatts(i), holdMillis, windowMillis, nowMillis)) {
                copy(planned, i, holdMillis, keepAlives).addKeptStamps(rows[at + COMMAND_STAMP]);
            } else {
                copy(planned, i, leased ? LONGEST_HOLD_MILLIS : holdMillis, commands)
                        .addLeaseMs(leased ? holdMillis : 0);
                anyLeased |= leased;
                rows[at + COMMAND_STAMP] = stamp;
                rows[at + COMMAND_MILLIS] = nowMillis;
                rows[at + COMMAND_WATTS] = leased ? planned.getWatts(i) : 0;
            }
        }
        if (keepAlives.getSlotsCount() > 0) {
            commands.setKeepAlives(keepAlives);
        }
        return (anyLeased ? commands : commands.clearLeaseMs()).build();
    }

    /** A keep-alive revives nothing, so the unit must have the command, and a lease that outlasts the fence window. */
    private boolean canBeKept(int at, int watts, int leaseMillis, int windowMillis, long nowMillis) {
        return watts == rows[at + COMMAND_WATTS]
                && rows[at + APPLIED_STAMP] >= rows[at + COMMAND_STAMP]
                && rows[at + LEASE_ENDS] >= nowMillis + windowMillis
                && nowMillis + leaseMillis + JITTER_MILLIS <= rows[at + COMMAND_MILLIS] + LONGEST_HOLD_MILLIS;
    }

    /** The reverse of {@link #logged}: how long each setpoint lasts if nothing follows. */
    public static Setpoints planned(Setpoints logged) {
        if (logged.getLeaseMsCount() == 0 && !logged.hasKeepAlives()) {
            return logged;
        }
        Setpoints keepAlives = logged.getKeepAlives();
        var planned = Setpoints.newBuilder().setFenceMs(logged.getFenceMs());
        int kept = 0;
        for (int i = 0; i <= logged.getSlotsCount(); i++) {
            int nextSlot = i < logged.getSlotsCount() ? logged.getSlots(i) : Integer.MAX_VALUE;
            for (; kept < keepAlives.getSlotsCount() && keepAlives.getSlots(kept) < nextSlot; kept++) {
                copy(keepAlives, kept, keepAlives.getHoldMs(kept), planned);
            }
            if (i < logged.getSlotsCount()) {
                int leaseMillis = leaseMillis(logged, i);
                copy(logged, i, leaseMillis == 0 ? logged.getHoldMs(i) : leaseMillis, planned);
            }
        }
        return planned.build();
    }

    /** 0 if the command has none. */
    static int leaseMillis(Setpoints logged, int index) {
        return logged.getLeaseMsCount() == 0 ? 0 : logged.getLeaseMs(index);
    }

    private static Setpoints.Builder copy(Setpoints from, int index, int holdMillis, Setpoints.Builder to) {
        to.addSlots(from.getSlots(index)).addWatts(from.getWatts(index)).addHoldMs(holdMillis);
        return from.getPaceMsCount() == 0 ? to : to.addPaceMs(from.getPaceMs(index));
    }
}
