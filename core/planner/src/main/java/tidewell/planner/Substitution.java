package tidewell.planner;

/** When a silent unit is replaced. It has either tripped, or lost its link and delivers until its hold ends. */
public enum Substitution {
    /** Every silent unit is taken to have tripped. A failed link then overshoots. */
    AT_ONCE,
    /** Every silent unit is taken to deliver until its hold ends. A trip is then covered late. */
    AT_HOLD_END,
    /** At once if a maker's cloud is up and all its units are gone, and otherwise as the holds end. */
    BY_EVIDENCE
}
