package tidewell.protocol;

/**
 * How long to wait for a large answer before asking again. Asking faster than a slow link carries the answers fills it with
 * copies. The wait grows only when an answer proves to be late, so a peer that is down does not lengthen it.
 */
public final class AnswerWait {
    /** Room for a few megabytes ahead of the answer, on a link of 0.1 MB/s. */
    private static final long MOST_MILLIS = 64_000;

    private final long leastMillis;
    private long waitMillis;
    private long askedMillis;

    public AnswerWait(long leastMillis) {
        this.leastMillis = leastMillis;
        waitMillis = leastMillis;
    }

    /** Gives the time at which to stop waiting. */
    public long asked(long nowMillis) {
        askedMillis = nowMillis;
        return nowMillis + waitMillis;
    }

    public void answered(long nowMillis) {
        if (nowMillis - askedMillis < waitMillis / 4) {
            waitMillis = Math.max(leastMillis, waitMillis / 2);
        }
    }

    /** An answer has come that was no longer waited for. */
    public void answeredLate() {
        waitMillis = Math.min(MOST_MILLIS, 2 * waitMillis);
    }
}
