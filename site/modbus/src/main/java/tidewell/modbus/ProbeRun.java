package tidewell.modbus;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.probe.Findings;
import tidewell.modbus.probe.Probe;
import tidewell.modbus.probe.ProbeFolder;
import tidewell.modbus.profile.Profile;
import tidewell.modbus.sunspec.SiteMeter;

/** {@code tidewell agent --probe}. Each call says whether the site has passed. */
record ProbeRun(InverterOptions site, LongSupplier clockMillis, PrintWriter out, Consumer<String> complaints) {
    /** A register is refreshed at its own beat. */
    private static final int SETTLE_MARGIN_MILLIS = 1_000;

    boolean read() throws InterruptedException {
        try {
            probe(null).read();
        } catch (IOException failure) {
            return failed(failure);
        }
        say("Nothing was written. With --yes the probe tries a small load each way.");
        return true;
    }

    boolean load(Path folderPath, String unit, String pool) throws IOException, InterruptedException {
        try (var folder = new ProbeFolder(folderPath)) {
            Probe probe = probe(folder);
            Findings found;
            try {
                probe.read();
                folder.forget();
                found = loadUntilStopped(probe);
            } catch (IOException failure) {
                return failed(failure);
            }
            long settleMillis = found.settleMillis() + found.meterLagMillis() + SETTLE_MARGIN_MILLIS;
            folder.save(new ProbeFolder.Passed(
                    site.setup(),
                    found.revertMillis(),
                    Math.clamp(settleMillis, 0, InverterOptions.MAX_SETTLE_MILLIS)));
            say("The probe has passed, and the inverter is released.");
            say(found.verdict(site.commandGapMillis()));
            say(
                    "This is its row for the fleet table. Fill in what is empty, and add the data sheet's lag to meter_lag_ms.");
            String maker =
                    site.profile().map(profile -> profile.settings().maker()).orElse("");
            found.writeRow(out, unit, pool, maker, site.commandGapMillis());
            return true;
        }
    }

    /** A signal to end the process waits for the release. */
    private Findings loadUntilStopped(Probe probe) throws IOException, InterruptedException {
        var released = new CountDownLatch(1);
        Thread prober = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (released.getCount() > 0) {
                prober.interrupt();
            }
            try {
                released.await();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }));
        try {
            return probe.load();
        } catch (InterruptedException stopped) {
            throw new IOException("it was stopped", stopped);
        } finally {
            released.countDown();
        }
    }

    private Probe probe(@Nullable ProbeFolder folder) {
        Bus meterBus = site.meterBus();
        Profile profile = site.profile().orElse(null);
        Integer timerSeconds = profile == null ? null : profile.settings().timerSeconds();
        return new Probe(
                profile == null
                        ? site.sunSpecDriver(clockMillis, complaints)
                        : site.profileDriver(
                                profile.revertMillis(), Probe.MOST_APART_MILLIS, folder, clockMillis, complaints),
                meterBus == null ? null : new SiteMeter(meterBus, complaints),
                new Probe.Expected(
                        timerSeconds == null ? 0 : 1_000L * timerSeconds,
                        profile != null && profile.setsItsTimer(),
                        profile != null && meterBus == null,
                        profile != null && profile.holdsTheGrid()),
                clockMillis,
                Thread::sleep,
                this::say);
    }

    private boolean failed(IOException failure) {
        say("The probe of the inverter at %s has failed: %s.".formatted(site.server(), failure.getMessage()));
        return false;
    }

    private void say(String line) {
        out.println(line);
        out.flush();
    }
}
