package tidewell.settlement.query;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.ledger.Tail;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Revision;

/** Finds a log's revisions and segments by their time, in a number of reads that does not grow with the fleet. */
public final class RevisionFinder {
    private final Chain chain;
    private final List<Revision> unsealed;
    private @Nullable SegmentFile lastOpened;

    public RevisionFinder(LogRecord log) {
        chain = log.chain();
        unsealed = log.tail().map(Tail::revisions).orElse(List.of());
    }

    /** The time of the first revision, if there is one. */
    public Optional<Long> firstMicros() throws IOException {
        long number = firstEndingAfter(0);
        return number <= chain.head().number()
                ? Optional.of(chain.link(number).firstMicros())
                : unsealed.stream()
                        .findFirst()
                        .map(first -> first.getAllocation().getProposedUs());
    }

    /** Of one that is past retention there is only the time. */
    public Optional<Allocation> lastBefore(long micros) throws IOException {
        Optional<Allocation> last = lastBefore(micros, unsealed);
        for (long number = Math.min(chain.head().number(), firstEndingAfter(micros));
                last.isEmpty() && number > 0;
                number--) {
            Link link = chain.link(number);
            if (link.throughStamp() > link.afterStamp() && link.firstMicros() < micros) {
                last = open(number).isStub()
                        ? Optional.of(Allocation.newBuilder()
                                .setProposedUs(Math.min(link.lastMicros(), micros - 1))
                                .build())
                        : lastBefore(micros, open(number).contents().getRevisionsList());
            }
        }
        return last;
    }

    private static Optional<Allocation> lastBefore(long micros, List<Revision> revisions) {
        return revisions.reversed().stream()
                .map(Revision::getAllocation)
                .filter(revision -> revision.getProposedUs() < micros)
                .findFirst();
    }

    /** The first segment that has a later revision, or else the newest. */
    public Optional<SegmentFile> segmentAfter(long micros) throws IOException {
        long number = Math.min(chain.head().number(), firstEndingAfter(micros));
        return number == 0 ? Optional.empty() : Optional.of(open(number));
    }

    /** The number after the head's if there is none. It searches back from there, since an export lacks the oldest links. */
    private long firstEndingAfter(long micros) throws IOException {
        long low = 1;
        long high = chain.head().number() + 1;
        for (long stride = 1; low < high; stride = Math.min(2 * stride, high)) {
            long probe = Math.max(high - stride, (low + high) >>> 1);
            if (chain.link(probe).lastMicros() > micros) {
                high = probe;
            } else {
                low = probe + 1;
            }
        }
        return low;
    }

    public SegmentFile open(long number) throws IOException {
        if (lastOpened == null || lastOpened.link().number() != number) {
            lastOpened = chain.open(number);
        }
        return lastOpened;
    }
}
