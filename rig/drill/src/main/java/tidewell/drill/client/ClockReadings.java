package tidewell.drill.client;

import java.io.Writer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidewell.common.TableWriter;

/**
 * Another machine's clock against this one's. It was read between a question and its answer, so the quickest exchange
 * bounds the offset best. That one is kept for every 10 s, and on both sides of a step.
 */
public final class ClockReadings {
    private static final List<String> COLUMNS = List.of("node", "simulator", "at_us", "ahead_us", "error_us");
    private static final long WINDOW_MICROS = 10_000_000;
    /** What two sound clocks may drift apart within a window. */
    private static final long DRIFT_MICROS = 5_000;
    /** Over a day's. */
    private static final int MAX_READINGS = 10_000;

    /** At this machine's {@code atMicros} the other clock was ahead by so much, give or take {@code errorMicros}. */
    record Reading(long atMicros, long aheadMicros, long errorMicros) {
        boolean agreesWith(Reading other) {
            return Math.abs(aheadMicros - other.aheadMicros) <= errorMicros + other.errorMicros + DRIFT_MICROS;
        }
    }

    private final ArrayDeque<Reading> kept = new ArrayDeque<>();
    private long windowEndsMicros = Long.MIN_VALUE;

    synchronized void take(long askedMicros, long otherMicros, long answeredMicros) {
        if (answeredMicros < askedMicros) {
            return;
        }
        long errorMicros = Math.ceilDiv(answeredMicros - askedMicros, 2);
        var reading = new Reading(askedMicros + errorMicros, otherMicros - askedMicros - errorMicros, errorMicros);
        if (askedMicros >= windowEndsMicros || !reading.agreesWith(kept.getLast())) {
            windowEndsMicros = askedMicros + WINDOW_MICROS;
            if (kept.size() == MAX_READINGS) {
                kept.removeFirst();
            }
            kept.addLast(reading);
        } else if (errorMicros < kept.getLast().errorMicros) {
            kept.removeLast();
            kept.addLast(reading);
        }
    }

    synchronized List<Reading> kept() {
        return List.copyOf(kept);
    }

    /** Writes the table of {@code clocks.csv}, and closes the writer. */
    public static void write(Writer out, ClusterWatch nodes, Map<Integer, ClockReadings> simulators) {
        try (var table = new TableWriter(out, COLUMNS)) {
            for (int node : nodes.allNodes()) {
                nodes.vitals(node)
                        .clock()
                        .kept()
                        .forEach(reading -> end(table.whole(node).empty(), reading));
            }
            new TreeMap<>(simulators)
                    .forEach((simulator, clock) ->
                            clock.kept().forEach(reading -> end(table.empty().whole(simulator), reading)));
        }
    }

    private static void end(TableWriter row, Reading reading) {
        row.whole(reading.atMicros)
                .whole(reading.aheadMicros)
                .whole(reading.errorMicros)
                .endRow();
    }
}
