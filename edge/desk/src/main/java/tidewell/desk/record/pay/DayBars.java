package tidewell.desk.record.pay;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.DoubleStream;
import tidewell.common.Markup;

/** An SVG chart with a place for each day of a month. It is narrow, so that its text can be read on a telephone. */
final class DayBars {
    private static final int LEFT = 44;
    private static final int TOP = 10;
    private static final int WIDTH = 430;
    private static final int HEIGHT = 130;
    private static final int MOST_STEPS = 4;

    /** @param values by day. A negative one hangs below the axis */
    record Series(String style, double[] values) {}

    private final StringBuilder svg = new StringBuilder();
    private final double step;
    private final int lowest;
    private final int highest;

    private DayBars(Series... all) {
        var range = DoubleStream.concat(
                        DoubleStream.of(0),
                        Arrays.stream(all).flatMapToDouble(series -> Arrays.stream(series.values())))
                .summaryStatistics();
        double least = range.getMax() > range.getMin() ? (range.getMax() - range.getMin()) / MOST_STEPS : 1;
        double decade = Math.pow(10, Math.floor(Math.log10(least)));
        step = DoubleStream.of(1, 2, 5, 10, 20)
                .map(factor -> factor * decade)
                .filter(size -> size >= least)
                .findFirst()
                .orElseThrow();
        lowest = (int) Math.floor(range.getMin() / step);
        highest = Math.max(lowest + 1, (int) Math.ceil(range.getMax() / step));
    }

    /** @param signed false if the axis is to show sizes alone, since the legend names each direction */
    static String svg(String label, boolean signed, Series... all) {
        var chart = new DayBars(all);
        chart.axes(all[0].values().length, signed);
        Arrays.stream(all).forEach(chart::bars);
        return "<svg viewBox='0 0 480 162' role='img' aria-label='" + Markup.escape(label) + "'>" + chart.svg
                + "</svg>";
    }

    private void axes(int days, boolean signed) {
        for (int line = lowest; line <= highest; line++) {
            add("<path class='%s' d='M%d %.1fh%d'/>", line == 0 ? "zero" : "grid", LEFT, y(line * step), WIDTH);
            var value = new BigDecimal((signed ? line : Math.abs(line)) * step, new MathContext(3));
            add(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 5, y(line * step) + 4, value.stripTrailingZeros().toPlainString());
        }
        for (int day = 1; day <= days; day += day == 1 ? 4 : 5) {
            add(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%d</text>",
                    LEFT + (day - 0.5) * WIDTH / days, TOP + HEIGHT + 16, day);
        }
    }

    private void bars(Series series) {
        double width = (double) WIDTH / series.values().length;
        for (int day = 0; day < series.values().length; day++) {
            double value = series.values()[day];
            if (value != 0) {
                add(
                        "<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'/>",
                        series.style(),
                        LEFT + day * width + 1.5,
                        y(Math.max(0, value)),
                        width - 3,
                        Math.abs(y(value) - y(0)));
            }
        }
    }

    private double y(double value) {
        return TOP + HEIGHT * (highest - value / step) / (highest - lowest);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }
}
