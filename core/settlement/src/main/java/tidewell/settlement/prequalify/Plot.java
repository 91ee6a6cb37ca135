package tidewell.settlement.prequalify;

import static tidewell.settlement.prequalify.Verdict.tenths;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import tidewell.common.Markup;

/** An SVG chart over a test's seconds, with zero in its middle. What lies beyond its range is drawn at the edge. */
final class Plot {
    private static final int LEFT = 60;
    private static final int TOP = 22;
    private static final int WIDTH = 915;
    private static final int HEIGHT = 270;
    private static final int MOST_TIME_LABELS = 10;
    private static final int LETTER_WIDTH = 7;

    private final StringBuilder svg = new StringBuilder();
    private final int seconds;
    private final double range;

    Plot(int seconds, double range) {
        this.seconds = seconds;
        this.range = range;
    }

    /** Nothing if a figure is NaN. */
    void box(String style, int from, int end, double middle, double reach) {
        if (!Double.isNaN(middle + reach)) {
            svg.append("<rect class='%s' x='%s' y='%s' width='%s' height='%s'/>"
                    .formatted(
                            style,
                            tenths(x(from)),
                            tenths(y(middle + reach)),
                            tenths(x(end) - x(from)),
                            tenths(y(middle - reach) - y(middle + reach))));
        }
    }

    void phase(String name, int from, int end) {
        svg.append("<path class='grid' d='M%s %dv%d'/>".formatted(tenths(x(end)), TOP, HEIGHT));
        if (x(end) - x(from) > LETTER_WIDTH * name.length()) {
            text((x(from) + x(end)) / 2, TOP - 8, "middle", name);
        }
    }

    void axes(double step) {
        for (int line = (int) (-range / step); line * step <= range; line++) {
            svg.append("<path class='grid' d='M%d %sh%d'/>".formatted(LEFT, tenths(y(line * step)), WIDTH));
            text(LEFT - 6, y(line * step) + 4, "end", tenths(line * step));
        }
        int minutes = IntStream.of(1, 2, 5, 15, 30, 60)
                .filter(gap -> gap * 60 * MOST_TIME_LABELS >= seconds)
                .findFirst()
                .orElseThrow();
        for (int minute = 0; minute * 60 <= seconds; minute += minutes) {
            text(x(minute * 60), TOP + HEIGHT + 16, "middle", minute + " min");
        }
    }

    /** It has a gap where a value is NaN. */
    void line(String style, IntToDoubleFunction values) {
        svg.append("<path class='").append(style).append("' d='");
        boolean drawing = false;
        for (int t = 0; t < seconds; t++) {
            double value = values.applyAsDouble(t);
            if (!Double.isNaN(value)) {
                svg.append(drawing ? ' ' : 'M').append(tenths(x(t))).append(' ').append(tenths(y(value)));
            }
            drawing = !Double.isNaN(value);
        }
        svg.append("'/>");
    }

    void area(String style, IntToDoubleFunction lows, IntToDoubleFunction highs) {
        svg.append("<polygon class='").append(style).append("' points='");
        for (int i = 0; i < 2 * seconds; i++) {
            int t = Math.min(i, 2 * seconds - 1 - i);
            svg.append(tenths(x(t)))
                    .append(',')
                    .append(tenths(y((i < seconds ? lows : highs).applyAsDouble(t))))
                    .append(' ');
        }
        svg.append("'/>");
    }

    String svg(String label) {
        return "<svg viewBox='0 0 1000 315' role='img' aria-label='" + label + "'>" + svg + "</svg>";
    }

    private void text(double x, double y, String anchor, String text) {
        svg.append("<text x='%s' y='%s' text-anchor='%s'>%s</text>"
                .formatted(tenths(x), tenths(y), anchor, Markup.escape(text)));
    }

    private double x(int second) {
        return LEFT + (double) WIDTH * second / seconds;
    }

    private double y(double value) {
        return TOP + HEIGHT * (1 - Math.clamp(value / range, -1, 1)) / 2;
    }
}
