package tidewell.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tidewell.common.Folders;
import tidewell.common.InputException;
import tidewell.common.Table;
import tidewell.common.TableWriter;

/**
 * What a simulator says of its own run, in the history's {@code simulators/} folder. It is written last, so it also
 * shows that the simulator's other files are whole.
 *
 * @param zeroMicros the wall clock at the scenario's time 0
 * @param pools those in which it had units
 * @param worstLagMillis the furthest that it fell behind the clock, from time 0 until the events ended
 * @param recordsWithoutReceipt the delivery records that its units still held when it stopped
 * @param busyCores its processor time for each second, from the end of the cold start to the last target, or NaN
 */
public record SimulatorRun(
        Share share,
        long zeroMicros,
        List<String> pools,
        long worstLagMillis,
        long recordsWithoutReceipt,
        double busyCores) {
    public static final String FOLDER = "simulators";

    /** Reports that leave this late begin to look like a fault to the dispatcher. */
    public static final long NOTABLE_LAG_MILLIS = 250;

    private static final List<String> COLUMNS =
            List.of("part", "parts", "zero_us", "pools", "worst_lag_ms", "records_without_receipt");
    private static final List<String> WRITTEN =
            Stream.concat(COLUMNS.stream(), Stream.of("busy_cores")).toList();
    private static final int MAX_SHARES = 999_999;

    public void write(Path history) {
        try (var table = TableWriter.create(history.resolve(FOLDER, "part-" + share.index() + ".csv"), WRITTEN)) {
            table.whole(share.index())
                    .whole(share.count())
                    .whole(zeroMicros)
                    .text(String.join(" ", pools))
                    .whole(worstLagMillis)
                    .whole(recordsWithoutReceipt)
                    .number(busyCores)
                    .endRow();
        }
    }

    /** None if the history has no such folder. */
    public static List<SimulatorRun> readAll(Path history) {
        List<SimulatorRun> runs = new ArrayList<>();
        for (Path file : Folders.list(history.resolve(FOLDER), ".csv")) {
            Table.read(file, COLUMNS, row -> runs.add(parse(row)));
        }
        return runs;
    }

    /** The run of the one simulator that wrote into this folder. */
    public static SimulatorRun readOnly(Path history) {
        List<SimulatorRun> runs = readAll(history);
        if (runs.size() != 1) {
            throw new InputException(history + ": " + runs.size() + " simulators have ended a run here."
                    + " Give the --out folder of one, once it has stopped.");
        }
        return runs.getFirst();
    }

    private static SimulatorRun parse(Table row) {
        int count = (int) row.whole("parts", 1, MAX_SHARES);
        return new SimulatorRun(
                new Share((int) row.whole("part", 0, count - 1), count),
                row.whole("zero_us", 0, Long.MAX_VALUE),
                row.has("pools") ? List.of(row.text("pools").split("\\s+", -1)) : List.of(),
                row.whole("worst_lag_ms", 0, Long.MAX_VALUE),
                row.whole("records_without_receipt", 0, Long.MAX_VALUE),
                row.number("busy_cores", 0, Double.MAX_VALUE, Double.NaN));
    }
}
