package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;

/**
 * Model 124, which keeps the battery's own control within a window: from charging with InWRte to discharging with
 * OutWRte, in percent of WChaMax. A negative rate forces the other direction, so a window with no width is a setpoint.
 */
record WindowControls(Device device) implements Controls {
    static final int MODEL = 124;

    private static final int DISCONNECTED = 0;
    private static final int IDLE_WATTS = 100;
    private static final int NO_LIMIT = 0;
    private static final int BOTH_LIMITS = 3;
    private static final int FULL_PERCENT = 100;

    /** Of ChaSt: off, and testing. */
    private static final List<Integer> BATTERY_OUT = List.of(1, 7);

    /** Of St: off, shutting down, and fault. */
    private static final List<Integer> INVERTER_OUT = List.of(1, 6, 7);

    /** They would put a setpoint off past its deadline. Many devices lack them, or take no write to them. */
    private static final List<Point> DELAYS = List.of(Point.IN_OUT_W_RTE_WIN_TMS, Point.IN_OUT_W_RTE_RMP_TMS);

    @Override
    public Point acPower() {
        return device.count(Point.AC_W.model) > 0 ? Point.AC_W : Point.FLOAT_AC_W;
    }

    @Override
    public List<Integer> neededModels() {
        return List.of(acPower().model, MODEL);
    }

    @Override
    public List<Integer> slowModels() {
        return List.of(120, 121, 122, 123);
    }

    @Override
    public void refresh() throws IOException {
        device.refresh(MODEL);
    }

    @Override
    public void checkPoints() throws IOException {
        if (device.get(Point.IN_OUT_W_RTE_RVRT_TMS).isEmpty()) {
            throw new IOException("it has no revert timer (InOutWRte_RvrtTms), so a setpoint could outlive the agent");
        } else if (device.get(Point.STOR_CTL_MOD).isEmpty() || Double.isNaN(widthPercent())) {
            throw new IOException("it lacks StorCtl_Mod, InWRte or OutWRte, so its model 124 takes no setpoint");
        } else if (fullWatts() == 0) {
            throw noBattery();
        }
    }

    @Override
    public boolean isEnabled() {
        return !device.is(Point.STOR_CTL_MOD, NO_LIMIT);
    }

    @Override
    public boolean hasSetpoint() {
        return hasBothLimits() && widthPercent() == 0;
    }

    @Override
    public boolean isTakenBack() {
        return BATTERY_OUT.stream().anyMatch(state -> device.is(Point.CHA_ST, state))
                || INVERTER_OUT.contains(
                        (int) device.first(Point.ST, Point.FLOAT_ST).orElse(0))
                || feedsAnIsland();
    }

    /** One that gives nothing may have left the grid only to sleep, and a setpoint wakes it. */
    private boolean feedsAnIsland() {
        return device.is(Point.ECP_CONN, DISCONNECTED) && device.orNaN(acPower()) > IDLE_WATTS;
    }

    @Override
    public boolean mayHaveBeenSteered() {
        // A release leaves no trace.
        return true;
    }

    @Override
    public long timerSeconds() {
        return DELAYS.stream().anyMatch(this::isSet)
                ? 0
                : (long) device.get(Point.IN_OUT_W_RTE_RVRT_TMS).orElse(0);
    }

    @Override
    public void setTimer(long seconds) throws IOException {
        device.set(List.of(Point.IN_OUT_W_RTE_RVRT_TMS), (double) seconds);
        for (Point delay : DELAYS) {
            if (isSet(delay)) {
                device.set(List.of(delay), 0);
            }
        }
    }

    @Override
    public void setWatts(double watts) throws IOException {
        if (fullWatts() == 0) {
            throw noBattery();
        }
        limit(percent(watts), -percent(watts));
    }

    /** Rounded to a count here, or a window's two ends could differ. */
    private double percent(double watts) {
        double step = device.step(Point.OUT_W_RTE).orElse(1);
        return Math.rint(Math.clamp(FULL_PERCENT * watts / fullWatts(), -FULL_PERCENT, FULL_PERCENT) / step) * step;
    }

    /** The rate that is in force in place of this setpoint, or NaN. */
    double otherRate(double watts) {
        return hasSetpoint() && device.orNaN(Point.OUT_W_RTE) != percent(watts)
                ? device.orNaN(Point.OUT_W_RTE)
                : Double.NaN;
    }

    @Override
    public void release() throws IOException {
        try {
            device.set(List.of(Point.STOR_CTL_MOD), NO_LIMIT);
        } finally {
            // This frees the battery too, and leaves no setpoint for another client to switch on.
            if (device.step(Point.OUT_W_RTE).isEmpty()) {
                refresh();
            }
            setRates(FULL_PERCENT, FULL_PERCENT);
        }
    }

    /** Makes the writes of a setpoint, and leaves the battery free. */
    void setOpenWindow() throws IOException {
        limit(FULL_PERCENT, FULL_PERCENT);
    }

    boolean hasBothLimits() {
        return device.is(Point.STOR_CTL_MOD, BOTH_LIMITS);
    }

    /** The rates go first, so that no older ones take effect. The model does not say which write restarts the timer. */
    private void limit(double outPercent, double inPercent) throws IOException {
        setRates(outPercent, inPercent);
        device.set(List.of(Point.STOR_CTL_MOD), BOTH_LIMITS);
    }

    /** In one request, since a device refuses a window whose ends have crossed. */
    private void setRates(double outPercent, double inPercent) throws IOException {
        device.set(List.of(Point.OUT_W_RTE, Point.IN_W_RTE), outPercent, inPercent);
    }

    private double widthPercent() {
        return device.orNaN(Point.OUT_W_RTE) + device.orNaN(Point.IN_W_RTE);
    }

    private double fullWatts() {
        return device.get(Point.W_CHA_MAX).orElse(0);
    }

    private boolean isSet(Point point) {
        return device.get(point).orElse(0) != 0;
    }

    private static IOException noBattery() {
        return new IOException("its WChaMax is 0 or not there, as when it has no battery");
    }
}
