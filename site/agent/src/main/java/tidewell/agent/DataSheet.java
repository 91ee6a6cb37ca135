package tidewell.agent;

/**
 * What a unit's maker knows of it beforehand.
 *
 * @param leastPeriodMillis the least time between two reports
 * @param commandGapMillis the least time between two changes to a setpoint other than zero
 * @param meterErrorPermille the most that the meter is off at the AC terminals, or 0 if that is not known
 */
public record DataSheet(int leastPeriodMillis, int commandGapMillis, int meterErrorPermille) {
    /** Reports twice a second, and takes any setpoint at any time. */
    public static final DataSheet PLAIN = new DataSheet(Agent.REPORT_PERIOD_MILLIS, 0, 0);

    public DataSheet {
        if (leastPeriodMillis < Agent.REPORT_PERIOD_MILLIS || leastPeriodMillis > Agent.MAX_PERIOD_MILLIS) {
            throw new IllegalArgumentException("a report period of " + leastPeriodMillis + " ms is not from "
                    + Agent.REPORT_PERIOD_MILLIS + " to " + Agent.MAX_PERIOD_MILLIS);
        }
        if (commandGapMillis < 0 || meterErrorPermille < 0) {
            throw new IllegalArgumentException("a command gap or a meter's error is never negative");
        }
    }
}
