package tidewell.planner.model;

/** How a planner steers by load that may or may not flow: it counts toward the aim, and no further. So none is ever cancelled. */
public final class Presumption {
    private Presumption() {}

    /** The share that counts, of so much load that may flow in the aim's direction. */
    public static double share(double aimWatts, double possibleWatts) {
        return Math.min(1, Math.abs(aimWatts) / Math.max(1, possibleWatts));
    }

    /** The part of an aim that more of it may count toward, beside load that is counted already. */
    public static double leftOf(double aimWatts, double countedWatts) {
        return Math.clamp(aimWatts - countedWatts, Math.min(0, aimWatts), Math.max(0, aimWatts));
    }
}
