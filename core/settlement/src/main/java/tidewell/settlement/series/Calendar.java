package tidewell.settlement.series;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.query.ChainScan;
import tidewell.settlement.query.LogRecord;
import tidewell.settlement.query.RevisionFinder;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.statement.Quarters;
import tidewell.settlement.wire.Page;
import tidewell.settlement.wire.PagePlace;

/** Which times a pool's own log knows anything of, and where their pages are. */
final class Calendar {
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
                .lastBefore((fromSecond + Quarters.SECONDS) * SECOND_MICROS + RevisionFinder.REACH_MICROS)
                .filter(last -> RevisionFinder.reaches(last, fromSecond * SECOND_MICROS))
                .isPresent();
    }

    boolean hasRevisionBefore(long second) throws IOException {
        return revisions
                .lastBefore(second * SECOND_MICROS)
                .filter(last -> !RevisionFinder.isPastRetention(last))
                .isPresent();
    }

    /** Where the pages of up to a day are, by their first second. It refuses if a segment that lacks its rows may have told. */
    Map<Long, PagePlace> places(long fromSecond, long toSecond) throws IOException {
        Optional<SegmentFile> file =
                revisions.segmentAfter((toSecond + QuarterSettling.FILED_WITHIN_SECONDS) * SECOND_MICROS);
        if (file.isEmpty() || (file.get().isStub() && !mayTellOf(file.get().link(), fromSecond, toSecond))) {
            return Map.of();
        }
        return ChainScan.withRows(file.get()).contents().getPagePlacesList().stream()
                .collect(Collectors.toMap(PagePlace::getFromS, place -> place));
    }

    private boolean mayTellOf(Link segment, long fromSecond, long toSecond) throws IOException {
        return segment.lastMicros() + RevisionFinder.REACH_MICROS > fromSecond * SECOND_MICROS
                && revisions
                        .lastBefore(toSecond * SECOND_MICROS + RevisionFinder.REACH_MICROS)
                        .isPresent();
    }

    Page page(PagePlace place) throws IOException {
        return ChainScan.withRows(revisions.open(place.getSegment())).contents().getPagesList().stream()
                .filter(page -> page.getFromS() == place.getFromS())
                .findFirst()
                .orElseThrow(() -> new DamageException(place.getSegment(), "lacks a page of the series"));
    }
}
