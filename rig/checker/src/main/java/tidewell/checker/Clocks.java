package tidewell.checker;

import static tidewell.checker.Cell.real;
import static tidewell.checker.Cell.whole;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidewell.common.InputException;
import tidewell.common.Table;

/** How far the other machines' clocks were ahead of the operator's, from {@code clocks.csv}. */
record Clocks(Machines nodes, Machines simulators) {
    static final Clocks NONE = new Clocks(new Machines(Map.of()), new Machines(Map.of()));

    /** A reading 10 s away is trusted like one at hand whose error is 10 ms larger. */
    private static final double DOUBT_PER_DISTANCE = 1e-3;

    private static final double MAX_MICROS = 0x1p53;

    /** {@code atMicros} is on the operator's clock. It is NaN if the reading stands for the whole run. */
    private record Reading(double atMicros, double aheadMicros, double errorMicros) {
        double ownMicros() {
            return atMicros + aheadMicros;
        }

        double doubtAt(double ownMicros) {
            return errorMicros + (Double.isNaN(atMicros) ? 0 : DOUBT_PER_DISTANCE * Math.abs(ownMicros - ownMicros()));
        }
    }

    /** The readings of one kind of machine, by its number. */
    static final class Machines {
        private final Map<Long, List<Reading>> readings;

        private Machines(Map<Long, List<Reading>> readings) {
            this.readings = readings;
        }

        /** The operator's clock at a time that this machine logged. A clock that was not read is taken as right. */
        double operatorMicros(long machine, double ownMicros) {
            List<Reading> all = readings.isEmpty() ? null : readings.get(machine);
            return all == null ? ownMicros : ownMicros - best(all, ownMicros).aheadMicros;
        }

        /** Readings are found by the machine's own time, so a clock that was stepped is still corrected. */
        private static Reading best(List<Reading> all, double ownMicros) {
            Reading best = all.getFirst();
            for (Reading reading : all) {
                best = reading.doubtAt(ownMicros) < best.doubtAt(ownMicros) ? reading : best;
            }
            return best;
        }

        /** Over the readings that are used: one taken while a node stood still never is. Null if none was taken. */
        Result.@Nullable Offsets offsets() {
            List<Reading> used = readings.values().stream()
                    .flatMap(all -> all.stream().map(reading -> best(all, reading.ownMicros())))
                    .toList();
            DoubleSummaryStatistics ahead =
                    used.stream().mapToDouble(Reading::aheadMicros).summaryStatistics();
            double error = used.stream().mapToDouble(Reading::errorMicros).max().orElse(0);
            return used.isEmpty()
                    ? null
                    : new Result.Offsets(ahead.getMin() / 1000, ahead.getMax() / 1000, error / 1000);
        }

        /** Correcting only some would pass for correcting all. */
        void requireAllOrNone(String kind, int count, Findings findings) {
            IntStream.range(0, readings.isEmpty() ? 0 : count)
                    .filter(machine -> !readings.containsKey((long) machine))
                    .forEach(machine -> findings.doubt("clocks", kind + " " + machine + " is not in clocks.csv"));
        }
    }

    /** A drill on one machine has no such file. */
    static Clocks read(Path history, Findings findings) {
        Path file = history.resolve("clocks.csv");
        if (Files.notExists(file)) {
            return NONE;
        }
        Map<Long, List<Reading>> nodes = new TreeMap<>();
        Map<Long, List<Reading>> simulators = new TreeMap<>();
        try {
            Table.read(file, List.of("node", "ahead_us", "error_us"), row -> {
                boolean isNode = !row.has("simulator");
                (isNode ? nodes : simulators)
                        .computeIfAbsent(whole(row, isNode ? "node" : "simulator"), _ -> new ArrayList<>())
                        .add(new Reading(
                                real(row, "at_us"), row.number("ahead_us"), row.number("error_us", 0, MAX_MICROS)));
            });
            return new Clocks(new Machines(nodes), new Machines(simulators));
        } catch (InputException e) {
            findings.doubt("files", String.valueOf(e.getMessage()));
            return NONE;
        }
    }
}
