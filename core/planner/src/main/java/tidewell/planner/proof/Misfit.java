package tidewell.planner.proof;

import tidewell.planner.estimate.TrackedUnit;

/**
 * How wrong a kind's responses have lately been, as a share of how far the kind moved. It sums the readings of each half
 * second first, so that only what the units get wrong together is left. All powers are shares of nameplate.
 */
final class Misfit {
    private static final double ROUND_SECONDS = 0.5;

    /** Fewer readings cannot tell a shared error from a unit's own. */
    private static final int FEWEST_READINGS = 5;

    private double roundSeconds = Double.NEGATIVE_INFINITY;
    private int readings;
    private double nameplateWatts;
    private double movedWatts;
    private double surpriseWatts;
    private double surpriseSquares;

    // Of the recent rounds, which are forgotten by movement and not by time: a calm hour says nothing of a step.
    private double recentError;
    private double recentMovement;

    /** The squares of all movements so far, so that many small ones count for less than a large one. */
    private double experience;

    /** Takes the unit's newest reading, which has brought its power this far. */
    void read(TrackedUnit unit, double unitMovedWatts) {
        if (readings >= FEWEST_READINGS && unit.link.heardSeconds() > roundSeconds + ROUND_SECONDS) {
            closeRound();
            roundSeconds = unit.link.heardSeconds();
        }
        readings++;
        nameplateWatts += unit.nameplateWatts;
        movedWatts += unitMovedWatts;
        surpriseWatts += unit.delivery.surpriseWatts();
        surpriseSquares += unit.delivery.surpriseWatts() * unit.delivery.surpriseWatts();
    }

    private void closeRound() {
        double movement = Math.max(Math.abs(movedWatts), Math.abs(surpriseWatts)) / nameplateWatts;
        double error = Math.max(0, Math.abs(surpriseWatts) - Math.sqrt(surpriseSquares)) / nameplateWatts;
        double kept = Math.exp(-movement / Margins.REMEMBERED_MOVEMENT);
        recentError = kept * recentError + error;
        recentMovement = kept * recentMovement + movement;
        experience += (movement - error) * (movement - error);
        readings = 0;
        nameplateWatts = movedWatts = surpriseWatts = surpriseSquares = 0;
    }

    /** The share of a movement of this size that may be wrong. It is all, if the kind has made none nearly as large. */
    double share(double movement) {
        double novelty = Margins.NOVELTY * movement * movement;
        double measured = recentMovement == 0 ? 0 : recentError / recentMovement;
        double share = Margins.LEAST_MISFIT + Margins.MISFIT_GROWTH * measured;
        return Math.min(1, share + (novelty == 0 ? 0 : novelty / (novelty + experience)));
    }
}
