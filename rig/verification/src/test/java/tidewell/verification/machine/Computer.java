package tidewell.verification.machine;

import java.nio.file.Path;

/** What outlives a process: the disk, the wall clock and the CPU. */
public final class Computer {
    /** Of the tasks on a starved computer, after which it waits for its CPU. */
    private static final double SHARE_THAT_WAIT = 0.03;

    public final int id;
    public final String name;
    public final Drive drive;
    final Network network;
    long clockErrorMicros;
    long backlogMillis;
    private long backlogSetMicros;
    private long drainedMicros;
    private long longestWaitMillis;

    public Computer(Network network, int id, String name, Path data) {
        this.network = network;
        this.id = id;
        this.name = name;
        drive = new Drive(network.timeline, data);
    }

    public void setClockError(long millis) {
        clockErrorMicros = millis * 1_000;
    }

    /** Zero restores the usual speed. */
    public void starve(long longestWaitMillis) {
        this.longestWaitMillis = longestWaitMillis;
    }

    /** Routine work waits this long, behind all other. Zero ends that. */
    public void setBacklog(long millis) {
        drainedMicros = Math.max(drainedMicros, network.timeline.nowMicros() + backlogMillis * 1_000);
        backlogMillis = millis;
        backlogSetMicros = network.timeline.nowMicros();
    }

    /** Until all has run that was queued behind an earlier backlog. */
    public long millisToDrain() {
        return Math.max(0, drainedMicros - network.timeline.nowMicros()) / 1_000;
    }

    public boolean hasHadItsBacklogSince(long trueMicros) {
        return backlogMillis > 0 && backlogSetMicros <= trueMicros;
    }

    long drawWaitForCpu() {
        return longestWaitMillis > 0 && network.timeline.chance(SHARE_THAT_WAIT)
                ? network.timeline.spread(1, longestWaitMillis)
                : 0;
    }
}
