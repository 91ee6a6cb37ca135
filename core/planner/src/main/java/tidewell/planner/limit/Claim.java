package tidewell.planner.limit;

/** One unit's claim on a bound, while {@link Quotas} are worked out. Powers are in the bound's direction, and never negative. */
public final class Claim {
    /** The order in which units get room. A limit then costs the pool the power that it misses least. */
    public enum Rank {
        QUICK,
        SLOW,
        /** It sleeps, rests for long, takes few changes or is on probation. */
        AWKWARD,
        /** It is not steered, and is asked only when the rest of the pool is not enough. */
        ABSENT
    }

    final Rank rank;
    final boolean locked;
    final double mostWatts;
    final double possibleWatts;
    double askedWatts;
    double fairWatts;
    double quotaWatts;
    private boolean cut;

    /**
     * @param locked its maker allows no setpoint now but the one in force, and zero
     * @param mostWatts what it could be made to give
     * @param possibleWatts the most that it may give from now on, if it is asked for no more
     * @param askedWatts by the setpoint that will be renewed
     */
    public Claim(Rank rank, boolean locked, double mostWatts, double possibleWatts, double askedWatts) {
        this.rank = rank;
        this.locked = locked;
        this.mostWatts = mostWatts;
        this.possibleWatts = possibleWatts;
        this.askedWatts = askedWatts;
    }

    public double quotaWatts() {
        return quotaWatts;
    }

    /** Its quota is less than it is asked for. */
    public boolean isCut() {
        return cut;
    }

    /** The part of its fair share that it is no longer asked for, but may still give. */
    double fadingWatts() {
        return Math.max(0, Math.min(fairWatts, possibleWatts) - askedWatts);
    }

    double lackingWatts() {
        return Math.max(0, fairWatts - possibleWatts);
    }

    /** Returns how much that takes off. */
    double cutTo(double watts) {
        double offWatts = askedWatts - watts;
        if (offWatts < 1) {
            return 0;
        }
        askedWatts = quotaWatts = watts;
        cut = true;
        return offWatts;
    }
}
