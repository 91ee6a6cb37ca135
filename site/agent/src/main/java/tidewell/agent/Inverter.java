package tidewell.agent;

import tidewell.protocol.unit.Report;

/** The battery, as its maker connects it to the agent. Power is an offset from the baseline, positive for discharge. */
public interface Inverter {
    /** Follows this setpoint until the next call. Zero is the baseline. */
    void steer(int setpointWatts);

    /** The meter's running total of delivery. Only differences are used, so it may start anywhere. */
    double deliveredJoules();

    /** Fills in the delivery, baseline, charge, limits and owner's wishes. What is not known is left unset. */
    void read(Report.Builder report);
}
