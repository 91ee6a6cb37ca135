package tidewell.settlement.series;

import static tidewell.settlement.query.Times.SECOND_MICROS;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Map;
import tidewell.common.InputException;
import tidewell.protocol.Seconds;
import tidewell.settlement.query.Scanner;
import tidewell.settlement.query.Selection;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.statement.Quarters;
import tidewell.settlement.wire.PagePlace;

/** Reads a period's series, from sealed pages wherever there are some. */
public final class Series {
    /** The longest local day. It bounds the memory of a query. */
    private static final int MOST_QUARTERS = 100;

    private static final int MOST_DAYS = 400;

    /** A quarter-hour that has no page when the record has gone on for this long is not waiting for one. */
    private static final int PAGE_OVERDUE_SECONDS = 3_600;

    /** When the settled columns are worked out from the units' rows as they stand. */
    public enum ReadsRows {
        /** What is sealed reads the same in every release, as an export must. */
        NEVER,
        IF_A_PAGE_IS_OVERDUE,
        ALWAYS
    }

    private enum Source {
        PAGE,
        ROWS,
        REVISIONS,
        NOTHING
    }

    private final Scanner scanner;
    private final Calendar calendar;
    private final boolean tested;
    private final ReadsRows readsRows;
    private final Edition edition;
    private final long lastSecond;

    /** @param tested that of the units under test, in place of the pool's. It has no pages */
    public Series(Scanner scanner, boolean tested, ReadsRows readsRows, Edition edition) throws IOException {
        this.edition = edition;
        this.tested = tested;
        this.scanner = scanner;
        this.readsRows = readsRows;
        calendar = new Calendar(scanner.scan(Selection.ALL).own());
        lastSecond = calendar.lastMicros().orElse(0L) / SECOND_MICROS;
    }

    /** A row for each step that begins in the period. An end that is left open is the record's. */
    public void write(Selection period, int stepSeconds, OutputStream out) throws IOException {
        long stepMicros = stepSeconds * SECOND_MICROS;
        long toMicros = period.toMicros() == Long.MAX_VALUE ? lastSecond * SECOND_MICROS + 1 : period.toMicros();
        long fromMicros = period.fromMicros() == Long.MIN_VALUE
                ? calendar.firstMicros()
                        .map(first -> first - first % stepMicros)
                        .orElse(toMicros)
                : period.fromMicros();
        long fromSecond = Math.ceilDiv(fromMicros, stepMicros) * stepSeconds;
        long toSecond = Math.ceilDiv(toMicros, stepMicros) * stepSeconds;
        if (toSecond - fromSecond > MOST_DAYS * 86_400L) {
            throw new InputException("a series covers " + MOST_DAYS + " days at most: give a day, or from and to");
        }
        var table = new SeriesTable(fromSecond, toSecond, stepSeconds, edition, out);
        long end = Math.ceilDiv(toSecond, Quarters.SECONDS);
        for (long quarter = Math.floorDiv(fromSecond, Quarters.SECONDS); quarter < end; quarter += MOST_QUARTERS) {
            write(quarter * Quarters.SECONDS, Math.min(end, quarter + MOST_QUARTERS) * Quarters.SECONDS, table);
        }
        table.flush();
    }

    /** Whether no later segment can change what is sealed of this period. */
    public boolean isFinal(Selection period) throws IOException {
        long toSecond = Math.ceilDiv(period.toMicros(), SECOND_MICROS);
        long first =
                (period.fromMicros() == Long.MIN_VALUE ? calendar.firstMicros().orElse(0L) : period.fromMicros())
                        / SECOND_MICROS
                        / Quarters.SECONDS;
        for (long from = first * Quarters.SECONDS; from < toSecond; from += Quarters.SECONDS) {
            PagePlace place = calendar.places(from, from).get(from);
            if (from + Quarters.SECONDS + Seconds.LONGEST_WAIT > lastSecond
                    || (place == null ? calendar.touches(from) : place.hasAgainS())) {
                return false;
            }
        }
        return true;
    }

    /** All is read before any is written, so a day that lacks a segment is refused with its cause, and not broken off. */
    private void write(long fromSecond, long toSecond, SeriesTable table) throws IOException {
        Map<Long, PagePlace> places =
                readsRows == ReadsRows.ALWAYS || tested ? Map.of() : calendar.places(fromSecond, toSecond);
        var stretches = new ArrayList<Stretch>();
        for (long from = fromSecond; from < toSecond; ) {
            PagePlace place = places.get(from);
            Stretch stretch = place == null ? reckon(from, toSecond, places) : read(place);
            stretches.add(stretch);
            from += stretch.seconds;
        }
        stretches.forEach(table::write);
    }

    /** A page knows nothing of the time after the pool's last revision, but by now the record may. */
    private Stretch read(PagePlace place) throws IOException {
        Stretch page = Stretch.of(calendar.page(place));
        if (edition.includes(Edition.EIGHTH) && Double.isNaN(page.watts(Column.SCHEDULE)[page.seconds - 1])) {
            Stretch asked = new SeriesReckoning(scanner, page.fromSecond, 1).ofPool(false, edition);
            page.fillGaps(Column.TARGET, asked);
            page.fillGaps(Column.SCHEDULE, asked);
        }
        return page;
    }

    /** As many quarter-hours as have the same source. */
    private Stretch reckon(long fromSecond, long toSecond, Map<Long, PagePlace> places) throws IOException {
        Source source = source(fromSecond, places);
        int seconds = Quarters.SECONDS;
        while (fromSecond + seconds < toSecond && source(fromSecond + seconds, places) == source) {
            seconds += Quarters.SECONDS;
        }
        if (source == Source.NOTHING) {
            return new Stretch(fromSecond, seconds);
        }
        var reckoning = new SeriesReckoning(scanner, fromSecond, seconds / Quarters.SECONDS);
        return tested
                ? reckoning.ofPrequalifications(readsRows == ReadsRows.ALWAYS, edition)
                : reckoning.ofPool(source == Source.ROWS, edition);
    }

    private Source source(long fromSecond, Map<Long, PagePlace> places) throws IOException {
        if (readsRows == ReadsRows.ALWAYS) {
            return Source.ROWS;
        }
        if (places.containsKey(fromSecond)) {
            return Source.PAGE;
        }
        if (!calendar.touches(fromSecond)) {
            // A pool that is stopped or down has sold its schedule all the same.
            return !tested
                            && edition.includes(Edition.EIGHTH)
                            && fromSecond < lastSecond
                            && calendar.hasRevisionBefore(fromSecond)
                    ? Source.REVISIONS
                    : Source.NOTHING;
        }
        return readsRows != ReadsRows.NEVER && lastSecond - fromSecond > PAGE_OVERDUE_SECONDS
                ? Source.ROWS
                : Source.REVISIONS;
    }
}
