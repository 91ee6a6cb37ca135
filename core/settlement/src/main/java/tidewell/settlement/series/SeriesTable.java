package tidewell.settlement.series;

import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.settlement.wire.Page.Quality;

/** The series as CSV. A step has the means of its seconds and their worst quality, and no figure that one of them lacks. */
final class SeriesTable {
    private static final List<Column> COLUMNS = List.of(Column.values());

    private final long fromSecond;
    private final long toSecond;
    private final int stepSeconds;
    private final TableWriter table;

    /** A quarter-hour is a whole number of steps. */
    SeriesTable(long fromSecond, long toSecond, int stepSeconds, OutputStream out) {
        this.fromSecond = fromSecond;
        this.toSecond = toSecond;
        this.stepSeconds = stepSeconds;
        table = TableWriter.to(
                out,
                COLUMNS.stream().map(column -> column.heading).collect(Collectors.joining(",", "time,", ",quality")));
    }

    void write(Stretch stretch) {
        int end = Math.clamp(toSecond - stretch.fromSecond, 0, stretch.seconds);
        for (int t = Math.clamp(fromSecond - stretch.fromSecond, 0, stretch.seconds); t < end; t += stepSeconds) {
            table.text(Instant.ofEpochSecond(stretch.fromSecond + t).toString());
            for (Column column : COLUMNS) {
                table.number(meanWatts(stretch.watts(column), t) / 1_000);
            }
            table.text(Words.of(worst(stretch.qualities, t))).endRow();
        }
    }

    private double meanWatts(double[] watts, int from) {
        double sum = 0;
        for (int t = from; t < from + stepSeconds; t++) {
            sum += watts[t];
        }
        return Math.rint(sum / stepSeconds);
    }

    private Quality worst(Quality[] qualities, int from) {
        Quality worst = Quality.GOOD;
        for (int t = from; t < from + stepSeconds; t++) {
            // Empty cells show a silent or unknown second, but nothing else shows this.
            if (qualities[t] == Quality.TIME_IN_DOUBT) {
                return Quality.TIME_IN_DOUBT;
            }
            worst = qualities[t].getNumber() > worst.getNumber() ? qualities[t] : worst;
        }
        return worst;
    }

    void flush() {
        table.flush();
    }
}
