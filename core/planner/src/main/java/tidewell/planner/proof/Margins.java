package tidewell.planner.proof;

/** What the proof allows for. Wider margins cost notices, and narrower ones false bounds: the lab counts both. */
final class Margins {
    /** Meters that state no accuracy are taken to share an error of up to this share of their readings. */
    static final double UNSTATED_METER_ERROR = 0.003;

    // Between two instant readings.

    /**
     * How far power strays from a straight line between two readings, as a share of the ground that it covers. A unit
     * that settles at once strays by the whole of this, and one with this time constant by half.
     */
    static final double CURVE_SHARE = 0.45;

    /** A unit that is known to settle this slowly strays half as far. */
    static final double CURVE_TAU_SECONDS = 0.17;

    // Where a response stands in for a reading.

    /** A learned response may be wrong by this share of the way that it has gone since a reading. */
    static final double RESPONSE_ERROR = 0.15;

    /** However well a unit is timed, its power at a tick is in doubt by this share of a tick's movement. */
    static final double LEAST_TIMING_TICKS = 0.5;

    // Units that have not been metered, or heard, since a tick.

    /** A fault that the sample has missed hits more than this many units for each one sampled only once in 20 times. */
    static final double UNSEEN_UNITS = 3;

    /** The units of a kind share an error in their response of up to this share of their movement since a reading. */
    static final double COMMON_ERROR = 0.1;

    /** A register's first reading after a fault shows only a part of it. */
    static final double SURPRISE_GROWTH = 1.5;

    /** Readings that are off by less than this many deviations of their sum are noise. */
    static final double SURPRISE_DEVIATIONS = 3;

    /** Up to this share of the load, meters that have repeated a value have done so by chance. */
    static final double CHANCE_REPEATS = 0.1;

    // Units that are out of reach.

    /** A unit may settle this much slower than was learned. */
    static final double SLOWER = 1.25;

    private Margins() {}
}
