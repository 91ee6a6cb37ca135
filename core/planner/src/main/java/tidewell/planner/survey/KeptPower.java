package tidewell.planner.survey;

import java.util.ArrayList;
import java.util.List;
import tidewell.planner.estimate.KeptLoad;
import tidewell.planner.estimate.SentCommands;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.estimate.Trajectory;
import tidewell.planner.model.Presumption;
import tidewell.planner.model.StrayPower;

/**
 * What unseen units may give after their holds, since their inverters keep a setpoint. Whether an agent has died or only its
 * link cannot be seen, so the pool errs low: such power counts toward the target, and is never cancelled.
 */
public final class KeptPower {
    /** Any unit has settled in this time. */
    private static final double SETTLED_SECONDS = 30;

    private record Unseen(TrackedUnit unit, KeptLoad kept) {}

    private final UnitTable table;
    private final List<Unseen> unseen = new ArrayList<>();
    private final Trajectory trajectory = new Trajectory();

    private double heldWatts;
    private double seenUpWatts;
    private double seenDownWatts;
    private double strayUpWatts;
    private double strayDownWatts;

    KeptPower(UnitTable table) {
        this.table = table;
    }

    /** Adds the part that is counted on to a forecast. It comes once the units that are steered blind are known. */
    void take(double nowSeconds, double listenedSeconds, double aimWatts, Forecast doubtful) {
        heldWatts = seenUpWatts = seenDownWatts = strayUpWatts = strayDownWatts = 0;
        unseen.clear();
        table.kept.forEach(unit -> {
            boolean steeredBlind = table.is(unit.slot, UnitTable.STEERED) && !unit.isAnswering(listenedSeconds);
            if (unit.kept != null && unit.kept.mayGoOn(nowSeconds, listenedSeconds) && !steeredBlind) {
                unseen.add(new Unseen(unit, unit.kept));
            } else if (unit.kept != null) {
                double watts = table.value(unit.slot, UnitTable.GOAL_WATTS);
                seenUpWatts += Math.max(0, watts);
                seenDownWatts += Math.max(0, -watts);
            }
        });
        int sign = aimWatts > 0 ? 1 : -1;
        double share = Presumption.share(aimWatts, unseenWatts(sign));
        for (Unseen each : unseen) {
            add(each.unit, each.kept, sign * share * each.kept.watts(sign), nowSeconds, listenedSeconds, doubtful);
        }
    }

    private void add(
            TrackedUnit unit,
            KeptLoad kept,
            double watts,
            double nowSeconds,
            double listenedSeconds,
            Forecast doubtful) {
        // Until then the forecast has the unit under its hold.
        SentCommands sent = unit.commands;
        int last =
                sent.lastAppliedBefore(unit.isAnswering(listenedSeconds) ? Double.POSITIVE_INFINITY : unit.cutSeconds);
        double fromSeconds = sent.watts(last) * watts > 0 ? sent.endSeconds(last) : unit.link.reportSeconds();
        fromSeconds = Math.max(fromSeconds, nowSeconds - SETTLED_SECONDS);
        if (watts != 0 && fromSeconds < kept.endSeconds()) {
            trajectory.schedule.clear();
            trajectory.schedule.step(fromSeconds, watts);
            trajectory.schedule.step(kept.endSeconds(), 0);
            trajectory.limit(Math.abs(watts), Math.abs(watts));
            doubtful.add(unit.response, trajectory, 0, Math.min(fromSeconds, nowSeconds));
            heldWatts += trajectory.schedule.wattsAt(nowSeconds + Survey.TAKES_EFFECT_SECONDS);
        }
        if (nowSeconds > Math.min(sent.endSeconds(last), kept.endSeconds()) || sent.watts(last) == 0) {
            strayUpWatts += Math.max(0, kept.watts(1) - Math.max(watts, unit.unasked.doubtfulWatts(1)));
            strayDownWatts += Math.max(0, kept.watts(-1) - Math.max(-watts, unit.unasked.doubtfulWatts(-1)));
        }
    }

    private double unseenWatts(int sign) {
        return unseen.isEmpty()
                ? 0
                : unseen.stream().mapToDouble(each -> each.kept.watts(sign)).sum();
    }

    StrayPower.Kept sums() {
        return new StrayPower.Kept(
                Math.round(unseenWatts(1)),
                Math.round(unseenWatts(-1)),
                Math.round(table.kept.longestSeconds() * 1e3),
                Math.round(seenUpWatts),
                Math.round(seenDownWatts));
    }

    /** The setpoints that are counted on, when a plan that is made now takes effect. */
    double heldWatts() {
        return heldWatts;
    }

    /** What may flow besides, in the direction of the sign. */
    double strayWatts(int sign) {
        return sign > 0 ? strayUpWatts : strayDownWatts;
    }

    /**
     * Keeps a revision's commands within what each such unit may be sent, whatever made them. Returns the change in the sum of
     * the steered units' setpoints.
     */
    public double bound(Commands commands) {
        double changeWatts = 0;
        for (int slot = commands.next(0); slot >= 0 && !table.kept.isEmpty(); slot = commands.next(slot + 1)) {
            KeptLoad kept = table.kept.has(slot) ? table.unit(slot).kept : null;
            double watts = commands.wattsOr(slot, 0);
            int sign = watts > 0 ? 1 : -1;
            if (kept != null && Math.abs(watts) > kept.allowedWatts(sign)) {
                double allowedWatts = table.is(slot, UnitTable.LOCKED) ? 0 : sign * kept.allowedWatts(sign);
                commands.add(slot, (int) allowedWatts, commands.holdSeconds(slot));
                changeWatts += allowedWatts - watts;
            }
        }
        return changeWatts;
    }
}
