package tidewell.agent;

import java.util.OptionalInt;
import tidewell.protocol.unit.Report;

/** An inverter whose calls may fail, as they do on a real bus. No failure reaches the agent as an exception. */
final class GuardedInverter {
    private static final System.Logger LOG = System.getLogger(Agent.class.getName());
    /** An older total would move more than a moment's energy from one record to the next. */
    private static final int USABLE_TOTAL_MILLIS = 1_000;

    private static final int FAILURES_PER_WARNING = 1_000;

    private final Inverter inverter;
    private boolean inDoubt;
    private double joules = Double.NaN;
    private long joulesMillis;
    private long failures;

    GuardedInverter(Inverter inverter) {
        this.inverter = inverter;
    }

    /** Says whether the write is known to have worked. */
    boolean steer(int setpointWatts, long holdMillis) {
        try {
            inverter.steer(setpointWatts, holdMillis);
            inDoubt = false;
        } catch (RuntimeException e) {
            inDoubt = true;
            warn("take a setpoint", e);
        }
        return !inDoubt;
    }

    /** The last write failed, so the inverter may be following either setpoint. */
    boolean inDoubt() {
        return inDoubt;
    }

    /** The meter's running total, or NaN if there is no recent one. */
    double deliveredJoules(long nowMillis) {
        try {
            joules = inverter.deliveredJoules();
            joulesMillis = nowMillis;
        } catch (RuntimeException e) {
            warn("give its energy counter", e);
        }
        return nowMillis - joulesMillis <= USABLE_TOTAL_MILLIS ? joules : Double.NaN;
    }

    OptionalInt meterWatts() {
        try {
            return inverter.meterWatts();
        } catch (RuntimeException e) {
            warn("give its meter", e);
            return OptionalInt.empty();
        }
    }

    /** A report with the inverter's readings, or with none. */
    Report.Builder read() {
        var report = Report.newBuilder();
        try {
            inverter.read(report);
            return report;
        } catch (RuntimeException e) {
            warn("give its readings", e);
            return report.clear();
        }
    }

    private void warn(String what, RuntimeException cause) {
        if (failures++ % FAILURES_PER_WARNING == 0) {
            LOG.log(
                    System.Logger.Level.WARNING,
                    "the inverter failed to {0} (failure {1}): {2}",
                    what,
                    failures,
                    cause);
        }
    }
}
