package tidewell.settlement.statement;

import tidewell.common.TableWriter;

/** Energy in each direction, summed exactly. Energy in either direction counts as positive. */
final class Energy {
    private static final double WATT_MILLIS_PER_KWH = 3.6e9;
    private static final double DECIMALS = 1e6;

    private long upWattMillis;
    private long downWattMillis;

    static double kwh(double wattMillis) {
        return Math.rint(wattMillis / WATT_MILLIS_PER_KWH * DECIMALS) / DECIMALS;
    }

    static Bounds kwh(Bounds wattMillis) {
        return wattMillis.map(each -> each / WATT_MILLIS_PER_KWH).rounded(DECIMALS);
    }

    void add(long wattMillis) {
        upWattMillis += Math.max(wattMillis, 0);
        downWattMillis -= Math.min(wattMillis, 0);
    }

    void add(Energy other) {
        upWattMillis += other.upWattMillis;
        downWattMillis += other.downWattMillis;
    }

    /** Leaves the other empty. */
    void takeIn(Energy other) {
        add(other);
        other.upWattMillis = 0;
        other.downWattMillis = 0;
    }

    /** Up less down. */
    long netWattMillis() {
        return upWattMillis - downWattMillis;
    }

    long grossWattMillis() {
        return upWattMillis + downWattMillis;
    }

    /** Upward for a positive sign, and otherwise downward. */
    long wattMillis(int sign) {
        return sign > 0 ? upWattMillis : downWattMillis;
    }

    /** Undoes {@link #add}. */
    void remove(long wattMillis) {
        upWattMillis -= Math.max(wattMillis, 0);
        downWattMillis += Math.min(wattMillis, 0);
    }

    void write(TableWriter table) {
        table.number(kwh((double) upWattMillis)).number(kwh((double) downWattMillis));
    }
}
