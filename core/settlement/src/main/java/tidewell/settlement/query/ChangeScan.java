package tidewell.settlement.query;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;
import tidewell.common.InputException;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Change;
import tidewell.settlement.segment.Link;
import tidewell.settlement.wire.Changes;
import tidewell.settlement.wire.EvidenceNotes;

/** The changes and alarms that a pool's log took in a period. Each lies between the revisions of the segments on either side of its own. */
record ChangeScan(LogRecord record, Selection selection) {
    /** Far more than the nodes' clocks differ. */
    private static final long MARGIN_MICROS = Duration.ofMinutes(1).toNanos() / 1_000;

    /** Oldest first. */
    void visit(Scan.Visitor<Change> visitor) throws IOException {
        read(stored -> visit(stored.getChangesList(), Change::getTakenUs, visitor));
    }

    void visitAlarms(Scan.Visitor<AlarmEvent> visitor) throws IOException {
        read(stored -> visit(stored.getAlarmsList(), AlarmEvent::getTakenUs, visitor));
    }

    private void read(Scan.Visitor<Changes> visitor) throws IOException {
        for (long number : segments()) {
            EvidenceNotes evidence =
                    ChainScan.withRows(record.chain().open(number)).notes();
            if (evidence.getChanges().isEmpty() && !evidence.getChangesHash().isEmpty()) {
                throw new InputException(
                        "this copy leaves out the owners, and the changes and alarms with them: ask a node, or read a backup");
            }
            visitor.visit(Changes.parseFrom(evidence.getChanges()));
        }
        if (record.tail().isPresent()) {
            visitor.visit(record.tail().get().changesAndAlarms(Long.MAX_VALUE));
        }
    }

    Deque<Long> segments() throws IOException {
        var numbers = new ArrayDeque<Long>();
        long nextRevisionMicros = Long.MAX_VALUE - MARGIN_MICROS;
        for (long number = record.chain().head().number();
                number > 0 && nextRevisionMicros + MARGIN_MICROS >= selection.fromMicros();
                number--) {
            Link link = record.chain().link(number);
            if (link.lastMicros() - MARGIN_MICROS >= selection.toMicros()) {
                numbers.clear();
            }
            numbers.addFirst(number);
            nextRevisionMicros = link.throughStamp() > link.afterStamp() ? link.lastMicros() : nextRevisionMicros;
        }
        return numbers;
    }

    private <T> void visit(List<T> all, ToLongFunction<T> takenMicros, Scan.Visitor<T> visitor) throws IOException {
        for (T each : all) {
            if (selection.containsTime(takenMicros.applyAsLong(each))) {
                visitor.visit(each);
            }
        }
    }
}
