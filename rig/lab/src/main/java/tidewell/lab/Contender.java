package tidewell.lab;

import java.util.EnumSet;
import java.util.Set;
import tidewell.planner.KindExchange;
import tidewell.planner.Planner;
import tidewell.planner.tuning.SteeringRule;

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
        return create(Set.of(), new KindExchange());
    }

    /** The plain planners have no such rules, and learn no hardware. */
    Planner create(Set<SteeringRule> leftOut, KindExchange kinds) {
        return switch (this) {
            case FIRST -> new PlainPlanner(false);
            case PROPORTIONAL -> new PlainPlanner(true);
            case AT_ONCE -> Planner.createWithout(with(leftOut, SteeringRule.AWAIT_HOLD_END), kinds);
            case NO_RESERVE -> Planner.createWithout(with(leftOut, SteeringRule.RESERVE), kinds);
            case TIDEWELL -> Planner.createWithout(leftOut, kinds);
        };
    }

    private static Set<SteeringRule> with(Set<SteeringRule> rules, SteeringRule another) {
        Set<SteeringRule> all = EnumSet.of(another);
        all.addAll(rules);
        return all;
    }
}
