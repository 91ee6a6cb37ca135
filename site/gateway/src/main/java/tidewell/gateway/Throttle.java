package tidewell.gateway;

import tidewell.gateway.api.Api;

/** Says when a request may be made: within the rate, not before a Retry-After, and slowly after any pause. */
final class Throttle {
    /** So many failures in a row are an outage, in which one request at a time tries the API. */
    private static final int OUTAGE_FAILURES = 3;

    private static final long LEAST_PAUSE_MILLIS = 500;
    private static final long MOST_PAUSE_MILLIS = 4_000;

    /** After a pause the rate rises from a tenth to all of it in this time. */
    private static final double RETURN_MILLIS = 10_000;

    private static final double LEAST_SHARE = 0.1;
    private static final double BURST_MILLIS = 200;
    private static final double MINUTE_MILLIS = 60_000;

    private final int mostAtOnce;
    private final double perMilli;
    private final double burst;

    private double credit = 1;
    private long creditMillis;
    private long pausedUntilMillis = Long.MIN_VALUE / 2;
    private long returnedMillis = Long.MIN_VALUE / 2;
    private long pauseMillis = LEAST_PAUSE_MILLIS;
    private int failures;
    private int inFlight;

    Throttle(int perMinute, int mostAtOnce, long nowMillis) {
        this.mostAtOnce = mostAtOnce;
        // The burst is part of the budget, so that no minute has more.
        burst = Math.max(1, perMinute * BURST_MILLIS / MINUTE_MILLIS);
        perMilli = (perMinute - burst) / MINUTE_MILLIS;
        creditMillis = nowMillis;
    }

    boolean allows(long nowMillis) {
        if (nowMillis < pausedUntilMillis) {
            return false;
        }
        double share = Math.clamp((double) (nowMillis - returnedMillis) / RETURN_MILLIS, LEAST_SHARE, 1);
        credit = Math.min(Math.max(1, share * burst), credit + share * perMilli * (double) (nowMillis - creditMillis));
        creditMillis = nowMillis;
        return credit >= 1 && inFlight < (isOut() ? 1 : mostAtOnce);
    }

    void sent() {
        credit--;
        inFlight++;
    }

    void answered(Api.Answer answer, long nowMillis) {
        inFlight--;
        if (answer instanceof Api.Answer.Wait waiting) {
            pause(waiting.millis(), nowMillis);
        } else if (!(answer instanceof Api.Answer.Failed)) {
            returnedMillis = isOut() ? Math.max(returnedMillis, nowMillis) : returnedMillis;
            failures = 0;
            pauseMillis = LEAST_PAUSE_MILLIS;
        } else if (++failures >= OUTAGE_FAILURES && nowMillis >= pausedUntilMillis) {
            pause(pauseMillis, nowMillis);
            pauseMillis = Math.min(2 * pauseMillis, MOST_PAUSE_MILLIS);
        }
    }

    private void pause(long millis, long nowMillis) {
        if (millis > 0) {
            pausedUntilMillis = Math.max(pausedUntilMillis, nowMillis + millis);
            returnedMillis = pausedUntilMillis;
        }
    }

    private boolean isOut() {
        return failures >= OUTAGE_FAILURES;
    }

    /** Whether a write may be expected to leave by then. */
    boolean isOpenBy(long millis) {
        return !isOut() && pausedUntilMillis < millis;
    }
}
