package tidewell.modbus.probe;

import static tidewell.modbus.probe.Findings.seconds;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.modbus.driver.BatteryReading;
import tidewell.modbus.driver.Driver;
import tidewell.modbus.driver.Limits;
import tidewell.modbus.driver.Pause;
import tidewell.modbus.driver.SiteReading;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.sunspec.SiteMeter;
import tidewell.protocol.Reverts;

/** Reads a site, and then tries a small load each way and the inverter's timer. It fails with the cause, in plain words. */
public final class Probe implements Driver.Steering {
    /** How much later than the other one reading may show a step, if a setpoint is worked out from both. */
    public static final int MOST_APART_MILLIS = 8_000;

    private static final long WATCH_MILLIS = 3_000;
    private static final long SLOWEST_LOOK_MILLIS = 1_000;
    private static final long REWRITE_MILLIS = 2_000;

    /** Longer than a battery stands still before its power changes sign. */
    private static final long PATIENCE_MILLIS = 45_000;

    /** A load is kept for so long once it shows, so that a late site meter shows it too. */
    private static final long KEEP_MILLIS = 8_000;

    /** A load that goes wrong for so long is ended. */
    private static final long WRONG_MILLIS = 3_000;

    /** Beyond any battery's minimum power. */
    private static final double LOAD_WATTS = 1_200;

    private static final double LEAST_SHARE = 0.1;
    private static final double GAIN_ERROR = 0.2;
    private static final double LEAST_CHARGE_PERCENT = 15;
    private static final double MOST_CHARGE_PERCENT = 90;
    private static final int RELEASE_ATTEMPTS = 20;

    /**
     * What the profile says of the inverter.
     *
     * @param setsItsTimer the timer is as long as the profile says, and not as the installer has set it
     * @param timerMillis 0 if it has none
     * @param holdsTheGrid its setpoint is what the site is to import
     */
    public record Expected(long timerMillis, boolean setsItsTimer, boolean importIsPositive, boolean holdsTheGrid) {}

    private final Driver driver;
    private final @Nullable SiteMeter siteMeter;
    private final Expected expected;
    private final LongSupplier clockMillis;
    private final Pause pause;
    private final Consumer<String> out;

    private double restWatts;
    private boolean loaded;
    private long writtenMillis;

    public Probe(
            Driver driver,
            @Nullable SiteMeter siteMeter,
            Expected expected,
            LongSupplier clockMillis,
            Pause pause,
            Consumer<String> out) {
        this.driver = driver;
        this.siteMeter = siteMeter;
        this.expected = expected;
        this.clockMillis = clockMillis;
        this.pause = pause;
        this.out = out;
    }

    /** It writes nothing. */
    public void read() throws IOException, InterruptedException {
        var samples = new ArrayList<Sample>();
        long endMillis = clockMillis.getAsLong() + WATCH_MILLIS;
        while (samples.isEmpty() || clockMillis.getAsLong() < endMillis) {
            driver.inspect();
            samples.add(sample());
            pause.pass(WATCH_MILLIS / 5);
        }
        Limits limits = driver.limits();
        double gridWatts = Sample.median(samples, Sample::gridWatts);
        out.accept("Charge: %s. It can give %s and take %s."
                .formatted(
                        shown(limits.chargePercent().orElse(Double.NaN), "%"),
                        shown(limits.dischargeWatts(0).orElse(Double.NaN), " W"),
                        shown(limits.chargeWatts(0).orElse(Double.NaN), " W")));
        out.accept("Power: %s at the AC terminals and %s at the battery, positive for discharge. Site meter: %s."
                .formatted(
                        shown(Sample.median(samples, Sample::acWatts), " W"),
                        shown(Sample.median(samples, Sample::batteryWatts), " W"),
                        shown(gridWatts, " W")));
        Plausibility.check(limits, samples);
        out.accept("These figures are plausible. Compare them with the inverter's own display.");
        driver.forget();
    }

    private static String shown(double value, String unit) {
        return Double.isNaN(value) ? "unknown" : Math.round(value) + unit;
    }

    /** However it ends, an interrupt included, the inverter is released. */
    public Findings load() throws IOException, InterruptedException {
        try {
            awaitControl();
            Response up = step(1);
            long settleMillis = release(up);
            Response down = step(-1);
            int revertMillis = timer(down);
            settleMillis = Math.max(settleMillis, release(down));
            Limits limits = driver.limits();
            return new Findings(
                    Math.max(reachMillis(up), reachMillis(down)),
                    settleMillis,
                    Math.ceilDiv(Math.max(meterLagMillis(up), meterLagMillis(down)), 100) * 100,
                    revertMillis,
                    limits.dischargeWatts(0).orElse(Double.NaN),
                    limits.chargeWatts(0).orElse(Double.NaN),
                    limits.capacityWattHours().orElse(Double.NaN));
        } finally {
            releaseAtLast();
        }
    }

    private void awaitControl() throws IOException, InterruptedException {
        driver.tryTimer(this, pause);
        long giveUpMillis = clockMillis.getAsLong() + PATIENCE_MILLIS + driver.releaseMillis();
        while (!driver.refresh(this) || driver.isEnabled()) {
            if (clockMillis.getAsLong() > giveUpMillis) {
                throw new IOException("it stays under remote control. Stop any other program that steers it");
            } else if (driver.isReady() && driver.isEnabled()) {
                driver.release(this);
            }
            pause.pass(Agent.LOOK_PERIOD_MILLIS);
        }
        double percent = driver.limits().chargePercent().orElse(Double.NaN);
        if (driver.isTakenBack() || !driver.isReady()) {
            throw new IOException("it takes no setpoint now");
        } else if (!(percent >= LEAST_CHARGE_PERCENT && percent <= MOST_CHARGE_PERCENT)) {
            throw new IOException("its charge is %.0f%%. Try again when it is from %.0f to %.0f%%"
                    .formatted(percent, LEAST_CHARGE_PERCENT, MOST_CHARGE_PERCENT));
        }
    }

    /** @param way positive for discharge */
    private Response step(int way) throws IOException, InterruptedException {
        String name = way > 0 ? "discharge" : "charge";
        var rest = new ArrayList<Sample>();
        watch(KEEP_MILLIS, rest, () -> false);
        List<Sample> before = Response.latest(rest);
        Limits limits = driver.limits();
        double scaleWatts = limits.scaleWatts().orElseThrow(() -> new IOException("it shows no rating"));
        double loadWatts = way * Math.rint(Math.clamp(LOAD_WATTS, LEAST_SHARE * scaleWatts, scaleWatts / 2));
        double batteryWatts = Sample.median(before, Sample::batteryWatts);
        double sunWatts = Math.max(0, Sample.median(before, Sample::acWatts) - batteryWatts);
        if (way * (batteryWatts + loadWatts)
                > (way > 0 ? limits.dischargeWatts(sunWatts) : limits.chargeWatts(sunWatts)).orElse(scaleWatts)) {
            throw new IOException("it has no room for %.0f W more of %s. Try again when it is less busy"
                    .formatted(Math.abs(loadWatts), name));
        }
        restWatts = Sample.median(before, this::controlledWatts);
        var response = new Response(before, clockMillis.getAsLong(), loadWatts, new ArrayList<>());
        long shownMillis = Long.MAX_VALUE / 2;
        long rightMillis = response.stepMillis();
        write(restWatts + loadWatts);
        while (clockMillis.getAsLong() < Math.min(response.stepMillis() + PATIENCE_MILLIS, shownMillis + KEEP_MILLIS)) {
            Sample sample = look();
            response.after().add(sample);
            double share = response.share(sample, this::controlledWatts);
            rightMillis = Math.abs(share - 0.75) < 1.25 ? sample.millis() : rightMillis;
            shownMillis = share > 1 - GAIN_ERROR ? Math.min(shownMillis, sample.millis()) : Long.MAX_VALUE / 2;
            if (sample.millis() - rightMillis > WRONG_MILLIS) {
                break;
            } else if (sample.millis() - writtenMillis >= REWRITE_MILLIS) {
                write(restWatts + loadWatts);
            }
        }
        judge(response, name);
        return response;
    }

    private void judge(Response response, String name) throws IOException {
        double gain = response.gain(this::controlledWatts);
        String asked = "asked for %.0f W more of %s".formatted(Math.abs(response.stepWatts()), name);
        boolean apart = !showsOnTheSiteMeter(response) || meterLagMillis(response) > MOST_APART_MILLIS;
        if (gain < -GAIN_ERROR) {
            throw new IOException(asked + ", it went the other way. Its setpoint or its reading has the wrong sign");
        } else if (expected.holdsTheGrid() && apart && gain > GAIN_ERROR) {
            throw new IOException(("%s, its site meter and its own power did not show that within %s s of each other."
                            + " A setpoint for the grid needs both readings. Check the meter and the battery's monitor")
                    .formatted(asked, seconds(MOST_APART_MILLIS)));
        } else if (Math.abs(gain - 1) > GAIN_ERROR) {
            throw new IOException(
                    "%s, it gave %.0f W. Check that it allows remote control and charging from the grid, and the scale"
                            .formatted(asked, gain * Math.abs(response.stepWatts())));
        } else if (Math.min(response.gain(Sample::acWatts), response.gain(Sample::batteryWatts)) < 0.5) {
            throw new IOException(asked + ", its AC power and its battery's did not both follow."
                    + " One has the wrong sign, or it turned its sun down");
        } else if (expected.importIsPositive() && response.gain(Sample::gridWatts) > 0.5) {
            throw new IOException(
                    asked + ", its site meter went the other way. Its grid_w, or all else, has the wrong sign");
        }
        long delayMillis = response.millisTo(LEAST_SHARE, this::controlledWatts);
        long rampMillis = response.millisTo(Response.MOST, this::controlledWatts) - delayMillis;
        out.accept("A %s of %.0f W has the right sign, and gave %.0f%%. It showed after %s s, and rose %s."
                .formatted(
                        name,
                        Math.abs(response.stepWatts()),
                        100 * gain,
                        seconds(delayMillis),
                        rampMillis == 0
                                ? "from one reading to the next"
                                : "by %.0f W a second"
                                        .formatted((Response.MOST - LEAST_SHARE)
                                                * Math.abs(response.stepWatts())
                                                * 1_000
                                                / rampMillis)));
        if (showsOnTheSiteMeter(response)) {
            long lagMillis = response.lagMillis(Sample::gridWatts, this::controlledWatts);
            out.accept("The site meter showed it %s s %s."
                    .formatted(seconds(Math.abs(lagMillis)), lagMillis < 0 ? "sooner" : "later"));
        } else {
            out.accept("No site meter showed it.");
        }
    }

    private static boolean showsOnTheSiteMeter(Response response) {
        return Math.abs(Math.abs(response.gain(Sample::gridWatts)) - 1) < 0.5;
    }

    private long meterLagMillis(Response response) {
        return showsOnTheSiteMeter(response)
                ? Math.abs(response.lagMillis(Sample::gridWatts, this::controlledWatts))
                : 0;
    }

    private long reachMillis(Response response) {
        long millis = response.millisTo(Response.MOST, this::controlledWatts);
        return showsOnTheSiteMeter(response)
                ? millis + Math.max(0, response.lagMillis(Sample::gridWatts, this::controlledWatts))
                : millis;
    }

    /** Writes no more, as if the agent had died. Gives the unit's {@code revert_ms}. */
    private int timer(Response load) throws IOException, InterruptedException {
        int revertMillis = driver.endsHolds() ? driver.revertMillis() : Reverts.NEVER;
        if (expected.timerMillis() > 0) {
            long patienceMillis = 2 * expected.timerMillis() + PATIENCE_MILLIS;
            out.accept("It keeps that load now, for up to %s s, to see whether its timer ends it."
                    .formatted(seconds(patienceMillis)));
            OptionalLong endMillis = awaitEnd(load, patienceMillis);
            if (endMillis.isEmpty() && driver.releaseMillis() > 0) {
                throw new IOException(
                        "its timer did not end the load, and nothing else gives it back to its own control."
                                + " It has been set to its former power. Switch its remote control off, or set its timer");
            } else if (endMillis.isPresent()) {
                long tookMillis = endMillis.getAsLong() - writtenMillis;
                if (tookMillis < Response.MOST * Agent.MAX_HOLD_MILLIS) {
                    throw new IOException("its load ended %s s after the last write. Set its timer to 10 s or more"
                            .formatted(seconds(tookMillis)));
                }
                out.accept("Its timer ended the load %s s after the last write.".formatted(seconds(tookMillis)));
                revertMillis =
                        Profile.withSlack(Math.max(tookMillis, expected.setsItsTimer() ? expected.timerMillis() : 0));
                // A second setpoint would only start its timer again.
                loaded = driver.releaseMillis() == 0;
            }
        }
        if (revertMillis == Reverts.NEVER) {
            out.accept("No timer ends its setpoints, so it gets load only within its pool's unfenced_kw.");
        }
        return revertMillis;
    }

    /** Gives how long the load showed after the release. */
    private long release(Response load) throws IOException, InterruptedException {
        long releasedMillis = clockMillis.getAsLong();
        boolean waits = loaded && driver.releaseMillis() > 0;
        if (loaded) {
            driver.release(this);
        }
        long endMillis = awaitEnd(load, PATIENCE_MILLIS)
                .orElseThrow(() -> new IOException("it kept its load after it was released. Check it at once"));
        loaded = false;
        if (waits) {
            watch(driver.releaseMillis(), new ArrayList<>(), () -> !driver.isEnabled());
        }
        return endMillis - releasedMillis;
    }

    /** When the load was last seen to be more than a little, if it has gone. Its own control may ask for another power by now. */
    private OptionalLong awaitEnd(Response load, long patienceMillis) throws IOException, InterruptedException {
        var samples = new ArrayList<Sample>();
        var seen = new Response(load.before(), clockMillis.getAsLong(), load.stepWatts(), samples);
        Predicate<Sample> gone = sample -> seen.share(sample, this::controlledWatts) < 0.5;
        if (!watch(
                patienceMillis,
                samples,
                () -> samples.getLast().millis() - seen.stepMillis() > WRONG_MILLIS
                        && samples.stream()
                                .filter(sample ->
                                        sample.millis() >= samples.getLast().millis() - WRONG_MILLIS)
                                .allMatch(gone))) {
            return OptionalLong.empty();
        }
        double leftShare = Math.max(0, seen.gain(this::controlledWatts)) + LEAST_SHARE;
        return OptionalLong.of(samples.stream()
                .filter(sample -> seen.share(sample, this::controlledWatts) > leftShare)
                .mapToLong(Sample::millis)
                .max()
                .orElse(seen.stepMillis()));
    }

    private void releaseAtLast() throws IOException {
        for (int attempt = 1; loaded; attempt++) {
            try {
                driver.release(this);
                loaded = false;
            } catch (IOException failure) {
                if (attempt == RELEASE_ATTEMPTS) {
                    throw new IOException(
                            "it could not be released, and may still have a load: " + failure.getMessage(), failure);
                }
                passUninterrupted();
            }
        }
    }

    private void passUninterrupted() {
        try {
            pause.pass(Driver.RETRY_RELEASE_MILLIS);
        } catch (InterruptedException _) {
            // The probe is ending anyway, and the release comes first.
        }
    }

    /** Says whether it came to that. */
    private boolean watch(long millis, List<Sample> samples, BooleanSupplier done)
            throws IOException, InterruptedException {
        long endMillis = clockMillis.getAsLong() + millis;
        do {
            samples.add(look());
            if (done.getAsBoolean()) {
                return true;
            }
        } while (clockMillis.getAsLong() < endMillis);
        return false;
    }

    private void write(double watts) throws IOException {
        loaded = true;
        writtenMillis = clockMillis.getAsLong();
        driver.set(watts, Agent.MAX_HOLD_MILLIS);
    }

    private Sample look() throws IOException, InterruptedException {
        long startMillis = clockMillis.getAsLong();
        pause.pass(Agent.LOOK_PERIOD_MILLIS);
        if (!driver.refresh(this)) {
            throw new IOException("it takes no release, and is left to its timer");
        }
        driver.follows(restWatts);
        Sample sample = sample();
        driver.readSettings();
        long tookMillis = clockMillis.getAsLong() - startMillis;
        if (tookMillis > SLOWEST_LOOK_MILLIS) {
            throw new IOException("it answers too slowly: a look at its registers took %d ms, and must take under %d"
                    .formatted(tookMillis, SLOWEST_LOOK_MILLIS));
        }
        return sample;
    }

    private Sample sample() throws IOException {
        SiteReading site = siteMeter == null ? driver.readSite() : siteMeter.read(loaded, clockMillis.getAsLong());
        BatteryReading reading = driver.readBattery().orElseThrow(() -> new IOException("it does not show its power"));
        return new Sample(clockMillis.getAsLong(), reading.acWatts(), reading.dcWatts(), site.watts());
    }

    private double controlledWatts(Sample sample) {
        return driver.setpointHasSun() ? sample.acWatts() : sample.batteryWatts();
    }

    @Override
    public boolean isHeld() {
        return loaded;
    }

    @Override
    public double restWatts() {
        return restWatts;
    }

    @Override
    public void found(boolean mayHaveBeenSteered) {}

    @Override
    public void abandon() throws IOException {
        driver.release(this);
    }

    @Override
    public void outlasted() {}

    @Override
    public void heldOn() {}
}
