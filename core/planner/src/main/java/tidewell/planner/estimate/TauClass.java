package tidewell.planner.estimate;

/** Settling times in classes 14% apart, so that units which settle alike can be summed. */
public final class TauClass {
    public static final int COUNT = 40;

    private static final double SHORTEST_SECONDS = 0.05;
    private static final double LOG_PER_CLASS = 0.13;

    private TauClass() {}

    public static int of(double tauSeconds) {
        return Math.clamp(Math.round(Math.log(tauSeconds / SHORTEST_SECONDS) / LOG_PER_CLASS), 0, COUNT - 1);
    }

    public static double seconds(int tauClass) {
        return SHORTEST_SECONDS * Math.exp(tauClass * LOG_PER_CLASS);
    }
}
