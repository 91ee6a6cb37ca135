package tidewell.settlement.statement;

/** Delivered energy each way, and how far the truth may lie from it. */
class BoundedEnergy {
    /** Calibrated: counters are rounded, and split by sign only now and then. */
    static final double ROUNDED_SHARE = 0.001;

    final Energy delivered = new Energy();

    /** By how much the truth may be less or more than that. */
    final Energy less = new Energy();

    final Energy more = new Energy();

    Bounds deliveredKwh(int sign) {
        double best = (double) delivered.wattMillis(sign);
        return Energy.kwh(new Bounds(
                Math.max(0, best * (1 - ROUNDED_SHARE) - (double) less.wattMillis(sign)),
                best,
                best * (1 + ROUNDED_SHARE) + (double) more.wattMillis(sign)));
    }
}
