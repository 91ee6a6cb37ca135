package tidewell.gateway.api;

/** When one request that fails is next tried. Its pauses double. */
public final class Backoff {
    private static final int MOST_DOUBLINGS = 20;

    private int failures;
    private long dueMillis = Long.MIN_VALUE;

    public void failed(long nowMillis, long leastMillis, long mostMillis) {
        dueMillis = nowMillis + Math.min(leastMillis << Math.min(failures++, MOST_DOUBLINGS), mostMillis);
    }

    public void succeeded() {
        failures = 0;
        hurry();
    }

    /** What it may have failed for has passed. */
    public void hurry() {
        dueMillis = Long.MIN_VALUE;
    }

    public boolean isFailing() {
        return failures > 0;
    }

    public long dueMillis() {
        return dueMillis;
    }
}
