package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;
import java.util.OptionalDouble;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.Pause;

/**
 * Tries the revert timer of model 704 once, as the agent starts. Some inverters count it down and never release. The trial
 * asks for the power that the inverter gives anyway, and is then silent, as a dead agent would be.
 */
final class RevertTrial {
    /** The shortest that outlasts the time for which a setpoint may not show. */
    private static final long SHORT_SECONDS = 2;

    private RevertTrial() {}

    /** Says whether the timer ended the setpoint, and leaves none. */
    static boolean passes(SetpointControls controls, boolean setpointHasSun, Pause pause)
            throws IOException, InterruptedException {
        Device device = controls.device();
        device.refresh(controls.acPower().model);
        // Where a setpoint is the battery's part alone, the sum with the sun would be a load.
        double watts = setpointHasSun ? device.get(controls.acPower()).orElse(0) : 0;
        Point register = device.get(Point.W_SET).isPresent() ? Point.W_SET : Point.W_SET_PCT;
        OptionalDouble former = device.get(register);
        long seconds = keptSeconds(controls);
        try {
            controls.setWatts(watts);
            pause.pass(Driver.TAKE_UP_MILLIS);
            controls.refresh();
            boolean taken = controls.isEnabled();
            pause.pass(1_000 * seconds - Driver.TAKE_UP_MILLIS + TimerTrial.SLACK_MILLIS);
            controls.refresh();
            return taken && !controls.isEnabled();
        } finally {
            controls.release();
            // What is left in that register tells a later agent whether the battery may still be settling.
            device.set(List.of(register), former.orElse(0));
            controls.setTimer(SunSpecDriver.MAX_TIMER_SECONDS);
        }
    }

    /** An inverter may replace a short time. */
    private static long keptSeconds(SetpointControls controls) throws IOException {
        controls.setTimer(SHORT_SECONDS);
        controls.refresh();
        if (controls.timerSeconds() == SHORT_SECONDS) {
            return SHORT_SECONDS;
        }
        controls.setTimer(SunSpecDriver.MAX_TIMER_SECONDS);
        return SunSpecDriver.MAX_TIMER_SECONDS;
    }
}
