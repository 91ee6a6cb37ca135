package tidewell.protocol;

import tidewell.protocol.log.KeptSetpoint;
import tidewell.protocol.log.Unit;

/**
 * How long a setpoint can outlive its agent, from a unit's {@code revert_ms} and {@code command_delay_ms}. Each is the
 * longer of what is enrolled and what the agent states. With neither, the agent promises to end a setpoint with its hold.
 */
public final class Reverts {
    /** The {@code revert_ms} of an inverter that has no timer: the largest unsigned number. */
    public static final int NEVER = -1;

    private Reverts() {}

    /** Of two unsigned times. */
    public static int longer(int millis, int otherMillis) {
        return Integer.compareUnsigned(millis, otherMillis) < 0 ? otherMillis : millis;
    }

    /** How long past the end of its hold a setpoint may last, or {@link Long#MAX_VALUE} if nothing ends it. */
    public static long outlastMillis(int revertMillis, int commandDelayMillis) {
        return revertMillis == NEVER
                ? Long.MAX_VALUE
                : Integer.toUnsignedLong(revertMillis) + Integer.toUnsignedLong(commandDelayMillis);
    }

    public static long outlastMillis(Unit unit) {
        return outlastMillis(unit.getRevertMs(), unit.getCommandDelayMs());
    }

    public static long outlastMillis(Unit unit, ReportRow report) {
        return outlastMillis(
                longer(unit.getRevertMs(), report.getRevertMs()),
                longer(unit.getCommandDelayMs(), report.getCommandDelayMs()));
    }

    /** The desk has retired it, and not for a move. That is its word that an inverter with no timer has been released. */
    public static boolean isReleased(Unit unit) {
        return hasLeft(unit) && !unit.getMoving() && unit.getTransfer().isEmpty();
    }

    /** Its slot is retired, and only its inverter's timer ends a load that it had. */
    public static boolean mayOutlastRetirement(Unit unit) {
        long millis = outlastMillis(withStated(unit, unit.getStated()));
        return unit.getStanding() == Unit.Standing.RETIRED && millis > 0 && millis < Long.MAX_VALUE;
    }

    /** Each new planner presumes a load on this retired slot, unless a row says otherwise. So its row stays once that has ended. */
    public static boolean isPresumedUntilLogged(Unit unit) {
        return hasLeft(unit) && unit.getMoving();
    }

    /** Its slot is retired for good, and not just to one log or planner. */
    public static boolean hasLeft(Unit unit) {
        return unit.getStanding() == Unit.Standing.RETIRED && !unit.getHandedOver() && !unit.getUnderTest();
    }

    /** The unit with what the log has of its agent's word. */
    public static Unit withStated(Unit unit, KeptSetpoint logged) {
        return unit.toBuilder()
                .setRevertMs(longer(unit.getRevertMs(), logged.getRevertMs()))
                .setCommandDelayMs(longer(unit.getCommandDelayMs(), logged.getCommandDelayMs()))
                .build();
    }
}
