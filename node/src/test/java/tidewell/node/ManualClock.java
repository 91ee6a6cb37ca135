package tidewell.node;

import tidewell.protocol.Clock;

/** A clock that moves only when it is told to. */
public final class ManualClock implements Clock {
    private long nowMillis;

    public void advance(long millis) {
        nowMillis += millis;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMicros() {
        return 0;
    }
}
