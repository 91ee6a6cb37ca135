package tidewell.dispatch.status;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;
import tidewell.planner.model.LateBaselines;

/**
 * What all of a pool's batteries do for their houses, what they will do, and how wrong that forecast has been. Every replica
 * keeps one from the leader's figures, so a successor goes on where its predecessor stopped.
 */
final class HouseForecast {
    /** The forecast is the recent mean. That keeps the declared baseline smooth, and costs little at a lead of a minute. */
    private static final double SMOOTHED_SECONDS = 10;

    private static final double ERROR_RECALLED_SECONDS = 900;

    /** A normal error is beyond this, one way, once in a thousand. The rest of the reserve has the same odds. */
    private static final double DEVIATIONS = 3.09;

    /** A forecast, less the houses that had joined by then. */
    private record Made(long atMillis, double watts) {}

    /** Houses that joined the pool when its baselines were declared up to this second. Those that left are negative. */
    private record Joined(long declaredSecond, double watts) {}

    private final HouseCount count;
    private final Deque<Made> made = new ArrayDeque<>();
    private final Deque<Joined> joined = new ArrayDeque<>();
    private double everJoinedWatts;
    private double forecastWatts;
    private double squaredError;
    private double checkedSeconds;
    private double readSeconds;

    /** As {@link HouseCount}. */
    HouseForecast(HouseCount.Sums first, OptionalDouble declaredWatts, long nowMillis) {
        count = new HouseCount(first, declaredWatts, nowMillis);
        forecastWatts = count.watts();
    }

    /**
     * @param whole no unit is between two logs
     * @param declaredSecond the last that has a declared baseline
     * @param horizonMillis how far ahead the forecast is declared
     */
    void read(HouseCount.Sums sums, boolean whole, long declaredSecond, long horizonMillis, long nowMillis) {
        if (count.mayCountTwice(sums)) {
            return;
        }
        double seconds = Math.max(0, nowMillis - count.readMillis()) / 1e3;
        double joinedWatts = count.read(sums, whole, nowMillis);
        if (joinedWatts != 0) {
            joined.add(new Joined(declaredSecond, joinedWatts));
        }
        // Units that join are no change of the houses, and no error of the forecast.
        everJoinedWatts += joinedWatts;
        forecastWatts += joinedWatts;
        readSeconds += seconds;
        forecastWatts += (count.watts() - forecastWatts) * -Math.expm1(-seconds / SMOOTHED_SECONDS);
        made.add(new Made(nowMillis, forecastWatts - everJoinedWatts));
        while (!made.isEmpty() && made.getFirst().atMillis <= nowMillis - horizonMillis) {
            double errorWatts = count.watts() - everJoinedWatts - made.removeFirst().watts;
            checkedSeconds = Math.min(checkedSeconds + seconds, ERROR_RECALLED_SECONDS);
            squaredError +=
                    (errorWatts * errorWatts - squaredError) * Math.min(1, seconds / Math.max(1, checkedSeconds));
        }
    }

    /** No earlier second is asked about from now on. */
    void advanceTo(long second) {
        joined.removeIf(each -> each.declaredSecond < second);
    }

    /** Units that were still connecting at the first reading are in the forecast by now. */
    boolean hasSettled() {
        return readSeconds >= 2 * SMOOTHED_SECONDS;
    }

    /** At the last reading, of the units that the pool had when it declared the baseline of this second. */
    double watts(long second) {
        return count.watts()
                - joined.stream()
                        .filter(each -> second <= each.declaredSecond)
                        .mapToDouble(Joined::watts)
                        .sum();
    }

    /** How far that may be off by now. Unread houses wander as they do over the forecast's horizon. */
    long doubtWatts(long horizonMillis, long nowMillis) {
        double unreadWatts = errorWatts() * Math.sqrt((double) Math.max(0, nowMillis - readMillis()) / horizonMillis);
        double joinedWatts =
                joined.stream().mapToDouble(each -> Math.abs(each.watts)).sum();
        return Math.round(count.doubtWatts() + joinedWatts + unreadWatts);
    }

    long readMillis() {
        return count.readMillis();
    }

    /** Of the last reading. */
    LateBaselines late() {
        return count.unheard().late();
    }

    double forecastWatts() {
        return forecastWatts;
    }

    /** What the forecast is seldom off by. */
    long errorWatts() {
        return Math.round(DEVIATIONS * Math.sqrt(squaredError));
    }
}
