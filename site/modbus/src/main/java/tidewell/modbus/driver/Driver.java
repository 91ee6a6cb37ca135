package tidewell.modbus.driver;

import java.io.IOException;
import java.util.Optional;

/**
 * How one kind of inverter is read, steered and released, and all that is known of its timer. What a reading means, and which
 * power to ask for, is worked out elsewhere. One thread makes all calls, and each question is of the last refresh.
 */
public interface Driver {
    /** How long after it has acknowledged a first setpoint an inverter may take to show that it follows. */
    long TAKE_UP_MILLIS = 1_000;

    /** How soon a release that has failed is tried again. */
    long RETRY_RELEASE_MILLIS = 250;

    /** What a driver may ask of the one who steers by it. */
    interface Steering {
        /** It should be following a setpoint now. */
        boolean isHeld();

        /** What to write so that it delivers nothing. */
        double restWatts();

        /** The device has been found fit, and its controls are read. */
        void found(boolean mayHaveBeenSteered) throws IOException;

        /** Gives the setpoint up, and releases the device. */
        void abandon() throws IOException;

        /** Its timer has not ended a setpoint, so it has followed that for all the time that it was not read. */
        void outlasted();

        /** It takes no release. */
        void heldOn();
    }

    /** Connects and reads its settings, and writes nothing. It may then be read, until {@link #forget}. */
    void inspect() throws IOException;

    /** Comes once, before any setpoint. A driver that can try the timer without a load does so. */
    void tryTimer(Steering steering, Pause pause) throws IOException, InterruptedException;

    /** Reads the controls, after connecting if it must. False if the device is to be left alone for now. */
    boolean refresh(Steering steering) throws IOException;

    /** After any failure, since it may have rebooted. */
    void forget();

    /** It has been found fit, and not forgotten since. Only then may the rest be asked. */
    boolean isFound();

    boolean isConnected();

    Limits limits();

    /** Of a meter that the inverter itself shows. */
    SiteReading readSite() throws IOException;

    /** Empty if it does not show its battery's power. */
    Optional<BatteryReading> readBattery() throws IOException;

    /** Reads a part of what seldom changes. Call it once in each look. */
    void readSettings() throws IOException;

    /** Its battery's power is read apart from that of its AC terminals, so there may be sun in those. */
    boolean isHybrid();

    /** By the inverter's own counters, or NaN. */
    double netWattHours();

    /** A setpoint is the power at the AC terminals, and not the battery's part of it. */
    boolean setpointHasSun();

    /** Its own control is replaced or limited, by whomever. */
    boolean isEnabled();

    /** Whether it follows this setpoint, by its registers where they show that. Call it once after each refresh. */
    boolean follows(double writtenWatts);

    /** It has stopped, or is under local control. */
    boolean isTakenBack();

    /** It may be given a setpoint now. */
    boolean isReady();

    /** Nothing slow may come before its first write, since the command's deadline has just been checked. */
    void set(double watts, long holdMillis) throws IOException;

    /** Whether a setpoint may be written again with so much left of its hold. */
    boolean mayRewrite(long leftMillis);

    /** Whether it must be, though it is the same. */
    boolean needsRewrite(long leftMillis);

    void rewrite(double watts, long leftMillis) throws IOException;

    /** Gives the battery back to its own control. It is tried whatever the last refresh found. */
    void release(Steering steering) throws IOException;

    /** How long that takes to begin: 0, unless only its timer can do it. */
    long releaseMillis();

    /** Its timer is set to each hold. */
    boolean endsHolds();

    /** As {@code Inverter.revertMillis}. */
    int revertMillis();
}
