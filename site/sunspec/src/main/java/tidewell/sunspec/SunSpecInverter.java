package tidewell.sunspec;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.Inverter;
import tidewell.protocol.unit.Report;

/**
 * A battery inverter with the SunSpec models 701, 702, 704 and 713. One thread makes all calls, so a setpoint never
 * waits behind a read between the check of its deadline and its write.
 */
final class SunSpecInverter implements Inverter {
    private static final int METER = 701;
    private static final int CONTROLS = 704;
    private static final List<Integer> NEEDED = List.of(METER, 702, CONTROLS, 713);

    /** One of these is read with each look at the meter. */
    private static final List<Integer> SLOW = List.of(702, CONTROLS, 713, 715);

    private static final int DISABLED = 0;
    private static final int ENABLED = 1;
    private static final int IN_PERCENT = 0;
    private static final int IN_WATTS = 1;
    private static final int DISCONNECTED = 0;
    private static final int LOCAL = 1;
    private static final long MAX_TIMER_SECONDS = Agent.MAX_HOLD_MILLIS / 1_000;

    private final Bus bus;
    private final LongSupplier clockMillis;
    private final Delivery delivery;

    /** Null until it has been found fit, and again after any failed read, since it may have rebooted. */
    private @Nullable Device device;

    private long timerSeconds;
    private int looks;
    private long endMillis = Long.MIN_VALUE;

    SunSpecInverter(Bus bus, LongSupplier clockMillis, long settleMillis) {
        this.bus = bus;
        this.clockMillis = clockMillis;
        delivery = new Delivery(settleMillis);
    }

    /** Reads the meter, after connecting if it must. Call it several times a second. */
    void poll() throws IOException {
        try {
            Device known = device != null && bus.connected() ? device : connect();
            known.refresh(METER);
            known.get(Point.W).ifPresent(watts -> delivery.metered(watts, clockMillis.getAsLong()));
            known.refresh(SLOW.get(looks));
            looks = (looks + 1) % SLOW.size();
            if (!timerIsSet(known)) {
                throw new IOException("something else has changed the revert timer of model 704");
            }
        } catch (IOException failure) {
            device = null;
            throw failure;
        }
    }

    private Device connect() throws IOException {
        if (!bus.connected()) {
            bus.connect();
        }
        Device found = Device.discover(bus);
        if (!found.models().containsAll(NEEDED)) {
            throw new IOException("it has the SunSpec models " + found.models() + ", and needs " + NEEDED);
        }
        for (int model : SLOW) {
            found.refresh(model);
        }
        if (found.get(Point.W_SET_RVRT_TMS).isEmpty()) {
            throw new IOException("it has no revert timer (WSetRvrtTms), so a setpoint could outlive the agent");
        }
        if (found.is(Point.W_SET_ENA, ENABLED) && clockMillis.getAsLong() >= endMillis) {
            delivery.steered();
            release(found);
        }
        if (!timerIsSet(found)) {
            setTimer(found, MAX_TIMER_SECONDS);
            found.refresh(CONTROLS);
        }
        if (!timerIsSet(found)) {
            throw new IOException("it does not keep the revert timer that is written to it. Allow remote control");
        }
        timerSeconds = (long) found.get(Point.W_SET_RVRT_TMS).orElseThrow();
        device = found;
        return found;
    }

    private static boolean timerIsSet(Device known) {
        double seconds = known.get(Point.W_SET_RVRT_TMS).orElse(0);
        return known.is(Point.W_SET_ENA_RVRT, DISABLED) && seconds > 0 && seconds <= MAX_TIMER_SECONDS;
    }

    private void setTimer(Device known, long seconds) throws IOException {
        timerSeconds = 0;
        known.set(List.of(Point.W_SET_ENA_RVRT, Point.W_SET_RVRT_TMS), DISABLED, (double) seconds);
        timerSeconds = seconds;
    }

    @Override
    public void steer(int setpointWatts) {
        steer(setpointWatts, Agent.MAX_HOLD_MILLIS);
    }

    @Override
    public void steer(int setpointWatts, long holdMillis) {
        try {
            if (device == null) {
                throw new IOException("not connected");
            }
            if (setpointWatts == 0) {
                release(device);
            } else {
                follow(device, setpointWatts, holdMillis);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void release(Device known) throws IOException {
        endMillis = Long.MIN_VALUE;
        known.set(List.of(Point.W_SET_ENA), DISABLED);
        delivery.released(clockMillis.getAsLong());
    }

    private void follow(Device known, int setpointWatts, long holdMillis) throws IOException {
        long nowMillis = clockMillis.getAsLong();
        double baselineWatts =
                delivery.baselineWatts(nowMillis).orElseThrow(() -> new IOException("its baseline is not known"));
        double watts = Math.clamp(
                baselineWatts + setpointWatts,
                -chargeLimit(known).orElse(Integer.MAX_VALUE),
                dischargeLimit(known).orElse(Integer.MAX_VALUE));
        // Before the write, which may take effect even if it seems to fail.
        delivery.steered();
        endMillis = nowMillis + holdMillis;
        if (known.step(Point.W_SET).isPresent()) {
            known.set(List.of(Point.W_SET_ENA, Point.W_SET_MOD, Point.W_SET), ENABLED, IN_WATTS, watts);
        } else {
            double maxWatts = known.first(Point.W_MAX, Point.W_MAX_RTG)
                    .orElseThrow(() -> new IOException("it takes only percent, and does not say of what"));
            known.set(List.of(Point.W_SET_PCT), 100 * watts / maxWatts);
            known.set(List.of(Point.W_SET_ENA, Point.W_SET_MOD), ENABLED, IN_PERCENT);
        }
        // The agent ends the hold to the millisecond. This is for when it cannot.
        long seconds = Math.clamp(Math.ceilDiv(holdMillis, 1_000), 1, MAX_TIMER_SECONDS);
        if (seconds != timerSeconds) {
            setTimer(known, seconds);
        }
    }

    @Override
    public double deliveredJoules() {
        return delivery.joules(clockMillis.getAsLong());
    }

    @Override
    public OptionalInt meterWatts() {
        return delivery.watts(clockMillis.getAsLong()).stream()
                .mapToInt(SunSpecInverter::whole)
                .findAny();
    }

    @Override
    public void read(Report.Builder report) {
        meterWatts().ifPresent(report::setDeliveredW);
        delivery.baselineWatts(clockMillis.getAsLong()).ifPresent(watts -> report.setBaselineW(whole(watts)));
        if (device != null) {
            device.get(Point.SOC).stream()
                    .filter(percent -> percent <= 100)
                    .forEach(percent -> report.setChargePct(whole(percent)));
            dischargeLimit(device).ifPresent(watts -> report.setDischargeLimitW(whole(watts)));
            chargeLimit(device).ifPresent(watts -> report.setChargeLimitW(whole(watts)));
            report.setWithdrawn(device.is(Point.LOC_REM_CTL, LOCAL) || device.is(Point.CONN_ST, DISCONNECTED));
        }
    }

    private static OptionalDouble dischargeLimit(Device known) {
        return DoubleStream.concat(
                        known.first(Point.W_DIS_CHA_RTE_MAX, Point.W_DIS_CHA_RTE_MAX_RTG).stream(),
                        known.first(Point.W_MAX, Point.W_MAX_RTG).stream())
                .min();
    }

    private static OptionalDouble chargeLimit(Device known) {
        return known.first(Point.W_CHA_RTE_MAX, Point.W_CHA_RTE_MAX_RTG, Point.W_MAX_RTG);
    }

    private static int whole(double value) {
        return Math.clamp(Math.round(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
