package tidewell.dispatch.reports;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ObjLongConsumer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.overload.ReportBacklog;
import tidewell.dispatch.wire.Summary;

/**
 * One peer's summaries whose reports are still to be read. They are read one at a time, with the loop's other work in
 * between, so that a flood of them holds up no target, no entry of the log and no other peer's reports.
 */
final class PendingRelays {
    /** Several seconds of the largest pool's relays. Past it a summary loses its reports. */
    private static final int MAX_WAITING_BYTES = 32 << 20;

    /** Reading so little takes less time than a turn of its own would. */
    private static final int SMALL_BYTES = 4 << 10;

    private record Waiting(Summary summary, long cameMillis) {}

    private final ReplicaEnvironment environment;
    private final ObjLongConsumer<Summary> reader;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final ReportBacklog backlog;
    private long waitingBytes;

    /** The reader is also told when the summary came. */
    PendingRelays(ReplicaEnvironment environment, ReportBacklog backlog, ObjLongConsumer<Summary> reader) {
        this.environment = environment;
        this.backlog = backlog;
        this.reader = reader;
    }

    void add(Summary summary) {
        if (summary.getRelayedCount() == 0 && summary.getClosedSlotsCount() == 0) {
            return;
        }
        Summary kept = waitingBytes < MAX_WAITING_BYTES ? summary : withoutReports(summary);
        waitingBytes += kept.getSerializedSize();
        queue.addLast(new Waiting(kept, environment.nowMillis()));
        if (queue.size() == 1 && waitingBytes <= SMALL_BYTES) {
            environment.loop().executeBrief(this::readNext);
        } else if (queue.size() == 1) {
            environment.loop().executeRoutine(this::readNext);
        }
    }

    private void readNext() {
        Waiting next = take();
        while (backlog.isStale(next.cameMillis(), environment.nowMillis()) && !queue.isEmpty()) {
            reader.accept(withoutReports(next.summary()), next.cameMillis());
            next = take();
        }
        reader.accept(next.summary(), next.cameMillis());
        if (!queue.isEmpty()) {
            environment.loop().executeRoutine(this::readNext);
        }
    }

    private Waiting take() {
        Waiting next = queue.removeFirst();
        waitingBytes -= next.summary().getSerializedSize();
        return next;
    }

    /** News of closed links is not repeated, so it is never dropped. */
    private static Summary withoutReports(Summary summary) {
        return summary.toBuilder().clearRelayed().build();
    }
}
