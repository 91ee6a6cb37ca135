package tidewell.dispatch.overload;

import tidewell.protocol.Clock;
import tidewell.protocol.Loop;

/**
 * Notices that the process has stood still, whether stopped, swapped out or collecting garbage. What it reads just
 * afterwards may have lain in a socket for all that time, and nothing in the message shows it.
 */
public final class StallWatch {
    private static final long TICK_MILLIS = 50;
    /** The margin between a target's verdict and its deadline. A longer wait would make a notice late. */
    private static final long STALL_MILLIS = 500;
    /** Long enough to empty the sockets. */
    private static final long DOUBT_MILLIS = 250;

    private final Clock clock;
    private long lastSeenMillis;
    private long stalledMillis;
    private long doubtUntilMillis = Long.MIN_VALUE;

    public StallWatch(Clock clock) {
        this.clock = clock;
        this.lastSeenMillis = clock.nowMillis();
    }

    public void keepWatch(Loop loop) {
        justWoke();
        loop.schedule(() -> keepWatch(loop), TICK_MILLIS);
    }

    /** It looks at the clock itself, since after a stall the caller may run before the next tick does. */
    public synchronized boolean justWoke() {
        long nowMillis = clock.nowMillis();
        if (nowMillis - lastSeenMillis > STALL_MILLIS) {
            stalledMillis = lastSeenMillis < doubtUntilMillis ? stalledMillis : lastSeenMillis;
            doubtUntilMillis = nowMillis + DOUBT_MILLIS;
        }
        lastSeenMillis = nowMillis;
        return nowMillis < doubtUntilMillis;
    }

    /** How long what was read so long ago can have lain in a socket before, by the last stall. */
    public synchronized long unseenMillis(long ageMillis) {
        justWoke();
        long readMillis = clock.nowMillis() - ageMillis;
        return readMillis < doubtUntilMillis ? Math.max(0, readMillis - stalledMillis) : 0;
    }
}
