package tidewell.settlement.series;

import java.io.OutputStream;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Page.Quality;

/** The series as CSV. A step has the means of its seconds and their worst quality, and no figure that one of them lacks. */
final class SeriesTable {
    private static final Set<Column> BEFORE_QUALITY = EnumSet.range(Column.TARGET, Column.SETTLED_HIGH);

    private final Set<Column> afterQuality;

    private final long fromSecond;
    private final long toSecond;
    private final int stepSeconds;
    private final TableWriter table;

    /** A quarter-hour is a whole number of steps. */
    SeriesTable(long fromSecond, long toSecond, int stepSeconds, Edition edition, OutputStream out) {
        afterQuality =
                edition.includes(Edition.NINTH) ? EnumSet.complementOf(EnumSet.copyOf(BEFORE_QUALITY)) : Set.of();
        this.fromSecond = fromSecond;
        this.toSecond = toSecond;
        this.stepSeconds = stepSeconds;
        table = TableWriter.to(out, "time" + headings(BEFORE_QUALITY) + ",quality" + headings(afterQuality));
    }

    private static String headings(Set<Column> columns) {
        return columns.stream().map(column -> "," + column.heading).collect(Collectors.joining());
    }

    private void write(Set<Column> columns, Stretch stretch, int t) {
        columns.forEach(column -> table.number(meanWatts(stretch.watts(column), t) / 1_000));
    }

    void write(Stretch stretch) {
        int end = Math.clamp(toSecond - stretch.fromSecond, 0, stretch.seconds);
        for (int t = Math.clamp(fromSecond - stretch.fromSecond, 0, stretch.seconds); t < end; t += stepSeconds) {
            table.text(Instant.ofEpochSecond(stretch.fromSecond + t).toString());
            write(BEFORE_QUALITY, stretch, t);
            table.text(Words.of(worst(stretch.qualities, t)));
            write(afterQuality, stretch, t);
            table.endRow();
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
