package tidewell.settlement.statement;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import tidewell.settlement.query.Parallel;
import tidewell.settlement.query.Scan;

/** What a pool's statement rests on, by the second. Seconds count from the start of the first quarter-hour. */
public final class PoolSeconds {
    /** Each unit that is being followed holds two minutes of its commands. */
    private static final int BLOCKS_AT_ONCE = 8;

    private static final int MARGIN_SECONDS = PoolDay.MARGIN_QUARTERS * Quarters.SECONDS;

    /** The units' power less the schedule, and its bounds, in whole watts. */
    public record Delivery(double lowWatts, double watts, double highWatts) {}

    private final PoolDay day;
    private final double[] targetWatts;
    private final double[] scheduledWatts;
    private final double[] missedWatts;
    private final Envelope envelope;

    private PoolSeconds(PoolDay day) {
        this.day = day;
        PowerCurve.Parts parts = day.curves();
        envelope = parts.envelope();
        scheduledWatts = parts.traded().wattsBySecond();
        missedWatts = parts.missed().wattsBySecond();
        targetWatts = new double[day.seconds()];
        Arrays.fill(targetWatts, Double.NaN);
        for (Requests.Request request : day.requests.all()) {
            day.secondsOf(request).forEach(t -> targetWatts[t] = (double) request.watts());
        }
    }

    /** Reads no rows, and so knows no delivery. */
    public static PoolSeconds asked(long fromMicros, int quarters, Scan revisions, Edition edition) throws IOException {
        var day = new PoolDay(fromMicros, quarters, false, edition);
        day.readTargets(revisions);
        return new PoolSeconds(day);
    }

    /** @param rows reaches at most a quarter-hour beyond each end */
    public static PoolSeconds settled(long fromMicros, int quarters, Scan revisions, Scan rows, int threads)
            throws IOException {
        List<Scan> shares = rows.split(threads);
        List<PoolDay> days = shares.size() == 1
                ? List.of(read(fromMicros, quarters, rows, false))
                : Parallel.compute(shares, share -> read(fromMicros, quarters, share, false));
        PoolDay day = days.getFirst();
        days.stream().skip(1).forEach(day::takeIn);
        day.readTargets(revisions);
        return new PoolSeconds(day);
    }

    /** Only the delivery of the units under test, which have no part in the pool's targets and schedule. */
    public static PoolSeconds tested(long fromMicros, int quarters, Scan rows) throws IOException {
        return new PoolSeconds(read(fromMicros, quarters, rows, true));
    }

    private static PoolDay read(long fromMicros, int quarters, Scan rows, boolean tested) throws IOException {
        var day = new PoolDay(fromMicros, quarters, tested, Edition.CURRENT);
        day.readRows(rows, BLOCKS_AT_ONCE);
        return day;
    }

    /** NaN while no target is in force. */
    public double targetWatts(int second) {
        return targetWatts[MARGIN_SECONDS + second];
    }

    public double scheduledWatts(int second) {
        return scheduledWatts[MARGIN_SECONDS + second];
    }

    /** What the schedule lacked while the pool was down is not paid, and only the bounds have it. */
    public Delivery delivery(int second) {
        double missed = missedWatts[MARGIN_SECONDS + second];
        Bounds watts = MarketScores.sample(envelope.wattsIn(MARGIN_SECONDS + second))
                .plus(new Bounds(missed, 0, missed))
                .rounded(1);
        return new Delivery(watts.low(), watts.best(), watts.high());
    }

    /** Of the commands, those whose records may still come. */
    public double unheardShare() {
        return (double) day.unheard / Math.max(1, Arrays.stream(day.commands).sum());
    }
}
