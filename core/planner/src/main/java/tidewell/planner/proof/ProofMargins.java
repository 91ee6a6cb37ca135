package tidewell.planner.proof;

/** What the proof allows for. Wider margins cost notices, and narrower ones false bounds: the lab counts both. */
final class ProofMargins {
    /** Meters that state no accuracy are taken to share an error of up to this share of their readings. */
    static final double UNSTATED_METER_ERROR = 0.003;

    /** Loaded units that meter less than this share of their setpoints on average have a common cause. */
    static final double COMMONLY_LOW_GAIN = 0.96;

    /** That mean is of about the last hundred readings. */
    static final double USUAL_GAIN_SMOOTHING = 0.01;

    // Between two instant readings.

    /**
     * How far power strays from a straight line between two readings, as a share of the ground that it covers. A unit
     * that settles at once strays by the whole of this, and one with this time constant by half.
     */
    static final double CURVE_SHARE = 0.45;

    /** A unit that is known to settle this slowly strays half as far. */
    static final double CURVE_TAU_SECONDS = 0.17;

    // Where a response stands in between two readings.

    /** A learned response may be wrong by this share of the way that it has gone since a reading. */
    static final double RESPONSE_ERROR = 0.15;

    /** However well a unit is timed, its power at a tick is in doubt by this share of a tick's movement. */
    static final double LEAST_TIMING_TICKS = 0.5;

    // The error that responses share there. Each is about three deviations of what the lab measured.

    /** The way that a mean does not show may be off by this share. */
    static final double SHAPE_ERROR = 0.25;

    /** This share of what the readings were off by may have been so before them, as it is while inverters ring. */
    static final double SURPRISE_ERROR = 0.7;

    /** Meters may be later or sooner than their data sheet says by this share. */
    static final double LAG_ERROR = 0.2;

    // Units at rest show a draw if their summed readings are so many deviations of their noise from zero.

    static final double SUDDEN_DRAW_DEVIATIONS = 3;

    /** Noise alone passes a proof's own margin about once an hour, so a sudden draw is proved only beyond this. */
    static final double SURE_DRAW_DEVIATIONS = 6;

    /** In the mean over all the time that a proof covers. */
    static final double LASTING_DRAW_DEVIATIONS = 1.5;

    // Units that are out of reach.

    /** A unit may settle this much slower than was learned. */
    static final double SLOWER = 1.25;

    private ProofMargins() {}
}
