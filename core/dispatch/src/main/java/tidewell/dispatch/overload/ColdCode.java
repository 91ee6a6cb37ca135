package tidewell.dispatch.overload;

/**
 * Whether a node is late because its code has yet to be compiled. Only work gets code compiled, so that passes in the first
 * half minute of targets, however long after the start they come. Setting pools aside would not shorten it, and would outlast
 * it. Any thread may use it. See journal/bugs/C401-cold-code-taken-for-an-overload.md.
 */
public final class ColdCode {
    private static final int LASTS_MILLIS = 30_000;

    private volatile long untilMillis = Long.MIN_VALUE;

    /** For a process that has not warmed up. */
    public void expect() {
        untilMillis = Long.MAX_VALUE;
    }

    /** A target has come. Two threads that race here differ by a moment. */
    void offered(long nowMillis) {
        if (untilMillis == Long.MAX_VALUE) {
            untilMillis = nowMillis + LASTS_MILLIS;
        }
    }

    boolean lasts(long nowMillis) {
        return nowMillis < untilMillis;
    }
}
