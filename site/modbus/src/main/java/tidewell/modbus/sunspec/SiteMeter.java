package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.modbus.driver.Bus;
import tidewell.modbus.driver.SiteReading;

/** Reads a SunSpec meter at the grid connection: the first in a device's map. */
public final class SiteMeter {
    /** Each failure may hold the agent up for a timeout. */
    private static final int MOST_FAILURES = 2;

    private static final long RESCAN_MILLIS = 60_000;

    private final Bus bus;
    private final Scanner scanner;
    private final Consumer<String> complaints;
    private @Nullable Device device;
    private int failures;
    private boolean showsNothing;
    private long scanDueMillis = Long.MIN_VALUE;

    /** @param bus of a device other than the inverter */
    public SiteMeter(Bus bus, Consumer<String> complaints) {
        this.bus = bus;
        scanner = new Scanner(bus);
        this.complaints = complaints;
    }

    /** A meter that is lost, or shows nothing, is sought while no setpoint is in force. */
    public SiteReading read(boolean steered, long nowMillis) {
        try {
            if ((device == null || showsNothing) && !steered && nowMillis >= scanDueMillis) {
                scanDueMillis = nowMillis + RESCAN_MILLIS;
                device = scanner.scan();
            }
            if (device == null) {
                return SiteReading.NONE;
            } else if (!bus.connected()) {
                bus.connect();
            }
            SiteReading reading = read(device);
            showsNothing = Double.isNaN(reading.watts());
            if (showsNothing) {
                complaints.accept("the site meter shows no W in a model from 201 to 204 or 211 to 214");
            }
            failures = 0;
            return reading;
        } catch (IOException failure) {
            complaints.accept("the site meter: " + failure.getMessage());
            device = ++failures < MOST_FAILURES ? device : null;
            return SiteReading.NONE;
        }
    }

    static SiteReading read(Device device) throws IOException {
        device.refresh(Point.METER_W.model);
        if (device.get(Point.METER_W).isPresent()) {
            return new SiteReading(device.orNaN(Point.METER_W), device.less(Point.METER_WH_EXP, Point.METER_WH_IMP));
        }
        device.refresh(Point.FLOAT_W.model);
        return new SiteReading(device.orNaN(Point.FLOAT_W), device.less(Point.FLOAT_WH_EXP, Point.FLOAT_WH_IMP));
    }
}
