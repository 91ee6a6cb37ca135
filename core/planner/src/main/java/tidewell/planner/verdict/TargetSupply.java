package tidewell.planner.verdict;

import tidewell.planner.model.Aggregate;
import tidewell.planner.model.WithheldByGrid;
import tidewell.planner.survey.RecentTargets;

/**
 * What a pool's units could do for one target.
 *
 * @param absentUnits how many are silent or deaf, or 0 if that is not known
 */
record TargetSupply(RecentTargets.Target target, Aggregate sums, int absentUnits) {
    int sign() {
        return target.watts < 0 ? -1 : 1;
    }

    Aggregate.Side side() {
        return sums.side(sign());
    }

    /** How much more the target is than the available power. It is negative if there is some to spare. */
    double missingWatts() {
        return Math.abs(target.watts) - side().availableWatts();
    }

    /** The same, without what silent units still hold. */
    double unansweredWatts() {
        return Math.min(Math.abs(target.watts), missingWatts() + sign() * (double) sums.heldWatts());
    }

    /** Units that are out of reach may hear all the same, or be back in time, so they count in full. */
    boolean isBeyondAsked() {
        return missingWatts() - side().absentWatts() > target.bandWatts;
    }

    /** A unit that has failed may pass its next retest, so only what the units state rules a target out. */
    boolean isBeyondAll() {
        return Math.abs(target.watts) - side().statedWatts() > target.bandWatts;
    }

    /** Stated limits may be lifted in time, so before its last call only nameplates rule a target out. */
    boolean isBeyondRated() {
        return Math.abs(target.watts) - (double) side().ratedWatts() > target.bandWatts;
    }

    /** Why there is too little. */
    String cause() {
        WithheldByGrid withheld = side().withheld();
        if (withheld.watts() == 0) {
            return causeInUnits();
        }
        boolean alone = withheld.watts() > missingWatts() && side().absentWatts() <= missingWatts() / 2;
        return alone ? withheld.words() : causeInUnits() + ", while " + withheld.words();
    }

    private String causeInUnits() {
        if (side().absentWatts() > missingWatts() / 2) {
            return absence() + ", and the rest cannot make up for them";
        }
        if (side().doubtedWatts() > missingWatts()) {
            return "too many units have lately failed to follow, or to meter what they give";
        }
        return sign() > 0
                ? "the units are too empty, derated or too few to give this much"
                : "the units are too full, derated or too few to take this much";
    }

    /** The same, if there is too little, and otherwise this. */
    String causeOr(String other) {
        return missingWatts() > 0 ? cause() : other;
    }

    /** Why power may be off, though the estimate has it on target. */
    String doubt() {
        return absence() + ", and may have tripped";
    }

    private String absence() {
        return absentUnits == 1
                ? "1 unit is out of reach"
                : (absentUnits > 0 ? absentUnits : "some") + " units are out of reach";
    }
}
