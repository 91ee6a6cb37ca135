package tidewell.settlement.series;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import tidewell.settlement.wire.Page;
import tidewell.settlement.wire.Page.Quality;

/** The figures of some seconds in a row. NaN is unknown, and all begin so. */
final class Stretch {
    final long fromSecond;
    final int seconds;
    final Quality[] qualities;
    private final Map<Column, double[]> watts = new EnumMap<>(Column.class);

    Stretch(long fromSecond, int seconds) {
        this.fromSecond = fromSecond;
        this.seconds = seconds;
        qualities = new Quality[seconds];
        Arrays.fill(qualities, Quality.UNKNOWN);
        for (Column column : Column.values()) {
            double[] unknown = new double[seconds];
            Arrays.fill(unknown, Double.NaN);
            watts.put(column, unknown);
        }
    }

    double[] watts(Column column) {
        return Objects.requireNonNull(watts.get(column));
    }

    void fillGaps(Column column, Stretch other) {
        double[] own = watts(column);
        for (int t = 0; t < seconds; t++) {
            if (Double.isNaN(own[t]) && !Double.isNaN(other.watts(column)[t])) {
                own[t] = other.watts(column)[t];
                qualities[t] = other.qualities[t] == Quality.TIME_IN_DOUBT ? Quality.TIME_IN_DOUBT : qualities[t];
            }
        }
    }

    static Stretch of(Page page) {
        var stretch = new Stretch(page.getFromS(), page.getQualitiesCount());
        Arrays.setAll(stretch.qualities, page::getQualities);
        // An older page lacks the last columns.
        Iterator<double[]> columns = stretch.watts.values().iterator();
        for (Page.Column column : page.getColumnsList()) {
            double[] watts = columns.next();
            long level = 0;
            for (int t = 0; t < stretch.seconds; t++) {
                if (column.getChanges(t) != 0) {
                    level += CodedInputStream.decodeZigZag64(column.getChanges(t) - 1);
                    watts[t] = (double) level;
                }
            }
        }
        return stretch;
    }

    Page.Builder page() {
        var page = Page.newBuilder().setFromS(fromSecond).addAllQualities(Arrays.asList(qualities));
        for (double[] values : watts.values()) {
            var column = page.addColumnsBuilder();
            long level = 0;
            for (double value : values) {
                if (Double.isNaN(value)) {
                    column.addChanges(0);
                } else {
                    column.addChanges(CodedOutputStream.encodeZigZag64((long) value - level) + 1);
                    level = (long) value;
                }
            }
        }
        return page;
    }
}
