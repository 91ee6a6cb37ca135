package tidewell.settlement.prequalify;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import tidewell.common.Table;

/**
 * The power that is judged, by second, with NaN where nobody knows it. It is the live figure. The units' records stand in
 * only across a short break in that, as a failover makes, since they smooth over a short dip.
 *
 * @param breaks the seconds in such breaks
 * @param filled those of them that the records settled closely enough
 */
public record Trace(double[] kw, int breaks, int filled) {
    private static final int LONGEST_BREAK_SECONDS = 30;

    /** Bounds that are further apart than this share of the test's power settle nothing. */
    private static final double WIDEST_BOUNDS = 0.2;

    /** A settled figure within this share of the test's power from its target shows no dip. */
    private static final double ON_TARGET = 0.05;

    private static final double CLEARLY_OUTSIDE = 0.05;
    /** Bounds that leave room for a miss of this share excuse no live figure. */
    private static final double PLAIN_MISS = 0.15;

    private record Row(boolean good, double targetKw, double liveKw, double settledKw, double lowKw, double highKw) {
        /** The records rule the live figure out, and show no miss of their own. One just outside them is a witness still. */
        boolean isRefuted(double testKw) {
            return Math.max(lowKw - liveKw, liveKw - highKw) > CLEARLY_OUTSIDE * testKw
                    && Math.abs(settledKw - targetKw) <= ON_TARGET * testKw
                    && Math.max(targetKw - lowKw, highKw - targetKw) < PLAIN_MISS * testKw;
        }
    }

    /** @param series as {@code query series --tested} gives it */
    public static Trace of(String series, double testKw) {
        var rows = new ArrayList<Row>();
        Table.read(
                "the series",
                new StringReader(series),
                List.of("quality"),
                row -> rows.add(new Row(
                        row.text("quality").equals("good"),
                        number(row, "target_kw"),
                        number(row, "delivered_kw"),
                        number(row, "settled_kw"),
                        number(row, "settled_kw_low"),
                        number(row, "settled_kw_high"))));
        double[] kw = rows.stream().mapToDouble(Row::liveKw).toArray();
        int breaks = 0;
        int filled = 0;
        for (int from = 0, end = 0; from < kw.length; from = ++end) {
            while (end < kw.length && !rows.get(end).good()) {
                end++;
            }
            for (int t = from; t < end && end - from <= LONGEST_BREAK_SECONDS; t++) {
                breaks++;
                Row row = rows.get(t);
                if (row.highKw() - row.lowKw() <= WIDEST_BOUNDS * testKw) {
                    kw[t] = row.settledKw();
                    filled++;
                } else if (row.isRefuted(testKw)) {
                    kw[t] = Double.NaN;
                }
            }
        }
        return new Trace(kw, breaks, filled);
    }

    private static double number(Table row, String column) {
        return Double.parseDouble(row.text(column, "NaN"));
    }
}
