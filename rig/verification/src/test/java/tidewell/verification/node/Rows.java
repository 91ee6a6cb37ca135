package tidewell.verification.node;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidewell.protocol.Stamp;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** A table that a node has given. */
final class Rows {
    private static final CsvMapper CSV = new CsvMapper();

    record Row(Map<String, String> cells) {
        String text(String column) {
            return Objects.requireNonNull(cells.get(column), column);
        }

        long whole(String column) {
            return Long.parseLong(text(column));
        }

        long watts(String kilowattColumn) {
            return Math.round(Double.parseDouble(text(kilowattColumn)) * 1_000);
        }

        Books.Key key() {
            return new Books.Key(text("unit"), Stamp.of(whole("epoch"), (int) whole("revision")));
        }
    }

    private Rows() {}

    static List<Row> of(String csv) {
        try (var rows = CSV.readerForMapOf(String.class)
                .with(CsvSchema.emptySchema().withHeader())
                .<Map<String, String>>readValues(csv)) {
            return rows.readAll().stream().map(Row::new).toList();
        }
    }
}
