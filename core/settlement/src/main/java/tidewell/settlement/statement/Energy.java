package tidewell.settlement.statement;

import tidewell.input.TableWriter;

/** Energy in each direction, summed exactly. Energy in either direction counts as positive. */
final class Energy {
    private static final double WATT_MILLIS_PER_KWH = 3.6e9;
    private static final double DECIMALS = 1e6;

    private long upWattMillis;
    private long downWattMillis;

    static double kwh(double wattMillis) {
        return Math.rint(wattMillis / WATT_MILLIS_PER_KWH * DECIMALS) / DECIMALS;
    }

    void add(long wattMillis) {
        change(0, wattMillis);
    }

    /** Adds the second energy and takes away the first, each in its own direction. */
    void change(long fromWattMillis, long toWattMillis) {
        upWattMillis += Math.max(toWattMillis, 0) - Math.max(fromWattMillis, 0);
        downWattMillis -= Math.min(toWattMillis, 0) - Math.min(fromWattMillis, 0);
    }

    void addBothWays(long wattMillis) {
        upWattMillis += wattMillis;
        downWattMillis += wattMillis;
    }

    long smaller() {
        return Math.min(upWattMillis, downWattMillis);
    }

    void write(TableWriter table) {
        table.number(kwh((double) upWattMillis)).number(kwh((double) downWattMillis));
    }
}
