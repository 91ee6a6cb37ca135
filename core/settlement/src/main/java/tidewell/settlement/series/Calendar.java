package tidewell.settlement.series;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidewell.protocol.Seconds;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.query.ChainScan;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.RevisionFinder;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.statement.Quarters;
import tidewell.settlement.wire.Page;
import tidewell.settlement.wire.PagePlace;

/** Which times a pool's own log knows anything of, and where their pages are. */
final class Calendar {
    /** A revision has seconds from so long before it, and its commands have ended sooner than that after it. */
    private static final long REACH_MICROS = Seconds.LONGEST_WAIT * SECOND_MICROS;

    private final RevisionFinder revisions;

    Calendar(LogRecord own) {
        revisions = new RevisionFinder(own);
    }

    Optional<Long> firstMicros() throws IOException {
        return revisions.firstMicros();
    }

    Optional<Long> lastMicros() throws IOException {
        return revisions.lastBefore(Long.MAX_VALUE).map(Allocation::getProposedUs);
    }

    /** Whether the record may know anything of the quarter-hour that begins then. */
    boolean touches(long fromSecond) throws IOException {
        return revisions
                .lastBefore((fromSecond + Quarters.SECONDS) * SECOND_MICROS + REACH_MICROS)
                .filter(last -> reaches(last, fromSecond * SECOND_MICROS))
                .isPresent();
    }

    /** When the last revision was made of a target that may still stand at this time, or else that time. */
    long standingSince(long micros) throws IOException {
        return revisions
                .lastBefore(micros)
                .filter(last -> reaches(last, micros))
                .map(Allocation::getProposedUs)
                .orElse(micros);
    }

    private static boolean reaches(Allocation revision, long micros) {
        return Math.max(
                        revision.getProposedUs() + REACH_MICROS,
                        revision.getPhase().getUntilUs())
                > micros;
    }

    /** Where the pages of the day before this time are, by their first second. */
    Map<Long, PagePlace> placesBefore(long second) throws IOException {
        Optional<SegmentFile> file = revisions.segmentAfter((second + Settling.FILED_WITHIN_SECONDS) * SECOND_MICROS);
        return file.isEmpty() || file.get().isStub()
                ? Map.of()
                : file.get().contents().getPagePlacesList().stream()
                        .collect(Collectors.toMap(PagePlace::getFromS, place -> place));
    }

    Page page(PagePlace place) throws IOException {
        return ChainScan.withRows(revisions.open(place.getSegment())).contents().getPagesList().stream()
                .filter(page -> page.getFromS() == place.getFromS())
                .findFirst()
                .orElseThrow(() -> new DamageException(place.getSegment(), "lacks a page of the series"));
    }
}
