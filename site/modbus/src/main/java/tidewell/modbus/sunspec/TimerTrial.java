package tidewell.modbus.sunspec;

import java.io.IOException;
import tidewell.agent.Agent;
import tidewell.modbus.driver.Driver;

/**
 * Model 124 shows no countdown, and its timer is optional. So a device gets no setpoint until its timer has been seen
 * to end a window that limits nothing. On some devices any request restarts that timer, so the agent is silent
 * whenever the timer is to run out, as if it were dead.
 */
final class TimerTrial {
    /** A device may count in whole seconds. */
    static final long SLACK_MILLIS = 1_500;

    /** A look that is later shows nothing: a longer timer or a reboot may have ended the window. */
    private static final long IN_TIME_MILLIS = 2_000;

    /** After so long it may have new firmware, or be another device. */
    private static final long ABSENT_MILLIS = 30_000;

    private enum Stage {
        UNTRIED,
        WRITTEN,
        RUNNING_OUT,
        PASSED,
        FAILED
    }

    private Stage stage = Stage.UNTRIED;
    /** From when on that stage counts for nothing. */
    private long lapsesMillis;

    private long writtenMillis;
    private long silentUntilMillis = Long.MIN_VALUE;
    private String failure = "";

    /** Call it after each refresh, before any write. It throws for as long as the device is unfit. */
    void judge(Controls controls, long nowMillis) throws IOException {
        if (!(controls instanceof WindowControls window)) {
            return;
        }
        switch (nowMillis > lapsesMillis ? Stage.UNTRIED : stage) {
            case UNTRIED -> stage = Stage.UNTRIED;
            case WRITTEN -> {
                if (window.hasBothLimits()) {
                    letRunOut(nowMillis);
                    enter(Stage.RUNNING_OUT, silentUntilMillis + IN_TIME_MILLIS);
                } else if (nowMillis > writtenMillis + Driver.TAKE_UP_MILLIS) {
                    fail(
                            window,
                            "it does not keep the StorCtl_Mod that is written to it. Allow remote control",
                            nowMillis);
                }
            }
            case RUNNING_OUT -> {
                if (window.isEnabled()) {
                    fail(
                            window,
                            "its revert timer (InOutWRte_RvrtTms) did not clear StorCtl_Mod, so a setpoint could outlive"
                                    + " the agent. Stop any other Modbus client, whose requests may restart that timer",
                            nowMillis);
                }
                enter(Stage.PASSED, nowMillis + ABSENT_MILLIS);
            }
            case PASSED -> lapsesMillis = nowMillis + ABSENT_MILLIS;
            case FAILED -> throw new IOException(failure);
        }
    }

    private void enter(Stage next, long untilMillis) {
        stage = next;
        lapsesMillis = untilMillis;
    }

    private void fail(WindowControls window, String cause, long nowMillis) throws IOException {
        failure = cause;
        enter(Stage.FAILED, nowMillis + SunSpecDriver.UNFIT_MILLIS);
        window.release();
        throw new IOException(failure);
    }

    boolean allows(Controls controls, long nowMillis) {
        return !(controls instanceof WindowControls)
                || (stage == Stage.PASSED && nowMillis <= lapsesMillis && !isSilent(nowMillis));
    }

    /** Unless one is under way. */
    void begin(WindowControls window, long nowMillis) throws IOException {
        if (stage == Stage.UNTRIED) {
            window.setTimer(SunSpecDriver.MAX_TIMER_SECONDS);
            window.setOpenWindow();
            writtenMillis = nowMillis;
            enter(Stage.WRITTEN, nowMillis + Agent.MAX_HOLD_MILLIS - SLACK_MILLIS);
        }
    }

    /** The agent may be about to end the window itself, which must not pass for the timer's work. */
    void breakOff() {
        stage = stage == Stage.PASSED ? stage : Stage.UNTRIED;
    }

    void letRunOut(long nowMillis) {
        silentUntilMillis = nowMillis + Agent.MAX_HOLD_MILLIS + SLACK_MILLIS;
    }

    boolean isSilent(long nowMillis) {
        return nowMillis < silentUntilMillis;
    }
}
