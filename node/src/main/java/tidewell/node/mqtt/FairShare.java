package tidewell.node.mqtt;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Room that links share. Half is for whoever comes, and the rest only for links that hold less than an equal part of it. */
public final class FairShare {
    private final long maxBytes;
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicInteger links = new AtomicInteger();

    public FairShare(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean admits(int linkBytes) {
        long taken = bytes.get();
        return taken < maxBytes / 2 || (taken < maxBytes && linkBytes <= maxBytes / 2 / (links.get() + 1));
    }

    /** What one link holds has changed. */
    public void count(int beforeBytes, int afterBytes) {
        bytes.addAndGet(afterBytes - beforeBytes);
        links.addAndGet(Integer.signum(afterBytes) - Integer.signum(beforeBytes));
    }

    public long bytes() {
        return bytes.get();
    }
}
