package tidewell.planner.split;

import static tidewell.planner.tuning.BoundTuning.HARMLESS_SHARE;

import java.util.Arrays;
import tidewell.planner.estimate.LinkEstimate;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.survey.Commands;
import tidewell.planner.survey.Forecast;
import tidewell.planner.survey.Holds;
import tidewell.planner.survey.RecentTargets;
import tidewell.planner.survey.SilentUnitPresumption;
import tidewell.planner.survey.Slots;
import tidewell.planner.survey.Survey;
import tidewell.planner.survey.Tier;
import tidewell.planner.survey.UnreachableUnits;

/**
 * Commands for units that are out of reach, some of which may hear all the same. Each is told to do what it is presumed
 * to do anyway, so that it no longer matters whether it hears. Only when the rest of the pool is not enough are silent ones
 * asked for more, since there is then nothing to lose. A deaf one shows when it hears again, and is loaded then.
 * What probes it is never a load against the target.
 */
public final class UnreachableCommands {
    private static final double PROBE_SECONDS = 1;
    private static final double SLOW_PROBE_SECONDS = 3;

    /** About how many steps of a forecast a quick unit that hears takes to deliver what it is asked. Those are asked first. */
    private static final int ANSWER_STEPS = 8;

    /** Setpoints further apart than this share of nameplate differ by a move. */
    private static final double MOVE_SHARE = 0.03;

    private final Commands commands;
    private final Holds holds;
    private final SilentUnitPresumption presumption = new SilentUnitPresumption();

    /** What this revision may still add to all that silent units were asked. A cut gives room only once it shows in the forecast. */
    private double roomWatts;

    public UnreachableCommands(Commands commands, Holds holds) {
        this.holds = holds;
        this.commands = commands;
    }

    public void reachOut(Survey survey, RecentTargets.Target target) {
        int sign = target.watts > 0 ? 1 : -1;
        double lastingWatts = survey.availableWatts(sign) - sign * survey.unreachable.heldWatts();
        boolean needed = Math.abs(target.watts) - lastingWatts > target.bandWatts / 2;
        // This goes by power and not by setpoints, since slow units take seconds to start, and as long to stop.
        double missingWatts = needed ? Math.abs(target.watts) - attainableWatts(survey, sign) : 0;
        boolean asking = missingWatts > target.bandWatts / 2;
        double[] shares = quickestFirst(survey.unreachable, sign, missingWatts);
        roomWatts = missingWatts + HARMLESS_SHARE * survey.soldWatts - (asking ? mostIfHeardWatts(survey, sign) : 0);
        Slots slots = asking ? survey.unreachable.all : survey.unreachable.astray;
        for (int i = 0; i < slots.count(); i++) {
            TrackedUnit unit = survey.table.unit(slots.get(i));
            boolean inBudget = survey.nowSeconds() >= LinkEstimate.sparesFromSeconds(unit.link.paidUntilSeconds(), 2);
            if (survey.unreachable.mayHear(unit.slot) && inBudget && !unit.isRetired()) {
                presumption.of(unit, survey.nowSeconds());
                if (asking
                        && unit.kept == null
                        && presumption.heldWatts() == 0
                        && !survey.unreachable.isAnswering(unit.slot)) {
                    askBlind(
                            unit,
                            sign,
                            shares[survey.table.lagClass(unit.slot)] * unit.usableWatts(sign),
                            survey.nowSeconds());
                } else if (unit.link.isDeafByAFailover(survey.nowSeconds())
                        && unit.isActive()
                        && !target.isOpposedBy(presumption.heldWatts())) {
                    renewAgain(unit, survey.nowSeconds());
                } else {
                    confirm(unit, survey, target);
                }
            }
        }
    }

    /** The share of their power that the idle units of each class of lag are asked for. */
    private static double[] quickestFirst(UnreachableUnits unreachable, int sign, double missingWatts) {
        double[] shares = new double[Tier.CLASSES];
        double leftWatts = missingWatts;
        for (int lagClass = 0; lagClass < shares.length; lagClass++) {
            double idleWatts = unreachable.idleWatts(sign, lagClass);
            shares[lagClass] = Math.clamp(leftWatts / Math.max(1, idleWatts), 0, 1);
            leftWatts -= idleWatts;
        }
        return shares;
    }

    /** The most that the pool will deliver without them, by the time that they could answer. */
    private static double attainableWatts(Survey survey, int sign) {
        return sign * survey.watts()[ANSWER_STEPS]
                + Arrays.stream(survey.tiers)
                        .mapToDouble(tier -> tier.addedWatts(sign, ANSWER_STEPS * Forecast.STEP_SECONDS))
                        .sum();
    }

    private static double mostIfHeardWatts(Survey survey, int sign) {
        return Arrays.stream(survey.ifHeardWatts(), ANSWER_STEPS, Forecast.STEPS + 1)
                .map(watts -> sign * watts)
                .reduce(0, Math::max);
    }

    private void askBlind(TrackedUnit unit, int sign, double wantedWatts, double nowSeconds) {
        double sentWatts = unit.commands.newestWatts(nowSeconds);
        double askedWatts = Math.max(0, sign * sentWatts * unit.response.gain());
        double goalWatts = Math.min(wantedWatts, askedWatts + Math.max(0, roomWatts));
        roomWatts -= Math.max(0, goalWatts - askedWatts);
        int watts = (int) Math.clamp(
                Math.rint(sign * goalWatts / unit.response.gain()),
                -unit.charge.ratedWatts(-1),
                unit.charge.ratedWatts(1));
        boolean due =
                Holds.renewBySeconds(unit.link, unit.commands.newestEndSeconds()) < nowSeconds + holds.roundSeconds();
        if (Math.abs(watts - sentWatts) > 0.01 * Math.abs(watts) || (due && watts != 0)) {
            commands.add(unit.slot, watts, holds.seconds(unit.slot, nowSeconds));
        }
    }

    private void renewAgain(TrackedUnit unit, double nowSeconds) {
        if (nowSeconds > unit.link.sentSeconds() + Holds.OVERDUE_SECONDS) {
            commands.add(unit.slot, (int) presumption.heldWatts(), holds.seconds(unit.slot, nowSeconds));
        }
    }

    private void confirm(TrackedUnit unit, Survey survey, RecentTargets.Target target) {
        double arrivesSeconds = presumption.arrivesSeconds();
        // A unit that is out of service is sent no load, not even the one that it is presumed to have.
        double watts = unit.isActive() ? presumption.wattsOnArrival() : 0;
        boolean agrees = unit.isActive() ? presumption.isOrdered() : unit.commands.newestWatts(arrivesSeconds) == 0;
        boolean send;
        if (survey.unreachable.isAnswering(unit.slot)) {
            if (target.isOpposedBy(watts)) {
                // It may have refused to turn, and would take its former setpoint with a new hold.
                watts = 0;
                agrees = unit.commands.newestWatts(arrivesSeconds) == 0;
            }
            double probeSeconds =
                    unit.link.trusted(survey.nowSeconds()) && watts != 0 ? PROBE_SECONDS : SLOW_PROBE_SECONDS;
            send = !agrees || survey.nowSeconds() > unit.link.sentSeconds() + probeSeconds;
        } else {
            // A renewal that got through unnoticed can wait until the silence is dated. A move is felt at once.
            boolean moved =
                    Math.abs(unit.commands.newestWatts(arrivesSeconds) - watts) > MOVE_SHARE * unit.nameplateWatts;
            send = !agrees && (moved || unit.presumedTripped || survey.unreachable.isDated(unit));
        }
        if (send) {
            // A hold runs from its arrival, which a slow commit puts off.
            double holdSeconds = presumption.endSeconds() - arrivesSeconds - survey.commitTime.extraSeconds();
            boolean ends = watts == 0 || holdSeconds <= 0;
            commands.add(unit.slot, ends ? 0 : (int) watts, ends ? 0 : holdSeconds);
        }
    }
}
