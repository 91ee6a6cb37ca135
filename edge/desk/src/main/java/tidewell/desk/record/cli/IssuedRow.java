package tidewell.desk.record.cli;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import tidewell.common.InputException;

/**
 * A row of a day's table, as it was issued. Only an owner's cell can hold a comma, so figures are found from the end.
 * A month has hundreds of millions, so one instance stands for each row of a file in turn.
 */
final class IssuedRow {
    /** The pool, the quarter and its start. */
    private static final int LEADING_COLUMNS = 3;

    private final List<String> header;
    private final Map<String, Integer> columns = new HashMap<>();
    private char[] line = {};

    /** Of each cell, and then one past the end of the line. */
    private int[] starts = new int[1];

    private int cells;

    private IssuedRow(List<String> header) {
        this.header = header;
        header.forEach(name -> columns.putIfAbsent(name, header.indexOf(name)));
    }

    static void forEachIn(Path file, Consumer<IssuedRow> reader) throws IOException {
        try (var lines = Files.newBufferedReader(file)) {
            var row = new IssuedRow(
                    List.of(Objects.requireNonNullElse(lines.readLine(), "").split(",", -1)));
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                row.take(line);
                reader.accept(row);
            }
        } catch (NumberFormatException | IndexOutOfBoundsException problem) {
            throw new InputException(file + " has been changed: put it back as it was issued", problem);
        }
    }

    private void take(String text) {
        line = text.toCharArray();
        starts = starts.length < line.length + 2 ? Arrays.copyOf(starts, line.length + 2) : starts;
        cells = 0;
        for (int at = 0; at <= line.length; at++) {
            if (at == line.length || line[at] == ',') {
                starts[++cells] = at + 1;
            }
        }
        Objects.checkIndex(header.size() - 1, cells);
    }

    List<String> header() {
        return header;
    }

    boolean has(String name) {
        return columns.containsKey(name);
    }

    String quarter() {
        return text(1, 2);
    }

    /** As it is written, with its quotes. */
    String owner() {
        return text(LEADING_COLUMNS, LEADING_COLUMNS + 1 + commasInOwner());
    }

    /** Its cell is there, and empty. */
    boolean isUnknown(String name) {
        Integer column = columns.get(name);
        return column != null && length(column + commasInOwner()) == 0;
    }

    /** A day that an earlier release issued lacks the newer columns, which are then zero. */
    BigDecimal figure(String name) {
        Integer column = columns.get(name);
        if (column == null) {
            return BigDecimal.ZERO;
        }
        int cell = column + commasInOwner();
        return new BigDecimal(line, starts[cell], length(cell));
    }

    private String text(int firstCell, int endCell) {
        return new String(
                line, starts[firstCell], starts[Objects.checkIndex(endCell, cells + 1)] - 1 - starts[firstCell]);
    }

    private int length(int cell) {
        return starts[cell + 1] - 1 - starts[cell];
    }

    private int commasInOwner() {
        return cells - header.size();
    }
}
