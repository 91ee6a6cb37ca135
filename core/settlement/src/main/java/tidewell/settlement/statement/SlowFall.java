package tidewell.settlement.statement;

import tidewell.protocol.Commanding;

/**
 * What a slow battery may still give once no counter or model follows it. A lag only delays energy, so that is about what
 * its records have lacked since its power last was zero.
 */
final class SlowFall {
    private static final int COUNTED_MILLIS = Commanding.LONGEST_HOLD_MILLIS;

    /** No fall is taken to hold more than its first power for so long, as with a ramp of two minutes. */
    private static final int LONGEST_MILLIS = 60_000;

    /** Power that rises through a record, after a dead time, ends at up to so many times its mean. */
    private static final int MOST_OVER_MEAN = 3;

    private static final int ROOT_STEPS = 64;

    private boolean hasRecords;
    private long meanWatts;
    private long setpointWatts;
    private Command.Payee payee = (_, _) -> {};

    /** Asked for, and neither paid nor in doubt yet. */
    private double owedWattMillis;

    /** What the fall that is under way may give from then on. */
    private double restWattMillis;

    private double restMostWatts;
    private long restFromMillis;

    void recorded(Command command) {
        long watts = command.deliveredWatts();
        if (!command.continuesRecords() || watts * meanWatts < 0 || (watts == 0 && command.setpointWatts() == 0)) {
            owedWattMillis = 0;
        } else if (!hasRecords) {
            // Its rise was before the period.
            owedWattMillis = (double) watts * LONGEST_MILLIS;
        }
        hasRecords = true;
        meanWatts = watts;
        setpointWatts = command.setpointWatts();
        payee = command.payee();
        owedWattMillis += (double) (setpointWatts - watts) * command.inForceMillis();
    }

    /** No counter has this fall, of which so much is paid or in doubt already. */
    void unseen(long wattMillis, long fromMillis) {
        double mostWattMillis = mostWatts() * LONGEST_MILLIS;
        owedWattMillis = upTo(upTo(owedWattMillis, mostWattMillis) - (double) wattMillis, mostWattMillis);
        restWattMillis = owedWattMillis;
        restMostWatts = mostWatts();
        restFromMillis = fromMillis;
    }

    /** The last record's mean is the fall's first power only if the unit had settled. Otherwise it would show a slower fall than there was. */
    void counted(long modelWatts, long wattMillis, long fromMillis, long toMillis) {
        owedWattMillis -= (double) wattMillis;
        if (toMillis > fromMillis + COUNTED_MILLIS) {
            double afterMean = restAfter(wattMillis, meanWatts);
            owedWattMillis = upTo(owedWattMillis, afterMean);
            double likely = setpointWatts == 0
                    ? 0
                    : Math.abs(modelWatts) > Math.abs(meanWatts) ? restAfter(wattMillis, modelWatts) : afterMean;
            restWattMillis = Math.abs(likely) > Math.abs(owedWattMillis) ? likely : owedWattMillis;
            restMostWatts = (double) wattMillis / COUNTED_MILLIS;
            restFromMillis = fromMillis + COUNTED_MILLIS;
        }
    }

    /** Passes on the doubt of any fall until then. */
    void endAt(long untilMillis, UnitPower.Sink sink) {
        if (restWattMillis == 0) {
            return;
        }
        double share = Math.min(1, Math.abs(restMostWatts * COUNTED_MILLIS / restWattMillis));
        for (long from = restFromMillis;
                from < untilMillis && Math.abs(restWattMillis * share) >= COUNTED_MILLIS;
                from += COUNTED_MILLIS) {
            long millis = Math.min(COUNTED_MILLIS, untilMillis - from);
            double wattMillis = upTo(restWattMillis * share, restMostWatts * (double) millis);
            long milliwatts = Math.round(wattMillis * 1_000 / (double) millis);
            sink.doubt(from, from + millis, Math.max(0, -milliwatts), Math.max(0, milliwatts));
            payee.mayBeMore(Math.round(wattMillis));
            restWattMillis -= wattMillis;
            owedWattMillis = upTo(owedWattMillis - wattMillis, owedWattMillis);
        }
        restWattMillis = 0;
    }

    /** At the last record's end. */
    private double mostWatts() {
        double risenWatts = upTo((double) setpointWatts, (double) MOST_OVER_MEAN * (double) meanWatts);
        return Math.abs(risenWatts) > Math.abs((double) meanWatts) ? risenWatts : (double) meanWatts;
    }

    /** Of the falls from this power that give so much in the counted time, one that fades by a constant share has the longest rest. */
    private static double restAfter(long wattMillis, long firstWatts) {
        double share = firstWatts == 0 ? 0 : Math.min(1, (double) wattMillis / (double) firstWatts / COUNTED_MILLIS);
        if (share <= 0) {
            return 0;
        }
        // What is left of the power after the counted time: the root of (1 - left) / -ln(left) = share.
        double left = 0;
        double before = -1;
        for (int step = 0; step < ROOT_STEPS && left != before; step++) {
            before = left;
            left = StrictMath.exp((left - 1) / share);
        }
        return (double) wattMillis * left / (1 - left);
    }

    /** From zero to the limit, which may be negative. */
    private static double upTo(double value, double limit) {
        return Math.max(Math.min(0, limit), Math.min(value, Math.max(0, limit)));
    }
}
