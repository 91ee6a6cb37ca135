package tidewell.desk.offer;

/** What a pool can hold one way, and why not more. */
public record Power(double kw, Cause cause) {
    public enum Cause {
        /** Firm power: what is left after losing the worst failure domain. */
        POWER,
        /** What the units reach within the deadline. */
        SPEED,
        /** What their energy sustains until a trade can mend it. */
        CHARGE,
        /** Of today's units, or of those that have left. */
        RATINGS,
        FORECAST,
        OUTAGE,
        GRID_LIMIT,
        ENERGY_SCHEDULE,
        SOLD_KW
    }

    public Power {
        kw = Math.max(0, kw);
    }

    /** The lesser of the two, or this if they are equal. */
    Power atMost(Power other) {
        return other.kw < kw ? other : this;
    }
}
