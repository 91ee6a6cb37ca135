package tidewell.protocol;

/**
 * Keeps the writes to one battery within a number for any 24 hours. A sixth of that number can be saved up, and the rest
 * comes evenly through the day. It begins with all that can be saved. Times are seconds on any one clock.
 */
public final class WriteBudget {
    private static final double DAY_SECONDS = 86_400;
    private static final double SAVED_SHARE = 1.0 / 6;

    /** A load is written only if its release can be too. */
    private static final int WRITES_OF_A_LOAD = 2;

    private final double savableWrites;
    private final double secondsPerWrite;

    /** When it has saved all that it can. */
    private double fullSeconds = Double.NEGATIVE_INFINITY;

    /** @param writesPerDay 0 for no limit */
    public WriteBudget(int writesPerDay) {
        savableWrites = Math.max(WRITES_OF_A_LOAD, SAVED_SHARE * writesPerDay);
        secondsPerWrite = writesPerDay == 0 ? 0 : DAY_SECONDS / Math.max(1, writesPerDay - savableWrites);
    }

    /** The time in which it gains one write. */
    public double secondsPerWrite() {
        return secondsPerWrite;
    }

    /** Counts a write. A release is never held back, so it may run into debt. */
    public void spend(double nowSeconds) {
        fullSeconds = Math.max(fullSeconds, nowSeconds) + secondsPerWrite;
    }

    /** How long a new load must wait. */
    public double waitSeconds(double nowSeconds) {
        return Math.max(0, fullSeconds - nowSeconds - (savableWrites - WRITES_OF_A_LOAD) * secondsPerWrite);
    }

    /** When it has saved all that it can, if nothing more is written. That is all of its state. */
    public double fullSeconds() {
        return fullSeconds;
    }

    public void fullAt(double seconds) {
        fullSeconds = seconds;
    }
}
