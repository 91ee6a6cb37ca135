package tidewell.modbus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.DoubleStream;

/**
 * Until the battery has followed a step of its house, the grid gets that step too. A pool takes readings that no
 * command explains for a wrong meter. So what the house adds beyond the setpoint is reported as doubt, not as delivery.
 */
final class HouseSteps {
    /** Of the rating. Less is noise, which a pool allows for. */
    private static final double LEAST_SHARE = 0.02;

    /** Whole steps of this share are taken off. The rest keeps its noise, or it would pass for a stuck meter. */
    private static final double STEP_SHARE = 0.01;

    private record Asked(double setpointWatts, double baselineWatts, long millis) {}

    private final long windowMillis;
    private final Deque<Asked> lately = new ArrayDeque<>();

    HouseSteps(long windowMillis) {
        this.windowMillis = windowMillis;
    }

    /** The battery is now asked for the sum of these. */
    void asked(double setpointWatts, double baselineWatts, long nowMillis) {
        lately.removeIf(asked -> asked.millis() < nowMillis - windowMillis);
        lately.add(new Asked(setpointWatts, baselineWatts, nowMillis));
    }

    /**
     * The part of this delivery that lies beyond its setpoints, as far as a change of the baseline explains it.
     *
     * @param sinceMillis no setpoint from before can still show
     */
    double unaskedWatts(double deliveredWatts, double baselineWatts, double ratedWatts, long sinceMillis) {
        double askedWatts = within(
                deliveredWatts,
                lately.stream().filter(asked -> asked.millis() >= sinceMillis).mapToDouble(Asked::setpointWatts));
        double watts = within(
                deliveredWatts - askedWatts,
                lately.stream().mapToDouble(asked -> asked.baselineWatts() - baselineWatts));
        double stepWatts = STEP_SHARE * ratedWatts;
        return Math.abs(watts) > LEAST_SHARE * ratedWatts ? Math.rint(watts / stepWatts) * stepWatts : 0;
    }

    /** How far the battery may have followed its house since this delivery was read. It has no sign. */
    double unshownWatts(double deliveredWatts, double baselineWatts, double ratedWatts, long sinceMillis) {
        double watts = Math.abs(within(
                lately.getLast().setpointWatts() - deliveredWatts,
                lately.stream()
                        .filter(asked -> asked.millis() >= sinceMillis)
                        .mapToDouble(asked -> baselineWatts - asked.baselineWatts())));
        return watts > Setpoint.FOLLOW_SHARE * ratedWatts ? watts : 0;
    }

    /** The nearest to this from zero to any of those. */
    static double within(double watts, DoubleStream others) {
        var range = DoubleStream.concat(DoubleStream.of(0), others).summaryStatistics();
        return Math.clamp(watts, range.getMin(), range.getMax());
    }
}
