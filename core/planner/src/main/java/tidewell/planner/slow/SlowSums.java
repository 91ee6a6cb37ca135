package tidewell.planner.slow;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.Proof;
import tidewell.planner.model.StrayPower;
import tidewell.planner.model.WithheldByGrid;

/** A log's slow units at one moment, summed. Verdicts rest on these beside the quick units' sums. */
public final class SlowSums {
    /** As far as the quick units' forecast reaches. */
    private static final int FORECAST_STEPS = 40;

    /** Idle units are taken to draw power once the sum of their readings is this many deviations from zero. */
    private static final double DRAW_DEVIATIONS = 3;

    /** A maker with so many units does not fall silent by chance. */
    private static final int TELLING_UNITS = 2;

    private final class Side {
        private final int sign;
        double usableWatts;
        double absentWatts;
        double statedWatts;
        double ratedWatts;
        double reachableWatts;
        double possibleWatts;
        double unseenWatts;
        double strayWatts;

        Side(int sign) {
            this.sign = sign;
        }

        void add(SlowUnit unit, boolean answering, boolean quiet, double watts) {
            double loadWatts = Math.max(0, sign * watts);
            double unexplainedWatts = Math.max(0, sign * unit.strayWatts());
            double mayWatts = Math.max(unit.possible.watts(sign), unexplainedWatts);
            possibleWatts += Math.max(mayWatts, quiet ? unit.ratingWatts(sign) : 0) + unit.doubtWatts();
            unseenWatts += answering ? 0 : mayWatts;
            strayWatts += Math.max(0, (unit.isAccountedFor(listenedSeconds) ? unexplainedWatts : mayWatts) - loadWatts);
            if (!unit.isRetired()) {
                double ownWatts = Math.max(loadWatts, unit.isSound(nowSeconds) ? unit.usableWatts(sign) : 0);
                usableWatts += answering ? ownWatts : 0;
                absentWatts += answering ? 0 : Math.max(0, unit.ratingWatts(sign) - loadWatts);
                statedWatts += answering && !unit.isRationed(nowSeconds)
                        ? Math.max(ownWatts, unit.charge.roomWatts(sign)) - ownWatts
                        : 0;
                ratedWatts += unit.ratingWatts(sign) + Math.max(0, -sign * unit.charge.baselineWatts());
                reachableWatts += answering && unit.landingSeconds() <= deadlineSeconds ? ownWatts : sign * watts;
            }
        }

        Aggregate.Side sums() {
            WithheldByGrid withheld = quotas.allowed(sign, 0).withheld();
            return new Aggregate.Side(
                            Math.round(usableWatts),
                            Math.round(usableWatts),
                            Math.round(usableWatts + Math.max(0, sign * heldWatts)),
                            Math.round(absentWatts),
                            Math.max(0, Math.round(statedWatts) - withheld.watts()),
                            Math.round(ratedWatts),
                            Math.round(reachableWatts))
                    .with(withheld);
        }
    }

    private final SlowQuotas quotas;
    private final double nowSeconds;
    private final double listenedSeconds;
    private final double deadlineSeconds;
    private final Side up = new Side(1);
    private final Side down = new Side(-1);
    private double watts;
    private double laterWatts;
    private double heldWatts;
    private double underWayWatts;
    private double restWatts;
    private double restSquares;
    private double nameplateWatts;
    private double outlastSeconds;

    SlowSums(
            Collection<SlowUnit> units,
            SlowQuotas quotas,
            double deadlineSeconds,
            double nowSeconds,
            double listenedSeconds) {
        this.quotas = quotas;
        this.nowSeconds = nowSeconds;
        this.listenedSeconds = listenedSeconds;
        this.deadlineSeconds = deadlineSeconds;
        Map<String, Integer> silentByMaker = silentOfQuietMakers(units, listenedSeconds);
        for (SlowUnit unit : units) {
            boolean answering = unit.isAnswering(listenedSeconds);
            boolean quiet = !answering
                    && !unit.isRetired()
                    && silentByMaker.getOrDefault(unit.enrolled().getMaker(), 0) >= TELLING_UNITS;
            double unitWatts = unit.watts(nowSeconds);
            up.add(unit, answering, quiet, unitWatts);
            down.add(unit, answering, quiet, unitWatts);
            watts += unitWatts;
            laterWatts += unit.watts(nowSeconds + FORECAST_STEPS * Aggregate.FORECAST_STEP_MILLIS / 1e3);
            heldWatts += answering && !unit.isFading(nowSeconds) ? 0 : unitWatts;
            underWayWatts += unit.watts(Double.POSITIVE_INFINITY) - unitWatts;
            restWatts += unit.restWatts();
            restSquares += unit.restWatts() * unit.restWatts();
            nameplateWatts += unit.isRetired() ? 0 : unit.nameplateWatts();
            boolean loadable = !unit.isRetired() && (unit.isLoadable(1) || unit.isLoadable(-1));
            if (loadable || unit.possible.watts(1) + unit.possible.watts(-1) > 0) {
                outlastSeconds = Math.max(outlastSeconds, Math.min(unit.outlastSeconds(), Integer.MAX_VALUE));
            }
        }
    }

    /** A maker's units fail together, and may act together. One of whose units any answers has a count below zero. */
    private static Map<String, Integer> silentOfQuietMakers(Collection<SlowUnit> units, double listenedSeconds) {
        Map<String, Integer> counts = new HashMap<>();
        for (SlowUnit unit : units) {
            if (!unit.isRetired() && unit.heardSeconds() > Double.NEGATIVE_INFINITY) {
                counts.merge(
                        unit.enrolled().getMaker(),
                        unit.isAnswering(listenedSeconds) ? -1 : 1,
                        (one, other) -> Math.min(one, other) < 0 ? -1 : one + other);
            }
        }
        return counts;
    }

    double nowSeconds() {
        return nowSeconds;
    }

    private double drawWatts() {
        return Math.abs(restWatts) > DRAW_DEVIATIONS * Math.sqrt(restSquares) ? restWatts : 0;
    }

    /** By the best guess, so many seconds on. */
    public double watts(double aheadSeconds) {
        return watts
                + drawWatts()
                + (laterWatts - watts) * aheadSeconds * 1e3 / (FORECAST_STEPS * Aggregate.FORECAST_STEP_MILLIS);
    }

    /** What silent units are expected still to deliver. */
    public long heldWatts() {
        return Math.round(heldWatts);
    }

    /** What no reading shows, and may flow in the direction of the sign. */
    double unseenWatts(int sign) {
        return (sign > 0 ? up : down).unseenWatts;
    }

    public Aggregate aggregate() {
        List<Long> forecastWatts = IntStream.rangeClosed(0, FORECAST_STEPS)
                .mapToObj(step -> Math.round(watts(step * Aggregate.FORECAST_STEP_MILLIS / 1e3)))
                .toList();
        var kept = new StrayPower.Kept(
                Math.round(up.unseenWatts),
                Math.round(down.unseenWatts),
                Math.round(outlastSeconds * 1e3),
                Math.round(Math.max(0, watts - heldWatts)),
                Math.round(Math.max(0, heldWatts - watts)));
        var stray = new StrayPower(
                Math.round(up.strayWatts), Math.round(down.strayWatts), Math.round(Math.max(0, -drawWatts())), 0, kept);
        return new Aggregate(
                up.sums(),
                down.sums(),
                heldWatts(),
                forecastWatts,
                List.of(heldWatts()),
                0,
                0,
                Math.round(Math.abs(underWayWatts)),
                0,
                stray);
    }

    /** No reading shows them at any one instant. So each may have given any load that it may have, and counts as unheard. */
    public Proof beside(Proof quick) {
        return quick.besideUnread(
                Math.min(0, restWatts) - down.possibleWatts, Math.max(0, restWatts) + up.possibleWatts, nameplateWatts);
    }
}
