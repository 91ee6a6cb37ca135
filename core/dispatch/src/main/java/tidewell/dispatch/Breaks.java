package tidewell.dispatch;

/** When a replica last may have missed its units' reports: it started, stood still, was cut off or was behind. */
final class Breaks {
    /** A replica that stands still for this long has missed a report of each unit. Twice the gap of a resting one's ticks. */
    private static final int STANDSTILL_MILLIS = 800;

    private long tickedMillis;
    private long lastMillis;

    Breaks(long startedMillis) {
        tickedMillis = lastMillis = startedMillis;
    }

    /** @param inTouch it hears a majority, and is not behind */
    void tick(long nowMillis, boolean inTouch) {
        lastMillis = inTouch ? lastMillis(nowMillis) : nowMillis;
        tickedMillis = nowMillis;
    }

    /** Some units were unheard until this time, for another reason. */
    void missed(long untilMillis) {
        lastMillis = Math.max(lastMillis, untilMillis);
    }

    long lastMillis(long nowMillis) {
        return nowMillis - tickedMillis >= STANDSTILL_MILLIS ? nowMillis : lastMillis;
    }
}
