package tidewell.modbus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.Limits;
import tidewell.modbus.driver.Pause;
import tidewell.modbus.driver.SiteReading;
import tidewell.modbus.sunspec.SiteMeter;
import tidewell.protocol.Reverts;
import tidewell.protocol.unit.Report;

/**
 * Steers a battery inverter of any make through its {@link Driver}, and works out what it delivers. One thread makes all
 * calls, so a setpoint never waits behind a read between the check of its deadline and its write.
 */
final class ModbusInverter implements Inverter, Driver.Steering {
    /** Stands in for a rating that the device does not give. */
    private static final int LARGEST_WATTS = 200_000;

    /** A value whose scale factor has moved before it is tenfold. */
    static final double BEYOND_RATING = 1.25;

    private final Driver driver;
    private final LongSupplier clockMillis;
    private final Delivery delivery;
    private final Setpoint setpoint;
    private final Losses losses = new Losses();
    private final UnreadLoad unread = new UnreadLoad();
    private final Options options;
    private final @Nullable SiteMeter siteMeter;
    private final Consumer<String> complaints;

    /** Of the setpoint that it should be following. */
    private long endMillis = Long.MIN_VALUE;

    private String lack = "";

    private long followsByMillis = Long.MIN_VALUE;
    /** False once it has confirmed a release, or shown its own control. */
    private boolean mayBeSteered;

    private long releaseDueMillis = Long.MIN_VALUE;

    /** @param meterBus of a SunSpec site meter that the inverter does not show itself */
    ModbusInverter(
            Driver driver,
            @Nullable Bus meterBus,
            Options options,
            LongSupplier clockMillis,
            RandomGenerator chance,
            Consumer<String> complaints) {
        this.driver = driver;
        siteMeter = meterBus == null ? null : new SiteMeter(meterBus, complaints);
        this.options = options;
        this.clockMillis = clockMillis;
        this.complaints = complaints;
        delivery = new Delivery(options, losses, chance);
        setpoint = new Setpoint(driver, delivery, options);
    }

    /** Reads the controls and the meter, after connecting if it must. Call it several times a second. */
    void poll() throws IOException {
        try {
            if (driver.refresh(this)) {
                look();
            }
        } catch (IOException failure) {
            driver.forget();
            throw failure;
        }
    }

    private void look() throws IOException {
        boolean following = checkControl();
        Limits limits = driver.limits();
        delivery.limited(
                limits.isFull() ? 0 : setpoint.withinItsOwnLimits(-Double.MAX_VALUE),
                limits.isEmpty() ? 0 : setpoint.withinItsOwnLimits(Double.MAX_VALUE),
                limits.ratedWatts().orElse(LARGEST_WATTS),
                limits.scaleWatts().orElse(LARGEST_WATTS));
        delivery.ownControl().charged(limits.chargePercent().orElse(Double.NaN), clockMillis.getAsLong());
        delivery.capped(limits.outputWatts().orElse(Double.POSITIVE_INFINITY));
        SiteReading site =
                siteMeter == null ? driver.readSite() : siteMeter.read(mayBeSteered, clockMillis.getAsLong());
        readBattery(limits.ratedWatts().orElse(Double.POSITIVE_INFINITY))
                .ifPresent(reading ->
                        delivery.metered(reading, driver.netWattHours(), site, following, clockMillis.getAsLong()));
        if (meterWatts().isPresent()) {
            unread.read(clockMillis.getAsLong());
            tellWhatItLacks();
        }
        if (following && delivery.astray()) {
            abandon();
        } else if (following) {
            adjust();
        }
        driver.readSettings();
    }

    /** Empty if the device does not show the battery's power, or shows what it cannot do. */
    private Optional<BatteryReading> readBattery(double ratedWatts) throws IOException {
        Optional<BatteryReading> read = driver.readBattery();
        if (driver.isHybrid()) {
            read.ifPresent(reading -> losses.see(reading, ratedWatts));
        }
        return read.filter(reading -> Math.abs(losses.batteryWatts(reading, reading)) <= BEYOND_RATING * ratedWatts);
    }

    /** Comes once, with no setpoint in force. */
    void tryTimer(Pause pause) throws IOException, InterruptedException {
        driver.tryTimer(this, pause);
    }

    /** False while the next poll must connect to it. */
    boolean isKnown() {
        return driver.isConnected();
    }

    long releaseMillis() {
        return driver.releaseMillis();
    }

    private void tellWhatItLacks() {
        String now = delivery.connection().isBlind()
                ? "the inverter is withdrawn: no site meter shows that the site's limits are kept (see --site-meter)"
                : delivery.ownControl()
                        .lack()
                        .map(cause -> "the inverter proves no target, and its energy is in doubt: " + cause)
                        .orElse("");
        if (!now.equals(lack) && !now.isEmpty()) {
            complaints.accept(now);
        }
        lack = now;
    }

    @Override
    public boolean isHeld() {
        return clockMillis.getAsLong() < endMillis;
    }

    @Override
    public double restWatts() {
        return setpoint.restWatts();
    }

    @Override
    public void found(boolean mayHaveBeenSteered) throws IOException {
        delivery.setpointHasSun(driver.setpointHasSun());
        if (mayHaveBeenSteered) {
            delivery.onceSteered(clockMillis.getAsLong());
        }
        checkControl();
    }

    @Override
    public void outlasted() {
        delivery.outlasted(clockMillis.getAsLong());
    }

    @Override
    public void heldOn() {
        delivery.heldOn();
    }

    /** Says whether it follows a setpoint. */
    private boolean checkControl() throws IOException {
        long nowMillis = clockMillis.getAsLong();
        boolean enabled = driver.isEnabled();
        boolean following = driver.follows(setpoint.writtenWatts());
        if (following) {
            followsByMillis = Long.MIN_VALUE;
        } else if (nowMillis < endMillis && nowMillis >= followsByMillis) {
            delivery.abandoned(nowMillis);
        }
        if (delivery.stale(nowMillis)) {
            endMillis = Long.MIN_VALUE;
        }
        if (nowMillis >= endMillis) {
            mayBeSteered = enabled;
            if (enabled) {
                delivery.stillSteered();
            }
            if (!enabled || nowMillis >= releaseDueMillis) {
                releaseIfItLets();
            }
        }
        return following;
    }

    /** An inverter that refuses can still be read, and its timer ends the setpoint. */
    private void releaseIfItLets() throws IOException {
        try {
            release();
        } catch (Bus.Refusal _) {
            // The agent's own release fails too, and is logged.
        }
    }

    @Override
    public void steer(int setpointWatts) {
        steer(setpointWatts, Agent.MAX_HOLD_MILLIS);
    }

    @Override
    public void steer(int setpointWatts, long holdMillis) {
        try {
            if (setpointWatts == 0) {
                endMillis = Long.MIN_VALUE;
                if (mayBeSteered && clockMillis.getAsLong() < releaseDueMillis) {
                    throw new IOException("the release failed a moment ago");
                }
                release();
            } else if (!driver.isConnected()) {
                throw new IOException("not connected");
            } else {
                follow(setpointWatts, holdMillis);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void abandon() throws IOException {
        if (isHeld()) {
            delivery.abandoned(clockMillis.getAsLong());
        }
        mayBeSteered |= driver.isEnabled();
        release();
    }

    private void release() throws IOException {
        endMillis = Long.MIN_VALUE;
        if (mayBeSteered) {
            try {
                driver.release(this);
            } catch (IOException failure) {
                releaseDueMillis = clockMillis.getAsLong() + Driver.RETRY_RELEASE_MILLIS;
                if (failure instanceof Bus.Refusal) {
                    delivery.heldOn();
                }
                throw failure;
            }
            mayBeSteered = false;
        }
        unread.released(clockMillis.getAsLong());
        delivery.released(clockMillis.getAsLong());
    }

    private boolean resting(long nowMillis) {
        return !driver.isReady() || delivery.stale(nowMillis);
    }

    private void follow(int setpointWatts, long holdMillis) throws IOException {
        long nowMillis = clockMillis.getAsLong();
        double baselineWatts =
                delivery.baselineWatts(nowMillis).orElseThrow(() -> new IOException("its baseline is not known"));
        if (resting(nowMillis)) {
            throw new IOException("it is withdrawn for now");
        }
        double watts = setpoint.follow(setpointWatts, baselineWatts, nowMillis < endMillis, nowMillis);
        if (Double.isNaN(watts)) {
            release();
            return;
        }
        mayBeSteered = true;
        if (nowMillis >= endMillis) {
            followsByMillis = nowMillis + Driver.TAKE_UP_MILLIS;
        }
        endMillis = nowMillis + holdMillis;
        setpoint.written(watts, nowMillis);
        unread.steered(setpointWatts, outlastMillis(), nowMillis);
        driver.set(watts, holdMillis);
    }

    /** Writes a nudge, or follows the house. */
    private void adjust() throws IOException {
        long nowMillis = clockMillis.getAsLong();
        if (setpoint.isInVain()) {
            release();
        }
        if (nowMillis >= endMillis) {
            return;
        }
        boolean mayWrite = driver.mayRewrite(endMillis - nowMillis);
        if ((!mayWrite || options.hasCommandGap()) && setpoint.passesItsSitesLimit()) {
            abandon();
        } else if (mayWrite) {
            rewrite(nowMillis);
        }
    }

    private void rewrite(long nowMillis) throws IOException {
        double adjustedWatts = options.hasCommandGap() ? Double.NaN : setpoint.adjustedWatts(nowMillis);
        if (!Double.isNaN(adjustedWatts) || driver.needsRewrite(endMillis - nowMillis)) {
            double watts = Double.isNaN(adjustedWatts) ? setpoint.writtenWatts() : adjustedWatts;
            setpoint.written(watts, nowMillis);
            unread.rewritten(outlastMillis(), nowMillis);
            driver.rewrite(watts, endMillis - nowMillis);
        }
    }

    /** The records' own doubt has the time of a hold. */
    private long outlastMillis() {
        return driver.endsHolds() ? 0 : Reverts.outlastMillis(driver.revertMillis(), 0);
    }

    @Override
    public double takeUncountedJoules() {
        return unread.takeJoules(clockMillis.getAsLong());
    }

    @Override
    public double deliveredJoules() {
        return delivery.tally().joules(clockMillis.getAsLong());
    }

    @Override
    public double doubtJoules() {
        return delivery.tally().doubtJoules(clockMillis.getAsLong());
    }

    @Override
    public double takeLateDoubtJoules() {
        return delivery.takeBeliedJoules();
    }

    @Override
    public boolean guessesBaseline() {
        return delivery.ownControl().isUnseen();
    }

    @Override
    public boolean endsHolds() {
        return driver.endsHolds();
    }

    @Override
    public int revertMillis() {
        return driver.revertMillis();
    }

    @Override
    public boolean sumsReadings() {
        return true;
    }

    @Override
    public OptionalInt meterWatts() {
        return delivery.watts(clockMillis.getAsLong()).stream()
                .mapToInt(ModbusInverter::whole)
                .findAny();
    }

    @Override
    public void read(Report.Builder report) {
        meterWatts().ifPresent(watts -> report.setDeliveredW(watts).setDoubtW(whole(delivery.doubtWatts())));
        delivery.baselineWatts(clockMillis.getAsLong()).ifPresent(watts -> report.setBaselineW(whole(watts)));
        if (driver.isFound()) {
            Limits limits = driver.limits();
            limits.chargePercent().ifPresent(percent -> report.setChargePct(whole(percent)));
            limits.dischargeWatts(delivery.sunWatts())
                    .ifPresent(watts -> report.setDischargeLimitW(offeredWatts(1, watts)));
            limits.chargeWatts(delivery.offGridWatts())
                    .ifPresent(watts -> report.setChargeLimitW(offeredWatts(-1, watts)));
            report.setWithdrawn(driver.isTakenBack() || resting(clockMillis.getAsLong()));
        }
    }

    private int offeredWatts(int way, double ownLimitWatts) {
        return whole(Math.clamp(way * delivery.within(way * ownLimitWatts), 0, ownLimitWatts));
    }

    private static int whole(double value) {
        return Math.clamp(Math.round(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
