package tidewell.planner.estimate;

/** Spreads what units would otherwise all do at once. */
public final class Stagger {
    private static final double GOLDEN_RATIO = 0.618_033_988_749_895;

    private Stagger() {}

    /** A number from 0 to 1 that is evenly spread over any run of slots. */
    public static double phase(int slot) {
        double turns = slot * GOLDEN_RATIO;
        return turns - Math.floor(turns);
    }
}
