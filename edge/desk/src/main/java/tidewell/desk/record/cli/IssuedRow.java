package tidewell.desk.record.cli;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tidewell.common.InputException;

/** A row of a day's table, as it was issued. Only an owner's cell can hold a comma, so figures are found from the end. */
record IssuedRow(List<String> header, List<String> cells) {
    /** The pool, the quarter and its start. */
    private static final int LEADING_COLUMNS = 3;

    static void forEachIn(Path file, Consumer<IssuedRow> reader) throws IOException {
        try (var lines = Files.newBufferedReader(file)) {
            List<String> header =
                    List.of(Objects.requireNonNullElse(lines.readLine(), "").split(",", -1));
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                reader.accept(new IssuedRow(header, List.of(line.split(",", -1))));
            }
        } catch (NumberFormatException | IndexOutOfBoundsException problem) {
            throw new InputException(file + " has been changed: put it back as it was issued", problem);
        }
    }

    String quarter() {
        return cells.get(1);
    }

    /** As it is written, with its quotes. */
    String owner() {
        return String.join(",", cells.subList(LEADING_COLUMNS, LEADING_COLUMNS + 1 + commasInOwner()));
    }

    /** Its cell is there, and empty. */
    boolean isUnknown(String name) {
        int column = header.indexOf(name);
        return column >= 0 && cells.get(column + commasInOwner()).isEmpty();
    }

    /** A day that an earlier release issued lacks the newer columns, which are then zero. */
    BigDecimal figure(String name) {
        int column = header.indexOf(name);
        return column < 0 ? BigDecimal.ZERO : new BigDecimal(cells.get(column + commasInOwner()));
    }

    private int commasInOwner() {
        return cells.size() - header.size();
    }
}
