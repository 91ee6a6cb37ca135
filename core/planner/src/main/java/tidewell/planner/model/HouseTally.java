package tidewell.planner.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Sums the baselines of quick and slow units by one rule: each has a time, and for any later instant it is in doubt. Such
 * houses may all have stopped, and each may have changed by its own size.
 */
public final class HouseTally {
    /** A verdict waits for readings up to this age. A quick unit's are seldom older. */
    private static final int AWAITED_SECONDS = 20;

    /** A house that was last read near zero may start at any time, so its size is at least this share of its unit's rating. */
    private static final double LEAST_SIZE_SHARE = 0.2;

    // By the whole seconds of their age. The last has all that are not awaited.
    private final double[] sums = new double[AWAITED_SECONDS + 1];
    private final double[] squares = new double[AWAITED_SECONDS + 1];

    private double allSquares;
    private double silentWatts;
    private int unknownUnits;
    private int leavingUnits;
    private double leavingWatts;
    private long members;

    /** Comes with each unit that answers or is silent. */
    public void member(int slot) {
        long spread = (slot + 1L) * 0x9E3779B97F4A7C15L;
        members += spread ^ (spread >>> 32);
    }

    /** @param ageSeconds of the oldest power that its baseline may describe, or NaN if it has never stated one */
    public void answering(double watts, double ageSeconds, double nameplateWatts) {
        boolean unknown = Double.isNaN(ageSeconds);
        unknownUnits += unknown ? 1 : 0;
        add(unknown ? AWAITED_SECONDS : (int) Math.clamp(ageSeconds, 0, AWAITED_SECONDS), watts, nameplateWatts, 1);
    }

    /** @param watts its last baseline, or NaN if it has never stated one */
    public void silent(double watts, double silentSeconds, double nameplateWatts) {
        if (Double.isNaN(watts)) {
            unknownUnits++;
            add(AWAITED_SECONDS, 0, nameplateWatts, 0);
        } else {
            double share = UnheardBaseline.keptShare(silentSeconds);
            silentWatts += share * watts;
            add(AWAITED_SECONDS, watts, nameplateWatts, share);
        }
    }

    /** Of a unit that is between two logs, and has stated a baseline. */
    public void leaving(double watts, double ageSeconds, double nameplateWatts) {
        leavingUnits++;
        leavingWatts += watts;
        answering(watts, ageSeconds, nameplateWatts);
    }

    private void add(int age, double watts, double nameplateWatts, double share) {
        double sizeWatts = Math.max(Math.abs(watts), LEAST_SIZE_SHARE * nameplateWatts);
        sums[age] += share * watts;
        squares[age] += share * share * sizeWatts * sizeWatts;
        allSquares += sizeWatts * sizeWatts;
    }

    public UnheardBaseline sum() {
        List<Long> late = new ArrayList<>();
        for (int age = 0; doubtWatts(age, AWAITED_SECONDS) > 0; age++) {
            late.add(doubtWatts(age, AWAITED_SECONDS));
        }
        return new UnheardBaseline(
                Math.round(silentWatts),
                doubtWatts(AWAITED_SECONDS, AWAITED_SECONDS + 1),
                unknownUnits,
                Math.round(Math.sqrt(allSquares)),
                new LateBaselines(late),
                new UnheardBaseline.Leaving(leavingUnits, Math.round(leavingWatts)),
                members);
    }

    private long doubtWatts(int fromAge, int belowAge) {
        double watts = 0;
        double squared = 0;
        for (int age = fromAge; age < belowAge; age++) {
            watts += sums[age];
            squared += squares[age];
        }
        return Math.round(Math.abs(watts) + Math.sqrt(squared));
    }
}
