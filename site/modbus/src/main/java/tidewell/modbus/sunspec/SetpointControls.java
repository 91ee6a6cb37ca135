package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;

/** Model 704, which takes a setpoint in watts or in percent. */
record SetpointControls(Device device) implements Controls {
    private static final int MODEL = 704;
    static final List<Integer> NEEDED = List.of(701, 702, MODEL, 713);

    private static final int DISABLED = 0;
    private static final int ENABLED = 1;
    private static final int IN_PERCENT = 0;
    private static final int IN_WATTS = 1;
    private static final int DISCONNECTED = 0;
    private static final int LOCAL = 1;

    @Override
    public Point acPower() {
        return Point.W;
    }

    @Override
    public List<Integer> neededModels() {
        return NEEDED;
    }

    @Override
    public List<Integer> slowModels() {
        return List.of(702, 713, 715);
    }

    @Override
    public void refresh() throws IOException {
        device.refresh(MODEL);
    }

    @Override
    public void checkPoints() throws IOException {
        if (device.get(Point.W_SET_RVRT_TMS).isEmpty()) {
            throw new IOException("it has no revert timer (WSetRvrtTms), so a setpoint could outlive the agent");
        } else if (device.get(Point.W_SET_ENA_RVRT).isEmpty()) {
            throw new IOException("it has no WSetEnaRvrt, so its timer may not give it back to its own control");
        } else if (device.first(Point.W_SET, Point.W_SET_PCT).isEmpty()) {
            throw new IOException("it has neither WSet nor WSetPct");
        }
    }

    @Override
    public boolean isEnabled() {
        return device.is(Point.W_SET_ENA, ENABLED);
    }

    @Override
    public boolean hasSetpoint() {
        return isEnabled();
    }

    @Override
    public boolean isTakenBack() {
        return device.is(Point.LOC_REM_CTL, LOCAL) || device.is(Point.CONN_ST, DISCONNECTED);
    }

    @Override
    public boolean mayHaveBeenSteered() {
        return device.get(Point.W_SET).orElse(0) != 0
                || device.get(Point.W_SET_PCT).orElse(0) != 0;
    }

    @Override
    public long timerSeconds() {
        return device.is(Point.W_SET_ENA_RVRT, DISABLED)
                ? (long) device.get(Point.W_SET_RVRT_TMS).orElse(0)
                : 0;
    }

    @Override
    public void setTimer(long seconds) throws IOException {
        device.set(List.of(Point.W_SET_ENA_RVRT, Point.W_SET_RVRT_TMS), DISABLED, (double) seconds);
    }

    @Override
    public void setWatts(double watts) throws IOException {
        if (device.get(Point.W_SET).isPresent()) {
            device.set(List.of(Point.W_SET_ENA, Point.W_SET_MOD, Point.W_SET), ENABLED, IN_WATTS, watts);
        } else {
            double maxWatts = new DeviceLimits(device).fullWatts().orElse(0);
            if (maxWatts == 0) {
                throw new IOException("it takes only percent of WMax, which is 0 or not there");
            }
            device.set(List.of(Point.W_SET_PCT), 100 * watts / maxWatts);
            device.set(List.of(Point.W_SET_ENA, Point.W_SET_MOD), ENABLED, IN_PERCENT);
        }
    }

    @Override
    public void release() throws IOException {
        device.set(List.of(Point.W_SET_ENA), DISABLED);
    }
}
