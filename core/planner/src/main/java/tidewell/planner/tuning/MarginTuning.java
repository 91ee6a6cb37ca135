package tidewell.planner.tuning;

/** How far power is aimed beside its target on purpose. See journal/decisions/overdrive.md. */
public final class MarginTuning {

    // ---- While a large move settles ----

    /** The slowest units' tails last about this long. */
    public static final double SETTLING_SECONDS = 6;

    /** The forecast is off by up to this share of a fall that no reading has shown yet. */
    public static final double FALLEN_SHARE = 0.05;

    /** Power is kept below the target by up to this share of it, so that an error the other way does not pass zero. */
    public static final double MOST_FALLEN_SHARE = 0.55;

    /** A shard that is not small keeps this share instead. A small one may be left with load against its tail. */
    public static final double LARGE_SHARDS_FALLEN_SHARE = 0.9;

    /** Its homes swing back about 7 s after a fall, so at a small target it keeps that for longer. */
    public static final double LARGE_SHARDS_MEMORY_SECONDS = 10;

    /** By this much less while the fall is still unread: homes first swing too far, and their tails come later. */
    public static final double SWINGING_SHARE = 0.5;

    /** With no quick units, it is off by this share of what is on its way before that can be taken back. */
    public static final double RISING_SHARE = 0.06;

    /** But by no more than this share of the target, or a reversal would be late to pass zero. */
    public static final double MOST_RISING_SHARE = 0.2;

    /** Power then swings by this share of what was lately on its way. */
    public static final double RISEN_SHARE = 0.06;

    /** With steering's own slack, more than this would leave the band. */
    public static final double MOST_RISEN_BANDS = 0.55;

    /** Units with up to this lag correct an error in time. With a second more they do not. */
    public static final double QUICK_LAG_SECONDS = 1.5;

    // ---- Ringing ----

    /** Units that do not ring can seem to, by up to this share of the sold power beyond the band. */
    public static final double STRONG_RINGING_SHARE = 0.03;

    // ---- The lean toward units that may have tripped ----

    public static final double USUAL_LEAN_BANDS = 0.45;

    public static final double LEAN_AFTER_A_TRIP_BANDS = 0.75;

    /** With more than this in doubt no aim suits both a trip and a failed link, and the forecast is at its worst. */
    public static final double HOPELESS_BANDS = 4;

    // ---- Inverters that their agents lost ----

    /** This share of the sold power may come beyond the band. The rest of the promised 3% is for the forecast's errors. */
    public static final double LOST_INVERTERS_SHARE = 0.015;

    private MarginTuning() {}
}
