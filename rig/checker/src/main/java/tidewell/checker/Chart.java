package tidewell.checker;

import static tidewell.common.Markup.escape;

import java.util.Formatter;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tidewell.common.Numbers;

/** A plot against scenario time, as inline SVG. Styles are classes of report.html. */
final class Chart {
    private static final int LEFT = 62;
    private static final int RIGHT = 10;
    private static final int TOP = 20;
    private static final int BOTTOM = 22;

    record Axis(double from, double to) {
        /** Covers the values and zero, with a margin. */
        static Axis around(DoubleStream values) {
            var range = values.filter(Double::isFinite).summaryStatistics();
            double low = Math.min(0, range.getMin());
            double high = Math.max(0, range.getMax());
            double margin = high > low ? (high - low) * 0.08 : 1;
            return new Axis(low - margin, high + margin);
        }

        double share(double value) {
            return (Math.clamp(value, from, to) - from) / (to - from);
        }

        /** Round values, at most about this many. */
        double[] ticks(int most) {
            double rough = (to - from) / most;
            double decade = Math.pow(10, Math.floor(Math.log10(rough)));
            double step = decade * (rough <= 2 * decade ? 2 : rough <= 5 * decade ? 5 : 10);
            return IntStream.rangeClosed((int) Math.ceil(from / step), (int) Math.floor(to / step))
                    .mapToDouble(i -> Math.rint(i * step * 1e6) / 1e6)
                    .toArray();
        }
    }

    private final int width;
    private final int height;
    private final Axis time;
    private final Axis values;
    private final Formatter svg = new Formatter(Locale.ROOT);

    Chart(int width, int height, Axis time, Axis values, String title) {
        this.width = width;
        this.height = height;
        this.time = time;
        this.values = values;
        svg.format(
                "<svg viewBox='0 0 %d %d' role='img'><text class='title' x='%d' y='11'>%s</text>",
                width, height, LEFT, escape(title));
        for (double value : values.ticks(height / 32)) {
            svg.format(
                    "<path class='grid' d='M%d %.1fH%d'/><text class='value' x='%d' y='%.1f'>%s</text>",
                    LEFT, y(value), width - RIGHT, LEFT - 6, y(value) + 4, Numbers.plain(value));
        }
        for (double seconds : time.ticks(width / 70)) {
            svg.format(
                    "<text class='time' x='%.1f' y='%d'>%s s</text>", x(seconds), height - 5, Numbers.plain(seconds));
        }
    }

    void box(String style, Axis during, Axis between, String hint) {
        svg.format(
                "<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'>%s</rect>",
                style,
                x(during.from),
                y(between.to),
                Math.max(1, x(during.to) - x(during.from)),
                y(between.from) - y(between.to),
                hint.isEmpty() ? "" : "<title>" + escape(hint) + "</title>");
    }

    void column(String style, Axis during, String hint) {
        box(style, during, values, hint);
    }

    /** A word that reads upward from the bottom edge, so that neighbours do not run into each other. */
    void label(double seconds, String text) {
        svg.format(
                "<text transform='translate(%.1f %d) rotate(-90)'>%s</text>",
                x(seconds) + 11, height - BOTTOM - 3, escape(text));
    }

    /** A mark along the top edge. */
    void flag(String style, double seconds, String hint) {
        svg.format(
                "<path class='%s' d='M%.1f %dl-4 -7h8z'><title>%s</title></path>",
                style, x(seconds), TOP + 7, escape(hint));
    }

    /** Of the points that fall in one pixel only the lowest and the highest are drawn, so no spike is lost. */
    void line(String style, double[] seconds, double[] series) {
        svg.format("<polyline class='%s' points='", style);
        int start = 0;
        while (start < seconds.length) {
            int low = start;
            int high = start;
            int end = start;
            for (; end < seconds.length && (int) x(seconds[end]) == (int) x(seconds[start]); end++) {
                low = series[end] < series[low] ? end : low;
                high = series[end] > series[high] ? end : high;
            }
            for (int i : IntStream.of(low, high).sorted().distinct().toArray()) {
                if (seconds[i] >= time.from && seconds[i] <= time.to) {
                    svg.format("%.1f,%.1f ", x(seconds[i]), y(series[i]));
                }
            }
            start = end;
        }
        svg.format("'/>");
    }

    String svg() {
        return svg.out() + "</svg>";
    }

    private double x(double seconds) {
        return LEFT + time.share(seconds) * (width - LEFT - RIGHT);
    }

    private double y(double value) {
        return height - BOTTOM - values.share(value) * (height - TOP - BOTTOM);
    }
}
