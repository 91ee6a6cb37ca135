package tidewell.dispatch.fence;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.wire.Forward;
import tidewell.dispatch.wire.Summary;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;

/** The one place where a time that another replica speaks of becomes a time on our clock. No wall clock has a say. */
public final class PeerTimeConverter {
    /** Twice the largest pool's replicas, since a process's entries outlive it. */
    private static final int MAX_PROCESSES = 16;

    private static final PeerClock STRANGER = new PeerClock();

    private final ReplicaEnvironment environment;
    private final SequencedMap<Long, PeerClock> clockByProcess = new LinkedHashMap<>(MAX_PROCESSES, 1, true);

    public PeerTimeConverter(ReplicaEnvironment environment) {
        this.environment = environment;
    }

    public void heard(Summary summary) {
        ClockEcho theirs = summary.getClock();
        PeerClock clock = clockByProcess.computeIfAbsent(theirs.getProcessId(), _ -> new PeerClock());
        clock.theirsCameFirst(theirs.getClockMs(), environment.nowMillis());
        if (summary.getEcho().getProcessId() == environment.processId()) {
            clock.oursCameFirst(summary.getEcho().getClockMs(), theirs.getClockMs() - summary.getEchoHeldMs());
        }
        if (clockByProcess.size() > MAX_PROCESSES) {
            clockByProcess.pollFirstEntry();
        }
    }

    /** Our clock showed at least this when that reading was made, whichever process made it. */
    public long earliestMillis(ClockEcho reading) {
        return reading.getProcessId() == environment.processId()
                ? reading.getClockMs()
                : clockOf(reading).earliestMillis(reading.getClockMs());
    }

    /** All of an entry's echoes were read before it was proposed, and the first just then. */
    public DueTime of(Allocation allocation, long arrivedMillis) {
        long earliestMillis = -PeerClock.UNBOUNDED_MILLIS;
        long latestMillis = arrivedMillis;
        for (ClockEcho echo : allocation.getEchoesList()) {
            long heldMillis = (long) (echo.getHeldS() * 1e3 * (1 - ClockPairs.DRIFT));
            earliestMillis = Math.max(earliestMillis, earliestMillis(echo) + heldMillis);
        }
        if (allocation.getEchoesCount() > 0) {
            ClockEcho proposers = allocation.getEchoes(0);
            latestMillis = Math.min(latestMillis, clockOf(proposers).latestMillis(proposers.getClockMs()));
        }
        return new DueTime(
                Math.min(earliestMillis, latestMillis) - allocation.getAgeMs(), latestMillis - allocation.getAgeMs());
    }

    public long earliestSentMillis(Forward forward) {
        return Math.max(earliestMillis(forward.getEcho()), earliestMillis(forward.getClock()));
    }

    private PeerClock clockOf(ClockEcho reading) {
        return clockByProcess.getOrDefault(reading.getProcessId(), STRANGER);
    }
}
