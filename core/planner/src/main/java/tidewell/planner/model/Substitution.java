package tidewell.planner.model;

/** When a silent unit is replaced. It has either tripped, or lost its link and delivers until its hold ends. */
public enum Substitution {
    /** Every silent unit is taken to have tripped. A failed link then overshoots. */
    AT_ONCE,
    /** Every silent unit is taken to deliver until its hold ends. A trip is then covered late. */
    AT_HOLD_END
}
