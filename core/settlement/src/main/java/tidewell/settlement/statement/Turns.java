package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.List;

/**
 * What one unit gave both ways where its power turned, and its record has neither way. Counters are split by sign only
 * every half second. So a turn begins at any power that the unit may have had that shortly before, whichever command
 * or record lay between.
 */
final class Turns {
    static final double UNCOUNTED_MILLIS = 500;

    /** However slowly a unit turns, this long of the smaller setpoint may cancel. */
    private static final int CANCELLED_MILLIS = 50;

    /** What cancels for a unit that swings past zero, as a time of the setpoint before. */
    private static final int RUNG_MILLIS = 5;

    private record Former(long watts, long untilMillis) {}

    private final UnitPower.Sink sink;
    private final List<Former> recent = new ArrayList<>();

    /** Of the last setpoint that had one, and what has been allowed for the turn to it. */
    private int sign;

    private long allowedWattMillis;

    Turns(UnitPower.Sink sink) {
        this.sink = sink;
    }

    void mayHaveGiven(long watts, long untilMillis) {
        if (watts != 0) {
            recent.add(new Former(watts, untilMillis));
        }
    }

    /** A record shows the power from this time on. */
    void knownFrom(long millis) {
        for (int i = recent.size() - 1; i >= 0; i--) {
            Former former = recent.get(i);
            if (former.untilMillis > millis) {
                recent.set(i, new Former(former.watts, millis));
            } else if (former.untilMillis + UNCOUNTED_MILLIS <= millis) {
                recent.remove(i);
            }
        }
    }

    void changed(Command command, long atMillis, int fromWatts, int toWatts, ResponseFit.Result fit) {
        mayHaveGiven(fromWatts, atMillis);
        if (toWatts != 0 && Integer.signum(toWatts) != sign) {
            sign = Integer.signum(toWatts);
            allowedWattMillis = 0;
        }
        long jumpWattMillis = Math.max(0, mostCancelled(atMillis, toWatts, fit.sharpest()) - allowedWattMillis);
        long wattMillis = jumpWattMillis;
        if (fromWatts != 0 && (long) fromWatts * toWatts <= 0) {
            long smallerWatts = Math.min(Math.abs((long) fromWatts), Math.abs((long) toWatts));
            wattMillis = command.hasSoundCounters()
                    ? Math.max(smallerWatts * CANCELLED_MILLIS, jumpWattMillis)
                            + Math.abs((long) fromWatts) * RUNG_MILLIS
                    : Math.round(Math.abs((double) fromWatts) * fit.best().lagMillis());
        } else if (jumpWattMillis == 0) {
            return;
        }
        allowedWattMillis += jumpWattMillis;
        command.payee().mayBeMore(wattMillis);
        command.payee().mayBeMore(-wattMillis);
        sink.cancelled(
                atMillis - Math.round(UNCOUNTED_MILLIS),
                atMillis + Math.round(fit.best().lagMillis() + UNCOUNTED_MILLIS),
                (double) jumpWattMillis / UNCOUNTED_MILLIS);
    }

    private long mostCancelled(long atMillis, int toWatts, StepResponse response) {
        double most = 0;
        for (Former former : recent) {
            if (former.watts * toWatts < 0) {
                double shareLeft = 1 - (double) Math.max(0, atMillis - former.untilMillis) / UNCOUNTED_MILLIS;
                most = Math.max(most, shareLeft * cancelledInAJump((double) former.watts, toWatts, response));
            }
        }
        return Math.round(most);
    }

    /** A jump can come just where both sides cancel between two counts. The longer a unit takes to turn, the less can. */
    private static double cancelledInAJump(double fromWatts, double toWatts, StepResponse response) {
        double stepWatts = Math.abs(toWatts - fromWatts);
        double millis = UNCOUNTED_MILLIS * Math.min(1, UNCOUNTED_MILLIS / (2 * response.turnMillis(stepWatts)));
        return Math.abs(fromWatts * toWatts) / stepWatts * millis;
    }
}
