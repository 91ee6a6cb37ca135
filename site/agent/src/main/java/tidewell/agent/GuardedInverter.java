package tidewell.agent;

import java.util.OptionalInt;
import tidewell.protocol.unit.Report;

/** An inverter whose calls may fail, as they do on a real bus. No failure reaches the agent as an exception. */
final class GuardedInverter {
    private final Inverter inverter;
    private final Warnings warnings = new Warnings();
    private boolean inDoubt;
    private int toldWatts;
    private boolean read = true;

    GuardedInverter(Inverter inverter) {
        this.inverter = inverter;
    }

    /** Says whether the write is known to have worked. */
    boolean steer(int setpointWatts, long holdMillis) {
        try {
            inverter.steer(setpointWatts, holdMillis);
            inDoubt = false;
            toldWatts = setpointWatts;
        } catch (RuntimeException e) {
            inDoubt = true;
            warnings.failed("steer the inverter", e);
        }
        return !inDoubt;
    }

    /** The last write failed, so the inverter may be following either setpoint. */
    boolean inDoubt() {
        return inDoubt;
    }

    /** By the last write that worked. */
    int toldWatts() {
        return toldWatts;
    }

    /** The last {@link #read} gave its power. */
    boolean isRead() {
        return read;
    }

    int commandDelayMillis() {
        return inverter.commandDelayMillis();
    }

    int gapLeftMillis() {
        return inverter.gapLeftMillis();
    }

    /** The meter's running total, or NaN. */
    double deliveredJoules() {
        try {
            return inverter.deliveredJoules();
        } catch (RuntimeException e) {
            warnings.failed("read the energy counter", e);
            return Double.NaN;
        }
    }

    /** The running total of doubt, or NaN. */
    double doubtJoules() {
        try {
            return inverter.doubtJoules();
        } catch (RuntimeException e) {
            warnings.failed("read the energy in doubt", e);
            return Double.NaN;
        }
    }

    double takeLateDoubtJoules() {
        try {
            return inverter.takeLateDoubtJoules();
        } catch (RuntimeException e) {
            warnings.failed("read the energy in doubt", e);
            return 0;
        }
    }

    double takeUncountedJoules() {
        try {
            return inverter.takeUncountedJoules();
        } catch (RuntimeException e) {
            warnings.failed("read the energy in doubt", e);
            return 0;
        }
    }

    boolean guessesBaseline() {
        try {
            return inverter.guessesBaseline();
        } catch (RuntimeException e) {
            warnings.failed("ask about the baseline", e);
            return true;
        }
    }

    OptionalInt meterWatts() {
        try {
            return inverter.meterWatts();
        } catch (RuntimeException e) {
            warnings.failed("read the meter", e);
            return OptionalInt.empty();
        }
    }

    /** A report with the inverter's readings, or with none, and with its times. */
    Report.Builder read() {
        var report = Report.newBuilder();
        try {
            inverter.read(report);
        } catch (RuntimeException e) {
            warnings.failed("read the inverter", e);
            report.clear();
        }
        read = report.hasDeliveredW();
        return report.setRevertMs(inverter.revertMillis()).setCommandDelayMs(inverter.commandDelayMillis());
    }
}
