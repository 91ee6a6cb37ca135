package tidewell.planner.split;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tidewell.planner.estimate.Decay;
import tidewell.planner.estimate.UnitResponse;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.SetpointLeeway;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnitTable;

/**
 * Where power goes if no revision follows this one. After a jump quick units cancel slow ones, and would stop seconds
 * before them. So the holds of a revision are lengthened, unit by unit, until power would stay between the target and zero.
 */
public final class RunOut {
    private static final double STEP_SECONDS = 0.125;
    private static final int STEPS = 96;

    /** Holds are left alone while power would stray by less than this share of the sold power. */
    private static final double SLACK_SHARE = 0.003;

    /** And while less than this share of it is opposed. */
    private static final double LEAST_OPPOSED_SHARE = 0.01;

    private final Survey survey;
    private final UnitTable table;
    private final SetpointLeeway leeway;
    private final Commands commands;
    private final Holds holds;

    /** The power of the steerable units at each step, and the span that it should keep to. */
    private final double[] watts = new double[STEPS];

    private double lowWatts;
    private double highWatts;

    public RunOut(Survey survey, Commands commands, Holds holds) {
        this.survey = survey;
        table = survey.table;
        leeway = new SetpointLeeway(table);
        this.commands = commands;
        this.holds = holds;
    }

    /** Fits the holds of the commands that the tiers have been given. */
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
        if (Math.min(mostWatts(1, addedUpWatts), mostWatts(-1, addedDownWatts)) < LEAST_OPPOSED_SHARE * soldWatts) {
            return;
        }
        double ownWatts = targetWatts - survey.unreachable.heldWatts();
        lowWatts = Math.min(0, ownWatts) - SLACK_SHARE * soldWatts;
        highWatts = Math.max(0, ownWatts) + SLACK_SHARE * soldWatts;
        Arrays.fill(watts, 0);
        List<Load> loads = survey.usedTiers().stream().flatMap(this::loadsOf).toList();
        // The end of a quick unit's power is known best.
        loads.stream().sorted(Comparator.comparingInt(load -> load.lagSteps)).forEach(Load::fit);
    }

    /** One pass over the tier's rows fills both. */
    private Stream<Load> loadsOf(Tier tier) {
        int units = tier.slots.cardinality();
        var up = new Load(units);
        var down = new Load(units);
        for (int slot = tier.slots.nextSetBit(0); slot >= 0; slot = tier.slots.nextSetBit(slot + 1)) {
            double goalWatts = goalWatts(slot);
            double meteredWatts = table.value(slot, UnitTable.METERED_WATTS);
            double sideWatts = goalWatts == 0 ? meteredWatts : goalWatts;
            if (!leeway.isWaiting(slot) && Math.abs(sideWatts) > 0) {
                (sideWatts > 0 ? up : down).count(slot, goalWatts, meteredWatts);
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

    private double squaredStray(double powerWatts) {
        double strayWatts = powerWatts - Math.clamp(powerWatts, lowWatts, highWatts);
        return strayWatts * strayWatts;
    }

    /** The units of one tier whose power lies one way. They are taken to stop alike. */
    private final class Load {
        /** Those that have a command for a load, whose holds can be fitted. */
        private final int[] slots;

        private int commanded;
        private final double[] endingWatts = new double[STEPS];
        private double backlogWatts;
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

        void count(int slot, double goalWatts, double meteredWatts) {
            if (goalWatts != 0) {
                endingWatts[endStep(slot)] += goalWatts;
                rampWattsPerSecond += table.value(slot, UnitTable.RAMP_WATTS_PER_SECOND);
                slots[commanded] = slot;
                commanded += commands.has(slot) ? 1 : 0;
            }
            backlogWatts += meteredWatts - goalWatts;
            double weight = Math.max(Math.abs(goalWatts), Math.abs(meteredWatts));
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
                watts[step] += backlogWatts * Decay.after(seconds / tauSeconds);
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

        void fit() {
            for (int i = 0; i < commanded; i++) {
                fit(slots[i], goalWatts(slots[i]), endStep(slots[i]));
            }
        }

        private void fit(int slot, double loadWatts, int end) {
            int best = bestEnd(loadWatts, end);
            if (best > end) {
                add(-loadWatts, end);
                add(loadWatts, best);
                commands.lengthen(slot, (best - end) * STEP_SECONDS);
                table.renewals.earlier(slot, (best - end) * STEP_SECONDS);
            }
        }

        /** The one that leaves least stray. An earlier end would need an earlier renewal, which a jump has no budget for. */
        private int bestEnd(double loadWatts, int end) {
            int latest = Math.min(step(holds.longestSeconds()) - 1, STEPS - lagSteps);
            int best = end;
            double gain = 0;
            double bestGain = 0;
            for (int step = end; step < latest; step++) {
                gain += squaredStray(watts[step + lagSteps]) - squaredStray(watts[step + lagSteps] + loadWatts);
                if (gain > bestGain) {
                    bestGain = gain;
                    best = step + 1;
                }
            }
            return best;
        }
    }
}
