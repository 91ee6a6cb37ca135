package tidewell.sunspec;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the meter at the grid connection: the first in the inverter's own map, or in that of another device. */
final class SiteMeter {
    /** Both are NaN if they are not known. Makers differ on the signs. */
    record Reading(double watts, double netWattHours) {
        static final Reading NONE = new Reading(Double.NaN, Double.NaN);
    }

    /** Each failure may hold the agent up for a timeout. */
    private static final int MOST_FAILURES = 2;

    private static final long RESCAN_MILLIS = 60_000;

    private final @Nullable Bus bus;
    private final @Nullable Scanner scanner;
    private final Consumer<String> complaints;
    private @Nullable Device device;
    private int failures;
    private boolean showsNothing;
    private long scanDueMillis = Long.MIN_VALUE;

    /** @param bus null if the meter, if there is one, is in the inverter's map */
    SiteMeter(@Nullable Bus bus, Consumer<String> complaints) {
        this.bus = bus;
        scanner = bus == null ? null : new Scanner(bus);
        this.complaints = complaints;
    }

    /** Only a failure of the inverter is thrown. Another device that is lost, or shows no meter, is sought while no setpoint is in force. */
    Reading read(Device inverter, boolean steered, long nowMillis) throws IOException {
        if (bus == null || scanner == null) {
            return read(inverter);
        }
        try {
            if ((device == null || showsNothing) && !steered && nowMillis >= scanDueMillis) {
                scanDueMillis = nowMillis + RESCAN_MILLIS;
                device = scanner.scan();
            }
            if (device == null) {
                return Reading.NONE;
            } else if (!bus.connected()) {
                bus.connect();
            }
            Reading reading = read(device);
            showsNothing = Double.isNaN(reading.watts());
            if (showsNothing) {
                complaints.accept("the site meter shows no W in a model from 201 to 204 or 211 to 214");
            }
            failures = 0;
            return reading;
        } catch (IOException failure) {
            complaints.accept("the site meter: " + failure.getMessage());
            device = ++failures < MOST_FAILURES ? device : null;
            return Reading.NONE;
        }
    }

    private static Reading read(Device device) throws IOException {
        device.refresh(Point.METER_W.model);
        if (device.get(Point.METER_W).isPresent()) {
            return new Reading(device.orNaN(Point.METER_W), device.less(Point.METER_WH_EXP, Point.METER_WH_IMP));
        }
        device.refresh(Point.FLOAT_W.model);
        return new Reading(device.orNaN(Point.FLOAT_W), device.less(Point.FLOAT_WH_EXP, Point.FLOAT_WH_IMP));
    }
}
