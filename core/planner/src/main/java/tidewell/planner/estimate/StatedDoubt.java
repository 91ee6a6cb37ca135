package tidewell.planner.estimate;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.protocol.ReportRow;

/**
 * How far a unit's readings may be off, by its agent's word, for each time that a proof can reach. An agent with no
 * energy counter that states nothing may have a false baseline, so under a load its unit may give anything.
 */
public final class StatedDoubt {
    /** A setpoint that has ended has faded by then. */
    private static final double FADING_SECONDS = 5;

    /** No proof reaches further back, so an earlier doubt can be forgotten. */
    private static final double PROVABLE_SECONDS = 16;

    /** Neighbouring doubts that differ by less are kept as one, the larger. */
    private static final double ALIKE = 1.25;

    /** Of its nameplate. A site with no meter states more than this under any load. */
    private static final double LARGE_SHARE = 0.5;

    /** A unit that is spared states no doubt, and is tried again after this long. */
    private static final double LARGE_REMEMBERED_SECONDS = 3_600;

    /** Takes each span of time that has a doubt. Spans may overlap. */
    public interface Taker {
        void take(double fromSeconds, double untilSeconds, double watts);
    }

    private record Span(double fromSeconds, double untilSeconds, double watts) {}

    private final Deque<Span> spans = new ArrayDeque<>(2);
    private double anyWatts;
    private double lastWatts;
    private double guessedWatts;
    private double reportSeconds = Double.NEGATIVE_INFINITY;
    private double loadedUntilSeconds = Double.NEGATIVE_INFINITY;
    private double largeUntilSeconds = Double.NEGATIVE_INFINITY;
    private boolean reportedALoad;
    private boolean toldALoad;
    /** It was told a load that no report has yet stated a doubt for. */
    private boolean mayBeStarting;

    /** @param readingSeconds the time that its reading describes */
    void reported(ReportRow report, double nameplateWatts, double readingSeconds, double atSeconds) {
        anyWatts = 2 * nameplateWatts;
        reportedALoad = report.getSetpointW() != 0;
        if (reportedALoad) {
            loaded(Integer.toUnsignedLong(report.getHoldLeftMs()) * 1e-3, atSeconds);
        }
        mayBeStarting = !reportedALoad && toldALoad && atSeconds < loadedUntilSeconds;
        double watts = report.hasDoubtW()
                ? Math.min((double) Integer.toUnsignedLong(report.getDoubtW()), anyWatts)
                : report.getRecordsFromReadings() && atSeconds < loadedUntilSeconds ? anyWatts : 0;
        if (watts > LARGE_SHARE * nameplateWatts || (report.getRecordsFromReadings() && !report.hasDoubtW())) {
            largeUntilSeconds = atSeconds + LARGE_REMEMBERED_SECONDS;
        } else if (reportedALoad) {
            largeUntilSeconds = atSeconds;
        }
        double fromSeconds = Math.min(reportSeconds, Math.max(readingSeconds, atSeconds - FADING_SECONDS));
        add(new Span(fromSeconds, atSeconds, Math.max(watts, lastWatts)));
        lastWatts = watts;
        guessedWatts = reportedALoad && report.hasDoubtW() && watts > LARGE_SHARE * nameplateWatts ? watts : 0;
        reportSeconds = atSeconds;
    }

    private void add(Span span) {
        while (!spans.isEmpty() && spans.getFirst().untilSeconds < span.untilSeconds - PROVABLE_SECONDS) {
            spans.removeFirst();
        }
        Span last = spans.peekLast();
        if (last != null
                && last.untilSeconds >= span.fromSeconds
                && Math.max(last.watts, span.watts) <= ALIKE * Math.min(last.watts, span.watts)) {
            spans.removeLast();
            spans.add(new Span(last.fromSeconds, span.untilSeconds, Math.max(last.watts, span.watts)));
        } else if (span.watts > 0) {
            spans.add(span);
        }
    }

    void told(int setpointWatts, double holdSeconds, double atSeconds) {
        toldALoad = setpointWatts != 0;
        if (toldALoad) {
            mayBeStarting = !reportedALoad;
            loaded(holdSeconds, atSeconds);
        }
    }

    private void loaded(double holdSeconds, double atSeconds) {
        double heldSeconds = Math.min(holdSeconds, SentCommands.LONGEST_HOLD_SECONDS);
        loadedUntilSeconds = Math.max(loadedUntilSeconds, atSeconds + heldSeconds + FADING_SECONDS);
    }

    /** Whether a load on the unit would take much of the band that a proof needs. */
    public boolean isLargeUnderLoad() {
        return reportSeconds < largeUntilSeconds;
    }

    /** The doubt of a load whose baseline its agent says that it has only guessed. Its readings then show nothing of a miss. */
    public double guessedWatts(double nowSeconds) {
        return nowSeconds < loadedUntilSeconds ? guessedWatts : 0;
    }

    public void forEach(Taker taker) {
        spans.forEach(span -> taker.take(span.fromSeconds, span.untilSeconds, span.watts));
        taker.take(
                reportSeconds,
                Math.max(loadedUntilSeconds, reportSeconds + FADING_SECONDS),
                mayBeStarting ? anyWatts : lastWatts);
    }
}
