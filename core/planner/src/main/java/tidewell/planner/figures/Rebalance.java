package tidewell.planner.figures;

import tidewell.planner.model.Figures;

/**
 * Advice on bringing a pool to a charge from which it can deliver as long each way. Setpoints cannot do that, since
 * their sum is the target. It takes a change of baseline, whose energy somebody must buy or sell.
 */
public final class Rebalance {
    private static final double HOURS = 1;

    private Rebalance() {}

    /** The change of baseline, positive for discharge. It never takes firm power below what is sold. */
    public static long watts(Figures.Direction up, Figures.Direction down, long soldWatts) {
        double surplusWattHours = (up.energyWattHours() - down.energyWattHours()) / 2.0;
        return Math.clamp(
                Math.round(surplusWattHours / HOURS),
                -Math.max(0, down.firmWatts() - soldWatts),
                Math.max(0, up.firmWatts() - soldWatts));
    }
}
