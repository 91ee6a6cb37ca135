package tidewell.dispatch.lead;

/**
 * Says when a shard's leader whose news nobody answers lets another replica try. It cannot tell its own cut from a pool
 * that is down, so this replica waits twice as long each time, until it is answered again.
 */
public final class IsolationWatch {
    /** About 8 s of news. A pause of the process adds none. */
    private static final int UNANSWERED_NEWS = 40;

    private static final int MAX_DOUBLINGS = 4;

    private int unanswered;
    private int doublings;

    void asked() {
        unanswered++;
    }

    void answered() {
        unanswered = doublings = 0;
    }

    /** True once for each wait that has run out. */
    boolean givesUp() {
        if (unanswered < UNANSWERED_NEWS << doublings) {
            return false;
        }
        unanswered = 0;
        doublings = Math.min(MAX_DOUBLINGS, doublings + 1);
        return true;
    }
}
