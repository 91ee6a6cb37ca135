package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.Limits;
import tidewell.modbus.driver.Pause;
import tidewell.modbus.driver.SiteReading;
import tidewell.modbus.driver.Standing;
import tidewell.protocol.Reverts;

/** A battery inverter with either kind of SunSpec {@link Controls}. It gets no setpoint that its timer would not end. */
public final class SunSpecDriver implements Driver {
    static final long MAX_TIMER_SECONDS = Agent.MAX_HOLD_MILLIS / 1_000;

    /** From a write until the longest timer has ended its setpoint, on an inverter that counts in whole seconds. */
    static final int REVERT_MILLIS = (int) (Agent.MAX_HOLD_MILLIS + TAKE_UP_MILLIS + TimerTrial.SLACK_MILLIS);

    static final long UNFIT_MILLIS = 3_600_000;

    private final Bus bus;
    private final Scanner scanner;
    private final boolean wsetHasSun;
    private final LongSupplier clockMillis;
    private final Consumer<String> complaints;

    private @Nullable Controls controls;

    private final BatteryMeter meter = new BatteryMeter();
    private final TimerTrial trial = new TimerTrial();
    /** It stands still on a device that drops the writes which it acknowledges. */
    private final Standing otherRate = new Standing();

    private long timerSeconds;
    private long leastTimerSeconds = 1;
    private boolean anyRequestMayRestartTimer;
    private int looks;

    /** When a release that its registers have yet to show is overdue. */
    private long releasedByMillis = Long.MAX_VALUE;

    /** Since it was last read. Another silence would end nothing. */
    private boolean leftToTimer;

    /** By when the timer must have ended the last setpoint, unless that is known to be over. */
    private long revertedByMillis = Long.MAX_VALUE;

    private long unfitUntilMillis = Long.MIN_VALUE;

    /** Its timer has been seen to end a setpoint, and has not failed since. */
    private boolean reverts;

    /** @param wsetHasSun model 704's WSet is the power at the AC terminals, and not the battery's part of it */
    public SunSpecDriver(Bus bus, boolean wsetHasSun, LongSupplier clockMillis, Consumer<String> complaints) {
        this.bus = bus;
        scanner = new Scanner(bus);
        this.wsetHasSun = wsetHasSun;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
    }

    @Override
    public void inspect() throws IOException {
        controls = scan();
        readAllSettings();
    }

    /** Model 124 gets no setpoint until it has passed its {@link TimerTrial}, which a refresh begins. */
    @Override
    public void tryTimer(Steering steering, Pause pause) throws IOException, InterruptedException {
        try {
            if (controls == null) {
                connect(steering);
            }
            reverts = !(controls instanceof SetpointControls known) || RevertTrial.passes(known, wsetHasSun, pause);
        } finally {
            forget();
        }
        if (!reverts) {
            complaints.accept(
                    "its revert timer (WSetRvrtTms) did not end a trial setpoint, so one could outlive the agent."
                            + " The unit says that it never reverts, and gets load only within its pool's unfenced_kw");
        }
    }

    @Override
    public boolean refresh(Steering steering) throws IOException {
        if (trial.isSilent(clockMillis.getAsLong())) {
            return false;
        }
        if (!isConnected()) {
            connect(steering);
        }
        Controls known = known();
        known.refresh();
        trial.judge(known, clockMillis.getAsLong());
        if (trial.allows(known, clockMillis.getAsLong())) {
            checkTimer(steering);
            checkReverted(steering);
            return true;
        } else if (known instanceof WindowControls window) {
            trial.begin(window, clockMillis.getAsLong());
        }
        return false;
    }

    private Controls scan() throws IOException {
        Device device = scanner.scan();
        Controls found = Controls.of(device);
        if (found.neededModels().stream().anyMatch(model -> device.count(model) != 1)) {
            throw new IOException("it has the SunSpec models "
                    + device.models().stream().sorted().toList() + ", and needs " + SetpointControls.NEEDED
                    + " once each, or else 124 and one of 101 to 103 or 111 to 113");
        }
        found.refresh();
        found.checkPoints();
        return found;
    }

    private void connect(Steering steering) throws IOException {
        Controls found = scan();
        controls = found;
        trial.judge(found, clockMillis.getAsLong());
        trial.breakOff();
        anyRequestMayRestartTimer = found instanceof WindowControls;
        checkReverted(steering);
        if (!timerIsSet()) {
            steering.abandon();
            setTimer(MAX_TIMER_SECONDS);
            found.refresh();
        }
        if (!timerIsSet()) {
            throw new IOException("it does not keep the revert timer that is written to it. Allow remote control");
        }
        steering.found(found.mayHaveBeenSteered());
        readAllSettings();
    }

    private void readAllSettings() throws IOException {
        for (int model : known().slowModels()) {
            device().refresh(model);
        }
    }

    /** No setpoint is left on an inverter that would not end it by itself. */
    private void checkTimer(Steering steering) throws IOException {
        if (!timerIsSet()) {
            // It may be the inverter itself that replaces a short time.
            leastTimerSeconds = MAX_TIMER_SECONDS;
            steering.abandon();
            throw new IOException("something else has changed the revert timer");
        }
        timerSeconds = known().timerSeconds();
        if (isEnabled()
                && steering.isHeld()
                && device().get(Point.W_SET_RVRT_REM).orElse(0) > MAX_TIMER_SECONDS) {
            withdraw(steering, "it counts a longer revert time than it was given (WSetRvrtRem)");
        }
    }

    /** After its {@link RevertTrial}, model 704's timer shows what it does only when the agent could not end a setpoint. */
    private void checkReverted(Steering steering) throws IOException {
        if (!isEnabled() || anyRequestMayRestartTimer || !timerIsSet()) {
            revertedByMillis = Long.MAX_VALUE;
        } else if (clockMillis.getAsLong() > revertedByMillis) {
            revertedByMillis = Long.MAX_VALUE;
            steering.outlasted();
            withdraw(steering, "its revert timer (WSetRvrtTms) did not end a setpoint");
        }
    }

    private void withdraw(Steering steering, String cause) throws IOException {
        unfitUntilMillis = clockMillis.getAsLong() + UNFIT_MILLIS;
        reverts = false;
        steering.abandon();
        throw new IOException(cause + ", so a setpoint could outlive the agent. It is withdrawn for an hour");
    }

    private boolean timerIsSet() {
        return known().timerSeconds() > 0 && known().timerSeconds() <= MAX_TIMER_SECONDS;
    }

    private void setTimer(long seconds) throws IOException {
        timerSeconds = 0;
        known().setTimer(seconds);
        timerSeconds = seconds;
    }

    @Override
    public void forget() {
        controls = null;
    }

    @Override
    public boolean isFound() {
        return controls != null;
    }

    @Override
    public boolean isConnected() {
        return isFound() && bus.connected();
    }

    private Controls known() {
        return Objects.requireNonNull(controls);
    }

    private Device device() {
        return known().device();
    }

    @Override
    public Limits limits() {
        return new DeviceLimits(device());
    }

    @Override
    public SiteReading readSite() throws IOException {
        return SiteMeter.read(device());
    }

    @Override
    public Optional<BatteryReading> readBattery() throws IOException {
        return meter.read(device(), known().acPower());
    }

    @Override
    public void readSettings() throws IOException {
        List<Integer> slow = known().slowModels();
        if (looks < slow.size()) {
            device().refresh(slow.get(looks));
        } else {
            device().checkEnd();
        }
        looks = (looks + 1) % (slow.size() + 1);
    }

    @Override
    public boolean isHybrid() {
        return meter.hasShownItsBattery();
    }

    @Override
    public double netWattHours() {
        return device().less(Point.TOT_WH_INJ, Point.TOT_WH_ABS);
    }

    @Override
    public boolean setpointHasSun() {
        return wsetHasSun && controls instanceof SetpointControls;
    }

    @Override
    public boolean isEnabled() {
        return known().isEnabled();
    }

    @Override
    public boolean follows(double writtenWatts) {
        long nowMillis = clockMillis.getAsLong();
        leftToTimer = false;
        releasedByMillis = isEnabled() ? releasedByMillis : Long.MAX_VALUE;
        otherRate.see(
                controls instanceof WindowControls window ? window.otherRate(writtenWatts) : Double.NaN, nowMillis);
        return known().hasSetpoint() && !isTakenBack() && !otherRate.isStill(nowMillis);
    }

    @Override
    public boolean isTakenBack() {
        return known().isTakenBack();
    }

    @Override
    public boolean isReady() {
        long nowMillis = clockMillis.getAsLong();
        return trial.allows(known(), nowMillis) && nowMillis >= unfitUntilMillis;
    }

    @Override
    public void set(double watts, long holdMillis) throws IOException {
        write(watts);
        // The agent ends the hold to the millisecond. This is for when it cannot.
        long seconds = Math.max(secondsFor(holdMillis), leastTimerSeconds);
        if (seconds != timerSeconds) {
            // Only a setpoint may restart the timer, and no other write may come between its deadline's check and it.
            setTimer(seconds);
            write(watts);
        }
    }

    /** A write restarts the timer. Where that cannot be cut to the rest of the hold, the next command must do. */
    @Override
    public boolean mayRewrite(long leftMillis) {
        return secondsFor(leftMillis) >= leastTimerSeconds;
    }

    /** A timer that counts from the agent's last read must shrink with the hold. */
    @Override
    public boolean needsRewrite(long leftMillis) {
        return anyRequestMayRestartTimer && secondsFor(leftMillis) < timerSeconds;
    }

    @Override
    public void rewrite(double watts, long leftMillis) throws IOException {
        setTimer(secondsFor(leftMillis));
        write(watts);
    }

    private static long secondsFor(long holdMillis) {
        return Math.min(Math.ceilDiv(holdMillis, 1_000), MAX_TIMER_SECONDS);
    }

    private void write(double watts) throws IOException {
        revertedByMillis = clockMillis.getAsLong() + REVERT_MILLIS;
        known().setWatts(watts);
        releasedByMillis = Long.MAX_VALUE;
    }

    @Override
    public void release(Steering steering) throws IOException {
        leaveToTimerIfOverdue(steering, clockMillis.getAsLong());
        try {
            if (isConnected()) {
                known().release();
            } else {
                releaseAfterAnOutage(steering);
            }
        } catch (IOException failure) {
            releasedByMillis = Math.min(releasedByMillis, clockMillis.getAsLong() + 2 * RETRY_RELEASE_MILLIS);
            throw failure;
        }
        revertedByMillis = Long.MAX_VALUE;
    }

    /** It may come before the next refresh, and would wipe out what shows that the timer has failed. */
    private void releaseAfterAnOutage(Steering steering) throws IOException {
        Controls before = controls;
        Controls found = Controls.of(scanner.scan());
        controls = found;
        try {
            if (clockMillis.getAsLong() > revertedByMillis) {
                found.refresh();
                checkReverted(steering);
            }
        } finally {
            controls = before;
            found.release();
        }
    }

    /** More requests would keep the timer from ending what a release does not. */
    private void leaveToTimerIfOverdue(Steering steering, long nowMillis) throws IOException {
        if (anyRequestMayRestartTimer && !leftToTimer && nowMillis > releasedByMillis) {
            leftToTimer = true;
            releasedByMillis = Long.MAX_VALUE;
            steering.heldOn();
            trial.letRunOut(nowMillis);
        }
        if (trial.isSilent(nowMillis)) {
            throw new IOException("it takes no release, and is left to its revert timer");
        }
        releasedByMillis = Math.min(releasedByMillis, nowMillis + TAKE_UP_MILLIS);
    }

    @Override
    public long releaseMillis() {
        return 0;
    }

    @Override
    public boolean endsHolds() {
        return true;
    }

    @Override
    public int revertMillis() {
        return reverts ? REVERT_MILLIS : Reverts.NEVER;
    }
}
