package tidewell.planner.split;

import static tidewell.planner.tuning.UnloadTuning.ERROR_SHARE;
import static tidewell.planner.tuning.UnloadTuning.FAILOVER_SECONDS;
import static tidewell.planner.tuning.UnloadTuning.FITTED_OPPOSED_SHARE;
import static tidewell.planner.tuning.UnloadTuning.MUCH_OPPOSED_SHARE;
import static tidewell.planner.tuning.UnloadTuning.SERIOUS_SHARE;
import static tidewell.planner.tuning.UnloadTuning.SLACK_SHARE;
import static tidewell.planner.tuning.UnloadTuning.SLOWEST_LAG_SECONDS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tidewell.planner.estimate.Decay;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Forecast;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnitTable;

/**
 * Where power goes if no revision follows this one. After a jump quick units cancel slow ones, and would stop too soon or
 * too late for them. So holds are made longer or shorter, unit by unit, until power would stay between the target and zero.
 * See journal/decisions/a-bound-on-opposed-loads.md.
 */
public final class RunOut {
    private static final double STEP_SECONDS = 0.125;
    private static final int STEPS = 96;

    /** A shortened hold is renewed when it would have been anyway, so this leaves it 0.6 s to spare. */
    private static final int MOST_SHORTENED_STEPS = step(0.9);

    private static final int SHORTEST_STEPS = step(1);

    /** A unit that is sent its last command can have another only so soon. */
    private static final int SHORTEST_LAST_STEPS = step(1.625);

    private final Survey survey;
    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final Commands commands;
    private final Holds holds;

    /** The pool's power at each step, and the span that it should keep to. */
    private final double[] watts = new double[STEPS];

    private final double[] lowWatts = new double[STEPS];
    private final double[] highWatts = new double[STEPS];
    private double seriousWatts;

    public RunOut(Survey survey, Commands commands, Holds holds) {
        this.survey = survey;
        table = survey.table;
        leeway = new SetpointLeeway(table);
        this.commands = commands;
        this.holds = holds;
    }

    /** Fits the holds of the commands that the tiers have been given, and repeats other setpoints if that is not enough. */
    public void fit(double targetWatts, double soldWatts) {
        double addedUpWatts = 0;
        double addedDownWatts = 0;
        for (int slot = commands.next(0); slot >= 0; slot = commands.next(slot + 1)) {
            table.renewals.earlier(slot, 0);
            double newWatts = commands.wattsOr(slot, 0);
            double oldWatts = table.value(slot, UnitTable.SETPOINT_WATTS);
            addedUpWatts += Math.max(0, newWatts) - Math.max(0, oldWatts);
            addedDownWatts += Math.max(0, -newWatts) - Math.max(0, -oldWatts);
        }
        double opposedWatts = Math.min(mostWatts(1, addedUpWatts), mostWatts(-1, addedDownWatts));
        if (opposedWatts < FITTED_OPPOSED_SHARE * soldWatts) {
            return;
        }
        drawSpan(targetWatts, SLACK_SHARE * soldWatts, ERROR_SHARE * opposedWatts);
        drawWhatIsUnderWay();
        seriousWatts = SERIOUS_SHARE * soldWatts;
        // The end of a quick unit's power is known best.
        List<Load> loads = survey.usedTiers().stream()
                .flatMap(this::loadsOf)
                .sorted(Comparator.comparingInt(load -> load.lagSteps))
                .toList();
        loads.forEach(Load::fitCommanded);
        double standingWatts = Math.min(
                Tier.loadedWatts(survey.usedTiers(), 1) + addedUpWatts,
                Tier.loadedWatts(survey.usedTiers(), -1) + addedDownWatts);
        if (standingWatts > MUCH_OPPOSED_SHARE * soldWatts) {
            loads.forEach(Load::fitOthers);
        }
    }

    private void drawSpan(double targetWatts, double slackWatts, double errorWatts) {
        double marginWatts = Math.min(errorWatts, Math.abs(targetWatts) / 2 + slackWatts);
        for (int step = 0; step < STEPS; step++) {
            double shortWatts = marginWatts * Math.clamp(step * STEP_SECONDS - FAILOVER_SECONDS, 0, 1);
            lowWatts[step] = Math.min(0, targetWatts) - slackWatts + (targetWatts < 0 ? shortWatts : marginWatts);
            double mostWatts = Math.max(0, targetWatts) + slackWatts - (targetWatts < 0 ? marginWatts : shortWatts);
            highWatts[step] = Math.max(lowWatts[step], mostWatts);
        }
    }

    /** How far power is from the loads before this revision. Only the survey's forecast knows the commands on their way. */
    private void drawWhatIsUnderWay() {
        double settledWatts = survey.rest.watts() + Tier.sum(survey.usedTiers(), Tier::loadWatts);
        for (int step = 0; step < STEPS; step++) {
            double seconds = step * STEP_SECONDS;
            int forecastStep = (int) Math.min(Forecast.STEPS, Math.round(seconds / Forecast.STEP_SECONDS));
            double beyondSeconds = Math.max(0, seconds - Forecast.STEPS * Forecast.STEP_SECONDS);
            watts[step] =
                    (survey.watts()[forecastStep] - settledWatts) * Decay.after(beyondSeconds / SLOWEST_LAG_SECONDS);
        }
    }

    /** One pass over the tier's rows fills both. */
    private Stream<Load> loadsOf(Tier tier) {
        int units = tier.slots.cardinality();
        var up = new Load(units);
        var down = new Load(units);
        for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
            double goalWatts = goalWatts(slot);
            double formerWatts = table.value(slot, UnitTable.GOAL_WATTS);
            double sideWatts = goalWatts == 0 ? formerWatts : goalWatts;
            if (!leeway.isWaiting(slot) && Math.abs(sideWatts) > 0) {
                (sideWatts > 0 ? up : down).count(slot, goalWatts, formerWatts);
            }
        }
        up.addToPool();
        down.addToPool();
        return Stream.of(up, down);
    }

    /** What lies one way before or after this revision. Slow units still give what they are no longer asked for. */
    private double mostWatts(int sign, double addedWatts) {
        double mostWatts = Math.max(0, addedWatts);
        for (Tier tier : survey.usedTiers()) {
            mostWatts += Math.max(tier.side(sign).loadedWatts, sign * tier.meteredWatts);
        }
        return mostWatts;
    }

    private double goalWatts(int slot) {
        return commands.has(slot)
                ? commands.wattsOr(slot, 0) * table.value(slot, UnitTable.GAIN)
                : table.value(slot, UnitTable.GOAL_WATTS);
    }

    private int endStep(int slot) {
        return step(commands.has(slot) ? commands.holdSeconds(slot) : holds.leftSeconds(slot));
    }

    private static int step(double seconds) {
        return Math.clamp(Math.round(seconds / STEP_SECONDS), 0, STEPS - 1);
    }

    private double squaredStray(int step, double addedWatts) {
        double powerWatts = watts[step] + addedWatts;
        double strayWatts = powerWatts - Math.clamp(powerWatts, lowWatts[step], highWatts[step]);
        return strayWatts * strayWatts;
    }

    /** Just before this step, or half a second after it. */
    private boolean straysAround(int step) {
        return squaredStray(Math.clamp(step - 1, 0, STEPS - 1), 0) > seriousWatts * seriousWatts
                || squaredStray(Math.min(step + step(0.5), STEPS - 1), 0) > seriousWatts * seriousWatts;
    }

    /** The units of one tier whose power lies one way. They are taken to stop alike. */
    private final class Load {
        /** Those that will have a load. */
        private final int[] slots;

        private int loaded;
        private final double[] endingWatts = new double[STEPS];
        /** What this revision takes off them, or with the other sign what it adds. */
        private double takenOffWatts;

        private double rampWattsPerSecond;
        // Means are by the units' power.
        private double weights;
        private double weightedDelays;
        private double weightedTaus;

        /** The share of a unit's load that is left so many steps after its hold has ended. */
        private final double[] leftShares = new double[STEPS];

        /** Until half of it is gone. */
        private int lagSteps;

        Load(int mostUnits) {
            slots = new int[mostUnits];
        }

        void count(int slot, double goalWatts, double formerWatts) {
            if (goalWatts != 0) {
                endingWatts[endStep(slot)] += goalWatts;
                rampWattsPerSecond += table.value(slot, UnitTable.RAMP_WATTS_PER_SECOND);
                slots[loaded++] = slot;
            }
            takenOffWatts += formerWatts - goalWatts;
            double weight = Math.max(Math.abs(goalWatts), Math.abs(formerWatts));
            weights += weight;
            weightedDelays += weight * table.value(slot, UnitTable.DELAY_SECONDS);
            weightedTaus += weight * table.value(slot, UnitTable.TAU_SECONDS);
        }

        void addToPool() {
            if (weights == 0) {
                return;
            }
            double loadWatts = Arrays.stream(endingWatts).sum();
            double delaySeconds = weightedDelays / weights;
            double tauSeconds = weightedTaus / weights;
            for (int step = 0; step < STEPS; step++) {
                double seconds = Math.max(0, step * STEP_SECONDS - delaySeconds);
                leftShares[step] = loadWatts == 0
                        ? 0
                        : UnitResponse.approach(loadWatts, 0, seconds, tauSeconds, rampWattsPerSecond) / loadWatts;
                lagSteps += leftShares[step] > 0.5 ? 1 : 0;
                watts[step] += takenOffWatts * Decay.after(seconds / tauSeconds);
            }
            for (int end = 0; end < STEPS; end++) {
                add(endingWatts[end], end);
            }
        }

        private void add(double loadWatts, int endStep) {
            if (loadWatts == 0) {
                return;
            }
            for (int step = 0; step < endStep; step++) {
                watts[step] += loadWatts;
            }
            for (int step = endStep; step < STEPS && leftShares[step - endStep] != 0; step++) {
                watts[step] += loadWatts * leftShares[step - endStep];
            }
        }

        void fitCommanded() {
            for (int i = 0; i < loaded; i++) {
                int slot = slots[i];
                if (commands.has(slot)) {
                    fit(slot, commands.holdSeconds(slot));
                }
            }
        }

        /** An earlier revision fitted these holds to a course that may since have changed. A unit's last command may go on this. */
        void fitOthers() {
            for (int i = 0; i < loaded; i++) {
                int slot = slots[i];
                if (!commands.has(slot)
                        && table.is(slot, UnitTable.RENEWABLE)
                        && straysAround(endStep(slot) + lagSteps)
                        && table.unit(slot).isActive()) {
                    fit(slot, holds.seconds(slot, survey.nowSeconds()));
                }
            }
        }

        /** @param usualSeconds the hold by which the unit is renewed, whichever it gets */
        private void fit(int slot, double usualSeconds) {
            double loadWatts = goalWatts(slot);
            int end = endStep(slot);
            int shortest = table.is(slot, UnitTable.IN_BUDGET) ? SHORTEST_STEPS : SHORTEST_LAST_STEPS;
            int shortened = straysAround(end + lagSteps) ? MOST_SHORTENED_STEPS : 0;
            int best = bestEnd(loadWatts, end, Math.max(shortest, step(usualSeconds) - shortened));
            if (best != end) {
                add(-loadWatts, end);
                add(loadWatts, best);
                int setpointWatts = (int) commands.wattsOr(slot, table.value(slot, UnitTable.SETPOINT_WATTS));
                commands.add(slot, setpointWatts, best * STEP_SECONDS);
                table.renewals.earlier(slot, best * STEP_SECONDS - usualSeconds);
            }
        }

        /** The one that leaves least stray. */
        private int bestEnd(double loadWatts, int end, int earliest) {
            int latest = Math.min(step(holds.longestSeconds()) - 1, STEPS - lagSteps);
            int best = end;
            double bestGain = 0;
            double gain = 0;
            for (int step = Math.min(end, latest) - 1; step >= earliest; step--) {
                gain += squaredStray(step + lagSteps, 0) - squaredStray(step + lagSteps, -loadWatts);
                if (gain > bestGain) {
                    bestGain = gain;
                    best = step;
                }
            }
            gain = 0;
            for (int step = end; step < latest; step++) {
                gain += squaredStray(step + lagSteps, 0) - squaredStray(step + lagSteps, loadWatts);
                if (gain > bestGain && step + 1 >= earliest) {
                    bestGain = gain;
                    best = step + 1;
                }
            }
            return best;
        }
    }
}
