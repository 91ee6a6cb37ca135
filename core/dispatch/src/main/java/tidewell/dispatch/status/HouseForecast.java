package tidewell.dispatch.status;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;
import tidewell.planner.model.LateBaselines;
import tidewell.protocol.log.Declarations;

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

    /** Why a set of figures may count other units than the one before. */
    enum Membership {
        /** A split moves units between logs, or some log's figures may be lacking. */
        UNSETTLED,
        /** The pool's units have just been changed, and not all of its logs may have that yet. */
        CHANGING,
        /** Each unit is in the figures of one log. */
        WHOLE
    }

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
     * @param declaredSecond the last that has a declared baseline
     * @param horizonMillis how far ahead the forecast is declared
     */
    void read(HouseCount.Sums sums, Membership membership, long declaredSecond, long horizonMillis, long nowMillis) {
        if (count.mayCountTwice(sums)) {
            return;
        }
        double seconds = Math.max(0, nowMillis - count.readMillis()) / 1e3;
        double joinedWatts = membership != Membership.UNSETTLED && count.hasOtherUnits(sums)
                ? count.readOtherUnits(sums, nowMillis)
                : count.read(sums, membership == Membership.WHOLE, nowMillis);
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

    /** Before the first {@link #read}: takes over what an earlier process has logged of its {@link #joined}. */
    void resume(List<Declarations.Joined> logged) {
        logged.forEach(each -> joined.add(new Joined(each.getThroughS(), (double) each.getWatts())));
    }

    /** The houses that some baselines which are still to come lack. */
    List<Declarations.Joined> joined() {
        return joined.stream()
                .map(each -> Declarations.Joined.newBuilder()
                        .setThroughS(each.declaredSecond)
                        .setWatts(Math.round(each.watts))
                        .build())
                .toList();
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
