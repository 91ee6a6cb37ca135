package tidewell.common;

import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.dataformat.csv.CsvFactory;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Splits CSV text into rows of trimmed cells, and counts the lines that they take. */
final class Cells implements AutoCloseable {
    static final int MAX_COLUMNS = 16_384;
    static final int MAX_ROW_CHARS = 1 << 20;

    private static final CsvMapper MAPPER = new CsvMapper(CsvFactory.builder()
            .enable(CsvReadFeature.TRIM_SPACES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Header.MAX_LINE_CHARS)
                    .build())
            .build());

    private final JsonParser parser;
    private final char separator;
    private long linesRead;

    /** Of the last row: the separators for each line break, in those of its cells that have both. */
    private final BitSet separatorsPerBreak = new BitSet();

    /** Of the last row: a cell ends where the same column of a later row would. */
    private boolean endsInItsColumn;

    Cells(Reader text, char separator) {
        this.separator = separator;
        parser = MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(separator))
                .createParser(text);
    }

    /** The cells of one line, or none if it is not CSV with this separator. */
    static List<String> ofLine(String line, char separator) {
        List<String> row = new ArrayList<>();
        try (Cells cells = new Cells(new StringReader(line), separator)) {
            cells.next(row);
            return row;
        } catch (JacksonException e) {
            return List.of();
        }
    }

    /** Replaces the contents of {@code row} with the next row, if there is one. */
    boolean next(List<String> row) {
        row.clear();
        separatorsPerBreak.clear();
        endsInItsColumn = false;
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            return false;
        }
        int chars = 0;
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            String cell = parser.getString();
            chars += cell.length() + 1;
            if (chars > MAX_ROW_CHARS) {
                throw new StreamConstraintsException("the row is too long");
            }
            if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
                noteLines(cell, row.size());
            }
            if (row.size() < MAX_COLUMNS) {
                row.add(cell.replace('\u00A0', ' ').strip());
            }
        }
        linesRead++;
        return true;
    }

    private void noteLines(String cell, int column) {
        int breaks = (int) (cell + ".").lines().count() - 1;
        int separators = (int) cell.chars().filter(c -> c == separator).count();
        linesRead += breaks;
        String lastLine = cell.substring(Math.max(cell.lastIndexOf('\n'), cell.lastIndexOf('\r')));
        endsInItsColumn |=
                column > 1 && lastLine.chars().filter(c -> c == separator).count() == column;
        if (separators > 0 && separators % breaks == 0) {
            separatorsPerBreak.set(separators / breaks);
        }
    }

    /** Whether a cell of the last row is what two stray quotes in one column make of the rows between them. */
    boolean swallowedRows(int columns) {
        return endsInItsColumn || separatorsPerBreak.get(columns - 1);
    }

    long linesRead() {
        return linesRead;
    }

    @Override
    public void close() {
        parser.close();
    }
}
