package tidewell.dispatch.status;

import tidewell.planner.model.Figures;

/**
 * Something that the control room should know of a pool, as {@link Attention} has judged it.
 *
 * @param watts what is missing, signed like a target, or 0 if no amount is known
 * @param neededWatts for a lack of cover: all that is needed in that direction, signed too. Otherwise 0
 * @param origin what many pools may have in common, such as "maker acme", or empty
 * @param detail an alarm's own words, or empty
 */
public record PoolFinding(Cause cause, Severity severity, long watts, long neededWatts, String origin, String detail) {
    /** Worst first. */
    public enum Severity {
        /** Delivery is failing. */
        CRITICAL,
        /** Delivery is about to fail, or the pool does not follow its operator. */
        WARNING,
        /** Nobody has to act now. */
        ADVICE
    }

    /** The words hold for any number of pools, so that each cause is listed once. */
    public enum Cause {
        DARK(
                "the units that answer cannot give half of the target",
                "Find out why they are silent or empty with `tidewell troubles`, and tell the operator."),
        REFUSING(
                "every target is refused",
                "The alarm in /v1/status has the reason. Have the operator correct what it sends."),
        SHORT(
                "a target is not being met",
                "The operator gets notices, which give the cause. Bring silent units back, or have the target lowered."),
        NO_COORDINATOR(
                "for a while no coordinator judged the pool",
                "A failover can do that. If it lasts, check the nodes' load and the network between them."),
        AT_RISK("a target is at risk", "Look for silent units and bad meters with `tidewell troubles`."),
        STOPPED(
                "the operator's targets are refused, since the pool is stopped",
                "`tidewell pools resume` gives it back. What is sold is still owed meanwhile."),
        MANUAL(
                "the operator's targets are refused, since the pool is on manual",
                "`tidewell pools resume` gives it back. What is sold is still owed meanwhile."),
        OPERATOR_SILENT(
                "the operator has fallen silent, and power is ramped to zero",
                "Check the operator's connection, unless no activation is expected."),
        LACKS_POWER(
                "the reserve would not cover the loss of the largest maker",
                "Check charge and silent units. If it lasts, enrol more units or sell less."),
        LACKS_SPEED(
                "the units are too slow to reach what is sold by the deadline",
                "Sell that much less, enrol quicker units, or agree a longer deadline."),
        LACKS_CHARGE(
                "the charge would not hold what is sold for " + Figures.COVER_MINUTES + " minutes",
                "Trade energy, or sell that much less. Each pool's rebalance_kw says what to trade."),
        SPENDING_RESERVE(
                "the reserve is being spent: the loss of a maker could not be made up in time",
                "It is rebuilt when the target falls or units come back. If it lasts, enrol quick units or sell less."),
        UNTESTED(
                "some units have not yet shown that they start or reverse in time",
                "Targets of both signs for two minutes, up to what is sold, will show it.");

        private final String problem;
        private final String action;

        Cause(String problem, String action) {
            this.problem = problem;
            this.action = action;
        }

        /** It is a cause of the pool's alarm. Those come first. */
        public boolean isAlarm() {
            return compareTo(AT_RISK) <= 0;
        }

        public String problem() {
            return problem;
        }

        public String action() {
            return action;
        }
    }

    public boolean needsAPerson() {
        return severity != Severity.ADVICE;
    }
}
