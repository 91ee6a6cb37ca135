package tidewell.verification.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;

/** Has a pool's statement issued once a run is over, and holds its energy against the batteries' own. */
record StatementChecker(Town town, Books books) {
    private static final double ROUNDING_KWH = 0.000_01;

    /** In one direction, in kWh. */
    private record Energy(double truth, double low, double high) {
        static Energy of(List<Row> quarters, String direction, double truth) {
            String column = "delivered_" + direction + "_kwh";
            return new Energy(truth, sum(quarters, column + "_low"), sum(quarters, column + "_high"));
        }

        boolean holds() {
            return truth >= low - ROUNDING_KWH && truth <= high + ROUNDING_KWH;
        }

        boolean isBorneOutBeside(Energy other) {
            return holds() && truth - other.truth <= high - other.low + ROUNDING_KWH;
        }
    }

    void check(Person person) {
        Path folder = town.folder.resolve("statements");
        Person.Result issued = person.ask("statement --pool " + books.name + " --day 2027-03-01 --out " + folder);
        town.timeline.require(issued.done(), Check.RECORDED, "no statement is issued: %s", issued.text());
        // What a restore has lost is in no bound, and a schedule is taken off the power first.
        if (issued.done() && books.losses.isEmpty() && books.scheduledMicros == Books.NEVER) {
            town.count("statements");
            List<Row> quarters = read(folder.resolve(books.name));
            check(
                    Energy.of(quarters, "up", books.kilowattHours(1)),
                    Energy.of(quarters, "down", books.kilowattHours(-1)));
        }
    }

    private void check(Energy up, Energy down) {
        town.timeline.require(
                up.isBorneOutBeside(down) && down.isBorneOutBeside(up),
                Check.PAID,
                "%s: its statement has %s up and %s down",
                books.name,
                up,
                down);
    }

    private static double sum(List<Row> quarters, String column) {
        return quarters.stream()
                .mapToDouble(row -> Double.parseDouble(row.text(column)))
                .sum();
    }

    private static List<Row> read(Path folder) {
        try (var files = Files.walk(folder)) {
            return Rows.of(Files.readString(files.filter(file -> file.endsWith("statement.csv"))
                    .findAny()
                    .orElseThrow()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
