package tidewell.planner.split;

/**
 * Water-filling in two layers: first the power that the units' energy favours, and only then the rest of their usable
 * power. Each layer is filled to the same share in every unit, so a fill is linear and needs only sums.
 */
record WaterFill(double preferredShare, double restShare) {
    /** The fill that places this much on units with these sums. All three are positive. */
    static WaterFill of(double watts, double preferredWatts, double usableWatts) {
        return new WaterFill(
                Math.min(1, watts / Math.max(1, preferredWatts)),
                Math.clamp((watts - preferredWatts) / Math.max(1, usableWatts - preferredWatts), 0, 1));
    }

    double watts(double preferredWatts, double usableWatts) {
        return preferredShare * preferredWatts + restShare * (usableWatts - preferredWatts);
    }
}
