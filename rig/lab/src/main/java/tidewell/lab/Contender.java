package tidewell.lab;

import tidewell.planner.Planner;
import tidewell.planner.model.Substitution;

/** The planners that the lab can compare. */
enum Contender {
    /** The first planner: a proportional split that substitutes as holds end. */
    FIRST,
    /** A proportional split that substitutes at once. */
    PROPORTIONAL,
    /** The product's planner, taking every silence for a trip. */
    AT_ONCE,
    /** The product's planner, moving no load to free a reserve. */
    NO_RESERVE,
    /** The product's planner. */
    TIDEWELL;

    Planner create() {
        return switch (this) {
            case FIRST -> new PlainPlanner(false);
            case PROPORTIONAL -> new PlainPlanner(true);
            case AT_ONCE -> Planner.create(Substitution.AT_ONCE);
            case NO_RESERVE -> Planner.createWithoutReserve();
            case TIDEWELL -> Planner.create();
        };
    }
}
