package tidewell.node.mqtt;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Room that senders share. Half is for whoever comes, and the rest only for those that hold less than an equal part of it. */
public final class FairShare {
    private final long maxBytes;
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicInteger senders = new AtomicInteger();

    public FairShare(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean admits(int senderBytes) {
        long taken = bytes.get();
        return taken < maxBytes / 2 || (taken < maxBytes && senderBytes <= maxBytes / 2 / (senders.get() + 1));
    }

    /** What one sender holds has changed. */
    public void count(int beforeBytes, int afterBytes) {
        bytes.addAndGet(afterBytes - beforeBytes);
        senders.addAndGet(Integer.signum(afterBytes) - Integer.signum(beforeBytes));
    }

    public long bytes() {
        return bytes.get();
    }
}
