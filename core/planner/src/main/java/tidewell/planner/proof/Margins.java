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

    // The error that the responses of a kind share. Each is about three deviations of what the lab measured.

    /** However well a kind has been predicted, the way that its meters have not shown may be off by this share. */
    static final double LEAST_MISFIT = 0.08;

    /** The next movement may be wrong by this many times as much as the recent ones. */
    static final double MISFIT_GROWTH = 1.5;

    /** Beyond this share the response's timing is in doubt too, and at twice as much the kind may be at its setpoints. */
    static final double TRUSTED_MISFIT = 0.35;

    /** An error is forgotten as the kind moves by this share of its nameplate. */
    static final double REMEMBERED_MOVEMENT = 0.3;

    /** A movement is as good as unknown until the kind has made one of a third of its size. This is the square. */
    static final double NOVELTY = 0.1;

    /** A kind may be further on, or less far, by this share of the way that it still has to go. */
    static final double TIMING_ERROR = 0.2;

    /** This share of what its newest readings were off by may go on, as it does while inverters ring. */
    static final double SURPRISE_ERROR = 0.7;

    /** Its meters may be later or sooner than their data sheet says by this share. */
    static final double LAG_ERROR = 0.2;

    /** Kinds have at least this share of their errors in common, since one model serves them all. */
    static final double COMMON_SHARE = 0.35;

    // Units that have not been metered, or heard, since a tick.

    /** A fault that the sample has missed hits more than this many units for each one sampled only once in 20 times. */
    static final double UNSEEN_UNITS = 3;

    /** A register's first reading after a fault shows only a part of it. */
    static final double SURPRISE_GROWTH = 1.5;

    /** The part is smaller for each second over which the register averages. */
    static final double SURPRISE_GROWTH_PER_SECOND = 0.6;

    /** Readings that are off by less than this many deviations of their sum are noise. */
    static final double SURPRISE_DEVIATIONS = 3;

    /** Up to this share of the load, meters that have repeated a value have done so by chance. */
    static final double CHANCE_REPEATS = 0.1;

    // Units that are out of reach.

    /** A unit may settle this much slower than was learned. */
    static final double SLOWER = 1.25;

    private Margins() {}
}
