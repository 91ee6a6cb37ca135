package tidewell.settlement.series;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.io.OutputStream;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import tidewell.common.InputException;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Selection;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFile;
import tidewell.settlement.statement.Edition;

/** What an export needs of a pool's chain for its series. It is found by reading that, and noting what was asked for. */
public final class SeriesEvidence implements Chain {
    private static final int LONGEST_STEP_SECONDS = 10;

    private final Chain chain;
    private final NavigableSet<Long> segments = new TreeSet<>();
    private long lowestLink = Long.MAX_VALUE;

    private SeriesEvidence(Chain chain) {
        this.chain = chain;
    }

    public static SeriesEvidence of(Chain chain, Selection period, Edition edition) throws IOException {
        var evidence = new SeriesEvidence(chain);
        // Steps that are longer than the table's must not begin in a later quarter-hour. For older exports they did.
        long fromMicros = period.fromMicros() == Long.MIN_VALUE || !edition.includes(Edition.EIGHTH)
                ? period.fromMicros()
                : Math.floorDiv(Math.ceilDiv(period.fromMicros(), SECOND_MICROS), LONGEST_STEP_SECONDS)
                        * LONGEST_STEP_SECONDS
                        * SECOND_MICROS;
        try {
            new Series(
                            selection -> new Scan(evidence, Optional.empty(), selection),
                            false,
                            Series.ReadsRows.NEVER,
                            edition)
                    .write(
                            Selection.period(fromMicros, period.toMicros()),
                            LONGEST_STEP_SECONDS,
                            OutputStream.nullOutputStream());
        } catch (InputException _) {
            // The period is too long, or reaches past retention. With what was noted, the export comes to the same
            // refusal.
        }
        return evidence;
    }

    public NavigableSet<Long> segments() {
        return segments;
    }

    public long lowestLink() {
        return lowestLink;
    }

    @Override
    public Link head() {
        return chain.head();
    }

    @Override
    public Link link(long number) throws IOException {
        lowestLink = Math.min(lowestLink, number);
        return chain.link(number);
    }

    @Override
    public SegmentFile file(long number) throws IOException {
        lowestLink = Math.min(lowestLink, number);
        segments.add(number);
        return chain.file(number);
    }
}
