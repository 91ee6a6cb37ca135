package tidewell.verification.world;

/** A monotonic clock with an origin and a rate of its own. */
public record Crystal(long startMicros, long originMillis, double rate) {
    /** Two clocks at opposite ends of this range differ by the 0.2% that the fence allows. */
    private static final double MAX_ERROR = 0.000_999;

    /** Two in three run at an end of the range, where a mistake in the fence's margins would show. */
    public static Crystal draw(Timeline timeline, long originMillis) {
        double error = Math.clamp(timeline.random().nextDouble(-3, 3), -1, 1) * MAX_ERROR;
        return new Crystal(timeline.nowMicros(), originMillis, 1 + error);
    }

    public long millisAt(long trueMicros) {
        return originMillis + (long) ((trueMicros - startMicros) * rate / 1_000);
    }

    /** True time by which the clock has surely moved on this far. */
    public long trueMicrosFor(long millis) {
        return (long) Math.ceil(millis * 1_000 / rate);
    }
}
