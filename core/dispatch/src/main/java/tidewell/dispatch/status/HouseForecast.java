package tidewell.dispatch.status;

import java.util.ArrayDeque;
import java.util.Deque;
import tidewell.planner.model.Figures;
import tidewell.planner.model.UnheardBaseline;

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

    private record Made(long atMillis, double watts) {}

    private final Deque<Made> made = new ArrayDeque<>();
    private UnheardBaseline unheard = UnheardBaseline.NONE;
    private int knownUnits;
    private int silentUnits;

    // Of silent units that a predecessor had heard, and this leader has not.
    private double inheritedWatts;
    private double inheritedDoubtWatts;

    private double answeringWatts;
    private double forecastWatts;
    private double squaredError;
    private double checkedSeconds;
    private double readSeconds;
    private long readMillis = Long.MIN_VALUE;

    /** @param horizonMillis how far ahead the forecast is declared */
    void read(Figures figures, long horizonMillis, long nowMillis) {
        boolean first = !isKnown();
        double seconds = first ? 0 : (nowMillis - readMillis) / 1e3;
        // Once the lead is off no planner tells this, but what was declared still holds.
        UnheardBaseline next = figures.unheardBaseline().orElse(unheard);
        inherit(figures, next, seconds);
        // Units that connect after a start are no change of the houses, and no error of the forecast.
        boolean afresh = first || (!hasSettled() && next.unknownUnits() < unheard.unknownUnits());
        if (afresh) {
            made.clear();
        }
        unheard = next;
        knownUnits = figures.units() - next.unknownUnits();
        silentUnits = knownUnits - figures.answering();
        answeringWatts = (double) figures.baselineWatts();
        readMillis = nowMillis;
        readSeconds += seconds;
        forecastWatts += (watts() - forecastWatts) * (afresh ? 1 : -Math.expm1(-seconds / SMOOTHED_SECONDS));
        made.add(new Made(nowMillis, forecastWatts));
        while (!made.isEmpty() && made.getFirst().atMillis <= nowMillis - horizonMillis) {
            double errorWatts = watts() - made.removeFirst().watts;
            checkedSeconds = Math.min(checkedSeconds + seconds, ERROR_RECALLED_SECONDS);
            squaredError +=
                    (errorWatts * errorWatts - squaredError) * Math.min(1, seconds / Math.max(1, checkedSeconds));
        }
    }

    /** A new leader's sums lack the units that were silent as it took over. Their houses have not stopped for that. */
    private void inherit(Figures figures, UnheardBaseline next, double seconds) {
        double kept = Math.max(0, 1 - seconds / UnheardBaseline.FADING_SECONDS);
        if (next.unknownUnits() < unheard.unknownUnits()) {
            kept *= (double) next.unknownUnits() / unheard.unknownUnits();
        }
        inheritedWatts *= kept;
        inheritedDoubtWatts *= kept;
        int lostUnits = knownUnits - (figures.units() - next.unknownUnits());
        if (next.unknownUnits() > unheard.unknownUnits() && lostUnits > 0) {
            double lostWatts = answeringWatts + (double) (unheard.watts() - figures.baselineWatts() - next.watts());
            inheritedWatts += lostWatts;
            // A leader that was cut off had many silent units that its successor hears. Their doubt has ended.
            double lostShare = (double) lostUnits / Math.max(lostUnits, silentUnits);
            inheritedDoubtWatts +=
                    Math.max(Math.abs(lostWatts), lostShare * (double) (unheard.doubtWatts() - next.doubtWatts()));
        }
    }

    boolean isKnown() {
        return readMillis != Long.MIN_VALUE;
    }

    /** Units that were still connecting at the first reading are in the forecast by now. */
    boolean hasSettled() {
        return readSeconds >= 2 * SMOOTHED_SECONDS;
    }

    /** At the last reading. */
    double watts() {
        return answeringWatts + (double) unheard.watts() + inheritedWatts;
    }

    /** How far that may be off by now. Unread houses wander as they do over the forecast's horizon. */
    long doubtWatts(long horizonMillis, long nowMillis) {
        double unreadWatts = errorWatts() * Math.sqrt((double) (nowMillis - readMillis) / horizonMillis);
        return unheard.doubtWatts() + Math.round(inheritedDoubtWatts + unreadWatts);
    }

    double forecastWatts() {
        return forecastWatts;
    }

    /** What the forecast is seldom off by. */
    long errorWatts() {
        return Math.round(DEVIATIONS * Math.sqrt(squaredError));
    }
}
