package tidewell.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes CSV cell by cell, for one thread. Text never becomes a formula when a spreadsheet opens the file. */
public final class TableWriter implements AutoCloseable {
    private static final int BUFFER_CHARS = 1 << 16;

    private final Writer out;
    private final StringBuilder buffer = new StringBuilder();
    private boolean inRow;

    /** Writes the header, unless {@code columns} is empty. */
    public TableWriter(Writer out, List<String> columns) {
        this.out = out;
        if (!columns.isEmpty()) {
            columns.forEach(this::text);
            endRow();
        }
    }

    /** {@code header} is the columns, with commas between them. */
    public static TableWriter to(OutputStream out, String header) {
        return new TableWriter(new OutputStreamWriter(out, UTF_8), List.of(header.split(",", -1)));
    }

    /** Creates or replaces the file, and its folder. A name that ends in {@code .gz} is packed. */
    public static TableWriter create(Path file, List<String> columns) {
        try {
            Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
            OutputStream bytes = Files.newOutputStream(file);
            return new TableWriter(
                    new OutputStreamWriter(file.toString().endsWith(".gz") ? new QuickGzip(bytes) : bytes, UTF_8),
                    columns);
        } catch (IOException e) {
            throw TextFiles.unwritable(file, e);
        }
    }

    public TableWriter text(String text) {
        String safe = Formulas.begins(text) ? "'" + text : text;
        if (needsQuotes(safe)) {
            cell().append('"')
                    .append(Formulas.disarmWithin(safe).replace("\"", "\"\""))
                    .append('"');
        } else {
            cell().append(safe);
        }
        return this;
    }

    public TableWriter whole(long value) {
        cell().append(value);
        return this;
    }

    /** NaN stands for unknown, and leaves the cell empty. */
    public TableWriter number(double value) {
        cell().append(Double.isNaN(value) ? "" : Numbers.plain(value));
        return this;
    }

    /** With all its decimals, as money is written. */
    public TableWriter decimal(BigDecimal value) {
        cell().append(value.toPlainString());
        return this;
    }

    /** The name that {@link #text} wrote as this cell. */
    public static String textOf(String cell) {
        return cell.startsWith("\"")
                ? Formulas.asWritten(cell.substring(1, cell.length() - 1).replace("\"\"", "\""))
                : cell;
    }

    public TableWriter empty() {
        return text("");
    }

    public void endRow() {
        buffer.append('\n');
        inRow = false;
        if (buffer.length() >= BUFFER_CHARS) {
            flush();
        }
    }

    public void flush() {
        try {
            out.append(buffer).flush();
            buffer.setLength(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try (out) {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private StringBuilder cell() {
        if (inRow) {
            buffer.append(',');
        }
        inRow = true;
        return buffer;
    }

    /** Semicolons and tabs count too: a spreadsheet in another locale splits on them. */
    private static boolean needsQuotes(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c == ',' || c == '"' || c == ';' || c < ' ') {
                return true;
            }
        }
        return false;
    }

    /** Histories are written while a drill runs, so time matters more than size. */
    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_CHARS);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    /** Text that may be a number. A leading minus would otherwise be guarded against spreadsheets, which changes the value. */
    public TableWriter value(String cell) {
        return Numbers.isNegative(cell) ? number(Double.parseDouble(cell)) : text(cell);
    }
}
