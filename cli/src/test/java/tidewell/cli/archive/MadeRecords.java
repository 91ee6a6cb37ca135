package tidewell.cli.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.common.Table;

/** The delivery records that simulated units made, by their own account, whatever became of them. */
final class MadeRecords {
    record Command(String unit, long epoch, long revision) {
        static Command in(Table row) {
            return new Command(row.text("unit"), whole(row, "epoch"), whole(row, "revision"));
        }
    }

    /** The simulator's history and the cluster's tables name these columns alike. */
    record Delivery(String pool, Command command, long deliveredWatts, long inForceMillis) {
        static Delivery in(Table row) {
            return new Delivery(
                    row.text("pool"), Command.in(row), whole(row, "delivered_w"), whole(row, "in_force_ms"));
        }
    }

    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<Command, Long> appliedMicros = new HashMap<>();

    /** The simulator must have stopped. */
    MadeRecords(Path history) throws IOException {
        read(history.resolve("reports"), row -> deliveries.add(Delivery.in(row)));
        read(history.resolve("commands"), row -> {
            if (row.text("outcome").equals("applied")) {
                appliedMicros.put(Command.in(row), whole(row, "handled_us"));
            }
        });
    }

    /** A unit's are in the order in which it made them. */
    List<Delivery> of(String pool) {
        return deliveries.stream().filter(made -> made.pool().equals(pool)).toList();
    }

    /**
     * The records that can have had no receipt before a loss: those that closed after it, and, since a receipt covers
     * all earlier records too, those that follow one which their unit is known to have held.
     */
    List<Delivery> owed(String pool, long lossMicros, List<Delivery> held) {
        var owing = new HashSet<String>();
        var owed = new ArrayList<Delivery>();
        for (Delivery made : of(pool)) {
            if (closedMicros(made) > lossMicros || held.contains(made)) {
                owing.add(made.command().unit());
            }
            if (owing.contains(made.command().unit())) {
                owed.add(made);
            }
        }
        return owed;
    }

    /** No node can have heard of a record before this time. */
    long closedMicros(Delivery made) {
        return Objects.requireNonNull(appliedMicros.get(made.command())) + made.inForceMillis() * 1000;
    }

    private static long whole(Table row, String column) {
        return Long.parseLong(row.text(column));
    }

    private static void read(Path table, Consumer<Table> eachRow) throws IOException {
        try (Stream<Path> parts = Files.list(table)) {
            parts.forEach(part -> Table.read(part, List.of("unit"), eachRow));
        }
    }
}
