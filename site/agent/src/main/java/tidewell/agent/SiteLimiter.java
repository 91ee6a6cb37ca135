package tidewell.agent;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tidewell.protocol.unit.Report;

/**
 * An inverter whose delivery is cut to what its site may export and import, and whose reported limits show that. It only
 * cuts delivery: a site that passes a limit by itself is not corrected. It writes whenever the room changes under load, so it
 * does not suit an inverter with a command gap.
 */
public final class SiteLimiter implements Inverter {
    /** Room must have shown this long. The two meters show a step at different times, which looks like room until both have it. */
    public static final int SETTLE_MILLIS = 3_000;

    private record Room(long atMillis, int upWatts, int downWatts) {
        Room least(Room other) {
            return new Room(atMillis, Math.min(upWatts, other.upWatts), Math.min(downWatts, other.downWatts));
        }
    }

    private final Inverter inverter;
    private final Supplier<OptionalInt> siteMeter;
    private final long exportLimitWatts;
    private final long importLimitWatts;
    private final LongSupplier clockMillis;
    private final Warnings warnings = new Warnings();
    private final Deque<Room> seen = new ArrayDeque<>();

    private Room room = new Room(0, 0, 0);
    private boolean metered;
    private int wantedWatts;
    private long holdEndsMillis;

    /** Empty after a write that failed. */
    private OptionalInt writtenWatts = OptionalInt.empty();

    /**
     * @param siteMeter the power at the grid connection, positive for export. It must be empty once the reading is stale, and
     *     the unit is then withdrawn
     * @param exportLimitWatts like the other, {@link Integer#MAX_VALUE} if there is none
     * @param clockMillis the agent's own
     */
    public SiteLimiter(
            Inverter inverter,
            Supplier<OptionalInt> siteMeter,
            int exportLimitWatts,
            int importLimitWatts,
            LongSupplier clockMillis) {
        if (exportLimitWatts < 0 || importLimitWatts < 0) {
            throw new IllegalArgumentException("a site's limits are 0 or more, in both directions");
        }
        this.inverter = inverter;
        this.siteMeter = siteMeter;
        this.exportLimitWatts = exportLimitWatts;
        this.importLimitWatts = importLimitWatts;
        this.clockMillis = clockMillis;
    }

    @Override
    public void steer(int setpointWatts) {
        steer(setpointWatts, Agent.MAX_HOLD_MILLIS);
    }

    /** No meter is read here, since a slow one would carry the setpoint past the fence. Nor is a failed one ever written later. */
    @Override
    public void steer(int setpointWatts, long holdMillis) {
        wantedWatts = 0;
        holdEndsMillis = clockMillis.getAsLong() + holdMillis;
        write(cut(setpointWatts), holdMillis);
        wantedWatts = setpointWatts;
    }

    private int cut(int watts) {
        return Math.clamp(watts, -room.downWatts, room.upWatts);
    }

    private void write(int watts, long holdMillis) {
        writtenWatts = OptionalInt.empty();
        inverter.steer(watts, holdMillis);
        writtenWatts = OptionalInt.of(watts);
    }

    /** The agent calls this ten times a second, so the setpoint follows the house here. */
    @Override
    public OptionalInt meterWatts() {
        measure();
        long leftMillis = Math.max(0, holdEndsMillis - clockMillis.getAsLong());
        int watts = leftMillis > 0 ? cut(wantedWatts) : 0;
        if (!writtenWatts.equals(OptionalInt.of(watts))) {
            write(watts, leftMillis);
        }
        return inverter.meterWatts();
    }

    private void measure() {
        OptionalInt own = sitesOwnExportWatts();
        long nowMillis = clockMillis.getAsLong();
        metered = own.isPresent();
        seen.removeIf(old -> nowMillis - old.atMillis > SETTLE_MILLIS);
        seen.add(
                own.isPresent()
                        ? new Room(
                                nowMillis,
                                notNegative(exportLimitWatts - own.getAsInt()),
                                notNegative(importLimitWatts + own.getAsInt()))
                        : new Room(nowMillis, 0, 0));
        room = seen.stream().reduce(Room::least).orElseThrow();
    }

    /** What the site would export with no delivery. */
    private OptionalInt sitesOwnExportWatts() {
        try {
            OptionalInt site = siteMeter.get();
            var report = Report.newBuilder();
            inverter.meterWatts().ifPresentOrElse(report::setDeliveredW, () -> inverter.read(report));
            return site.isPresent() && report.hasDeliveredW()
                    ? OptionalInt.of(Math.subtractExact(site.getAsInt(), report.getDeliveredW()))
                    : OptionalInt.empty();
        } catch (RuntimeException e) {
            warnings.failed("read the site's meters", e);
            return OptionalInt.empty();
        }
    }

    @Override
    public void read(Report.Builder report) {
        inverter.read(report);
        long baselineWatts = report.getBaselineW();
        report.setDischargeLimitW(Math.min(
                        report.hasDischargeLimitW() ? report.getDischargeLimitW() : Integer.MAX_VALUE,
                        notNegative(room.upWatts + baselineWatts)))
                .setChargeLimitW(Math.min(
                        report.hasChargeLimitW() ? report.getChargeLimitW() : Integer.MAX_VALUE,
                        notNegative(room.downWatts - baselineWatts)))
                .setWithdrawn(report.getWithdrawn() || !metered);
    }

    private static int notNegative(long watts) {
        return Math.clamp(watts, 0, Integer.MAX_VALUE);
    }

    @Override
    public boolean endsHolds() {
        return inverter.endsHolds();
    }

    @Override
    public int revertMillis() {
        return inverter.revertMillis();
    }

    @Override
    public int commandDelayMillis() {
        return inverter.commandDelayMillis();
    }

    @Override
    public int gapLeftMillis() {
        return inverter.gapLeftMillis();
    }

    @Override
    public double deliveredJoules() {
        return inverter.deliveredJoules();
    }

    @Override
    public boolean sumsReadings() {
        return inverter.sumsReadings();
    }

    @Override
    public double doubtJoules() {
        return inverter.doubtJoules();
    }

    @Override
    public double takeLateDoubtJoules() {
        return inverter.takeLateDoubtJoules();
    }

    @Override
    public boolean guessesBaseline() {
        return inverter.guessesBaseline();
    }
}
