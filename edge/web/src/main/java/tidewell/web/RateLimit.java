package tidewell.web;

/** A token bucket that starts full. It is for one thread. */
public final class RateLimit {
    private final double perMilli;
    private final double burst;
    private double tokens;
    private long filledMillis;

    public RateLimit(double perSecond, int burst, long nowMillis) {
        this.perMilli = perSecond / 1_000;
        this.burst = burst;
        this.tokens = burst;
        this.filledMillis = nowMillis;
    }

    public boolean allows(long nowMillis) {
        tokens = Math.min(burst, tokens + (nowMillis - filledMillis) * perMilli);
        filledMillis = nowMillis;
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
