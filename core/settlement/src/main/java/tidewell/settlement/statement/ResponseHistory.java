package tidewell.settlement.statement;

import java.util.BitSet;
import java.util.List;
import tidewell.protocol.Commanding;

/** A run of a unit's records, and the changes of setpoint that they show. Times are in milliseconds. */
final class ResponseHistory {
    /** A unit that shows less than this share of its setpoints, for this long in a row, is not slow: it does not follow. */
    private static final double STIRRED_SHARE = 0.1;

    private static final long UNFOLLOWED_MILLIS = 3_000;

    final double[] start;
    final double[] span;
    final double[] meanWatts;
    final double[] changeAt;
    final double[] changeWatts;
    double firstWatts;
    double unsettledSquares;
    double largestWatts;
    int records;
    int changes;

    ResponseHistory(List<Arrivals.Dated> commands, int changesWanted) {
        int rows = commands.size();
        start = new double[2 * rows];
        span = new double[2 * rows];
        meanWatts = new double[2 * rows];
        changeAt = new double[2 * rows];
        changeWatts = new double[2 * rows];
        BitSet unfollowed = unfollowed(commands);
        int setpoint = 0;
        for (int row = 0; row < rows && changes < changesWanted; row++) {
            Arrivals.Dated dated = commands.get(row);
            Command command = dated.command();
            if (command.inForceMillis() == 0) {
                continue;
            }
            start[records] = dated.startMillis();
            span[records] = command.inForceMillis();
            meanWatts[records] = command.deliveredWatts();
            double shownFrom = start[records] + command.counted().lateMillis();
            int followedWatts = unfollowed.get(row) ? 0 : command.setpointWatts();
            if (records == 0) {
                firstWatts = followedWatts;
                unsettledSquares = command.continuesRecords()
                        ? 0
                        : firstWatts * firstWatts * Math.max(0, Turns.UNCOUNTED_MILLIS - command.inForceMillis());
            } else {
                change(shownFrom, (double) followedWatts - setpoint);
            }
            setpoint = followedWatts;
            largestWatts = Math.max(largestWatts, Math.abs((double) setpoint));
            if (dated.ranOut()) {
                change(shownFrom + span[records], -(double) setpoint);
                setpoint = 0;
            }
            records++;
            if (row + 1 < rows) {
                addFall(command, commands.get(row + 1).command());
            }
        }
    }

    private static BitSet unfollowed(List<Arrivals.Dated> commands) {
        var rows = new BitSet();
        int from = 0;
        long stillMillis = 0;
        int formerWatts = 0;
        for (int row = 0; row < commands.size(); row++) {
            Command command = commands.get(row).command();
            if (command.inForceMillis() == 0 || command.setpointWatts() == 0) {
                continue;
            }
            double share = (double) command.deliveredWatts() / command.setpointWatts();
            // Power that crosses zero within a record can have a mean of nothing.
            boolean reverses = (double) formerWatts / command.setpointWatts() <= -STIRRED_SHARE;
            formerWatts = command.deliveredWatts();
            if (reverses || Math.abs(share) >= STIRRED_SHARE) {
                from = row + 1;
                stillMillis = 0;
                continue;
            }
            stillMillis += command.inForceMillis();
            if (stillMillis >= UNFOLLOWED_MILLIS + command.counted().lateMillis()) {
                rows.set(from, row + 1);
            }
        }
        return rows;
    }

    /** One that was counted is as good as a record, and shows the largest steps. */
    private void addFall(Command command, Command next) {
        long millis = Math.min(next.gapAfter(command).orElse(0), Commanding.LONGEST_HOLD_MILLIS);
        if (millis > 0 && next.hasSoundCounters()) {
            start[records] = start[records - 1] + span[records - 1];
            span[records] = (double) millis;
            meanWatts[records++] = (double) next.counted().fall().net() / (double) millis;
        }
    }

    private void change(double at, double watts) {
        if (watts != 0) {
            changeAt[changes] = at;
            changeWatts[changes++] = watts;
        }
    }
}
