package tidewell.protocol;

import tidewell.protocol.unit.Command;

/** What units and nodes both know of commands. */
public final class Commanding {
    /** A unit whose meter is later than this cannot be steered by it, and gets no load. */
    public static final int LONGEST_METER_LAG_MILLIS = 10_000;

    /** No setpoint lasts longer without a new command, whatever its hold says and whatever keeps it alive. */
    public static final int LONGEST_HOLD_MILLIS = 10_000;

    /** The most that a unit's clock may run fast or slow, as a share. */
    public static final double CLOCK_DRIFT = 0.001;

    private Commanding() {}

    /** Whether it only extends the lease of an earlier command. It then has no row and no delivery record. */
    public static boolean isKeepAlive(Command command) {
        return command.getKeepsEpoch() != 0;
    }
}
