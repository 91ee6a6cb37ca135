package tidewell.simulator.conformance;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;

/** An agent on a bench, which a person switches on and off. */
record Device(BufferedReader in, PrintWriter out) implements Subject {
    private static final long BOOT_MILLIS = 300_000;

    @Override
    public void powerOn(String node) {
        out.println("Switch the unit on, and have it say Hello to " + node + ".");
        out.flush();
    }

    @Override
    public void powerOff() {
        out.println("Cut the unit's power, and then press Enter.");
        out.flush();
        try {
            if (in.readLine() == null) {
                throw Finding.untested("nobody was there to cut the power");
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    @Override
    public long bootMillis() {
        return BOOT_MILLIS;
    }
}
