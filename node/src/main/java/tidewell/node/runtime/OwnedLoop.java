package tidewell.node.runtime;

import tidewell.protocol.Loop;

/** A {@link Loop}, as the part that made it sees it. */
public interface OwnedLoop extends Loop {
    /** Hands over a message that may be lost, unless too many wait already. */
    boolean offer(int bytes, Runnable task);

    /** For this long it does not give way, whatever it is told, and nor do the tasks that wait. Any thread may ask. */
    void hurry(long millis);

    /** Runs a last task after those that are due, and waits for it. Not for the loop's own tasks. */
    void stop(Runnable last);
}
