package tidewell.planner.slow;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidewell.protocol.Commanding;
import tidewell.protocol.Pools;
import tidewell.protocol.log.KeptSetpoint;

/**
 * The furthest that one slow unit's power may be, whichever of its commands have landed. A load stays possible until a reading
 * has ruled it out, or its inverter's timer has. The log has these bounds before a load is sent, so no successor lacks them.
 */
final class PossibleLoad {
    /** A command may be applied this long after it left. */
    static final double FENCE_SECONDS = Pools.WIDEST_FENCE_MILLIS / 1e3;

    /** For an inverter to fall, and then for a proof to reach back no further. */
    private static final double LINGERS_SECONDS = 46;

    private int upWatts;
    private int downWatts;
    private double holdsEndSeconds = Double.NEGATIVE_INFINITY;

    /** No other setpoint than the present one has been with its agent since then. */
    private double steadySeconds = Double.NEGATIVE_INFINITY;

    /** Its bounds are only its ratings, since another planner has steered it. */
    private boolean foreign;

    private @Nullable KeptSetpoint logged;

    /** The log may come to have this instead. */
    private @Nullable KeptSetpoint proposed;

    /** Whether the bounds have all that the log has. */
    private boolean caughtUp;

    int watts(int sign) {
        return sign > 0 ? upWatts : downWatts;
    }

    /** The log is known to allow it no load either. */
    boolean isNone() {
        return caughtUp && upWatts + downWatts == 0;
    }

    boolean isForeign() {
        return foreign;
    }

    void told(int setpointWatts, double holdEndSeconds) {
        if (setpointWatts != 0) {
            upWatts = Math.max(upWatts, setpointWatts);
            downWatts = Math.max(downWatts, -setpointWatts);
            holdsEndSeconds = Math.max(holdsEndSeconds, holdEndSeconds + FENCE_SECONDS);
        }
    }

    /** Its agent's setpoint has changed by this time, or a command to that end has left. */
    void changed(double seconds) {
        steadySeconds = Math.max(steadySeconds, seconds + FENCE_SECONDS);
    }

    /** A reading bears out this setpoint, and shows no write from before a time. */
    void read(int setpointWatts, double writtenSinceSeconds, double landingSeconds, double nowSeconds) {
        if (caughtUp
                && writtenSinceSeconds >= steadySeconds
                && nowSeconds > steadySeconds + landingSeconds + LINGERS_SECONDS) {
            narrowTo(setpointWatts);
        }
    }

    void expire(double outlastSeconds, double nowSeconds) {
        if (nowSeconds > forgottenSeconds(outlastSeconds)) {
            narrowTo(0);
        }
    }

    /** When its inverter has given up the last load, if its agent has died. */
    double endSeconds(double outlastSeconds) {
        return holdsEndSeconds + outlastSeconds;
    }

    double forgottenSeconds(double outlastSeconds) {
        return endSeconds(outlastSeconds) + LINGERS_SECONDS;
    }

    /** The desk or its agent has said that its inverter has no load, or any that it has is a test's. */
    void released() {
        narrowTo(0);
    }

    private void narrowTo(int setpointWatts) {
        upWatts = Math.max(0, setpointWatts);
        downWatts = Math.max(0, -setpointWatts);
        foreign = false;
    }

    /** Commands that are unknown here may have left. */
    void fellBehind() {
        caughtUp = false;
    }

    void logged(@Nullable KeptSetpoint row) {
        caughtUp &= row == null || Objects.equals(row, logged) || Objects.equals(row, proposed);
        logged = row;
    }

    /** The load that the log allows it, with its sign, or 0 if that may go either way. */
    int loggedWatts() {
        return logged == null || (logged.getMostW() != 0 && logged.getLeastW() != 0)
                ? 0
                : logged.getMostW() + logged.getLeastW();
    }

    int withinLogged(int watts) {
        return logged == null ? 0 : Math.clamp(watts, logged.getLeastW(), logged.getMostW());
    }

    boolean isLoggedAsSilent() {
        return logged != null && logged.getSilent();
    }

    boolean isLogged() {
        return logged != null;
    }

    /**
     * Takes in all that the log allows.
     *
     * @param unlogged another planner may have loaded it, and this log says nothing of that
     */
    void catchUp(int dischargeWatts, int chargeWatts, boolean unlogged, double nowSeconds) {
        if (caughtUp) {
            return;
        }
        caughtUp = true;
        boolean rated = unlogged || (logged != null && logged.getLoadable());
        int mostWatts = rated ? dischargeWatts : logged == null ? 0 : logged.getMostW();
        int leastWatts = rated ? -chargeWatts : logged == null ? 0 : logged.getLeastW();
        if (mostWatts != leastWatts) {
            double holdEndSeconds = nowSeconds + Commanding.LONGEST_HOLD_MILLIS / 1e3;
            told(mostWatts, holdEndSeconds);
            told(leastWatts, holdEndSeconds);
            changed(holdEndSeconds);
            foreign |= rated;
        }
    }

    /** No time is known for it, and a lost log may have known one. */
    void mayLastUntil(double seconds) {
        holdsEndSeconds = foreign ? Math.max(holdsEndSeconds, seconds) : holdsEndSeconds;
    }

    /** Whether the log has this setpoint within its bounds, and will go on having it. */
    boolean allows(int setpointWatts) {
        return setpointWatts == 0
                || (logged != null
                        && covers(logged, setpointWatts)
                        && (proposed == null || covers(proposed, setpointWatts)));
    }

    private static boolean covers(KeptSetpoint row, int setpointWatts) {
        return row.getLeastW() <= setpointWatts && setpointWatts <= row.getMostW();
    }

    /** What the log should have, if it is to be sent this setpoint next. It is asked only while no such entry is on its way. */
    KeptSetpoint propose(int nextWatts, int revertMillis, int commandDelayMillis, boolean silent) {
        proposed = KeptSetpoint.newBuilder()
                .setRevertMs(revertMillis)
                .setCommandDelayMs(commandDelayMillis)
                .setSilent(silent)
                .setLeastW(Math.min(-downWatts, nextWatts))
                .setMostW(Math.max(upWatts, nextWatts))
                .build();
        return proposed;
    }
}
