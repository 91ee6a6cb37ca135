package tidewell.drill.support;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tidewell.common.TableWriter;
import tidewell.scenario.Event;

/** The rows of {@code events.csv}, gathered from any thread. */
public final class EventLog {
    private static final List<String> COLUMNS = List.of("do", "node", "pool", "start_us", "end_us", "detail");

    private record Row(String action, OptionalInt node, String pool, long startMicros, long endMicros, String detail) {}

    private final Queue<Row> rows = new ConcurrentLinkedQueue<>();

    public void onNode(String action, int node, String pool, long startMicros, long endMicros, String detail) {
        rows.add(new Row(action, OptionalInt.of(node), pool, startMicros, endMicros, detail));
    }

    /** The simulators fire these by the same wall clock, so the schedule is their record. */
    public void onUnits(Event.OnUnits event, Timetable times) {
        String pools = String.join(" ", event.units().pools());
        rows.add(new Row(
                event.action(),
                OptionalInt.empty(),
                pools,
                times.startMicros(event),
                times.endMicros(event),
                Describe.units(event)));
    }

    public void write(Path folder) {
        try (var table = TableWriter.create(folder.resolve("events.csv"), COLUMNS)) {
            rows.stream().sorted(Comparator.comparingLong(Row::startMicros)).forEach(row -> {
                table.text(row.action);
                row.node.ifPresentOrElse(table::whole, table::empty);
                table.text(row.pool)
                        .whole(row.startMicros)
                        .whole(row.endMicros)
                        .text(row.detail)
                        .endRow();
            });
        }
    }
}
