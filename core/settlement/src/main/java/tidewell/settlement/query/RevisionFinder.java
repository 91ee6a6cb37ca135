package tidewell.settlement.query;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Seconds;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.ledger.LedgerTail;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.wire.Revision;

/** Finds a log's revisions and segments by their time, in a number of reads that does not grow with the fleet. */
public final class RevisionFinder {
    /** A revision has seconds from so long before it, and its commands have ended sooner than that after it. */
    public static final long REACH_MICROS = Seconds.LONGEST_WAIT * Times.SECOND_MICROS;

    private final Chain chain;
    private final List<Revision> unsealed;
    private @Nullable SegmentFile lastOpened;

    public RevisionFinder(LogRecord log) {
        chain = log.chain();
        unsealed = log.tail().map(LedgerTail::revisions).orElse(List.of());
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

    /** The first from this time on, unless it is past retention. */
    public Optional<Allocation> firstFrom(long micros) throws IOException {
        long number = firstEndingAfter(micros - 1);
        if (number <= chain.head().number() && open(number).isStub()) {
            return Optional.empty();
        }
        List<Revision> revisions = number > chain.head().number()
                ? unsealed
                : open(number).contents().getRevisionsList();
        return revisions.stream()
                .map(Revision::getAllocation)
                .filter(revision -> revision.getProposedUs() >= micros)
                .findFirst();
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

    /** Whether {@link #lastBefore} could give only its time. */
    public static boolean isPastRetention(Allocation revision) {
        return revision.getEpoch() == 0;
    }

    /** When the last revision was made of a target that may still stand at this time, or else that time. */
    public long standingSince(long micros) throws IOException {
        return lastBefore(micros)
                .filter(last -> !isPastRetention(last) && reaches(last, micros))
                .map(Allocation::getProposedUs)
                .orElse(micros);
    }

    public static boolean reaches(Allocation revision, long micros) {
        return Math.max(
                        revision.getProposedUs() + REACH_MICROS,
                        revision.getPhase().getUntilUs())
                > micros;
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
