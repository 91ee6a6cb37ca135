package tidewell.dispatch.planning;

import java.util.List;
import java.util.Optional;
import tidewell.dispatch.replay.ReplayingPlanner;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;
import tidewell.protocol.Prequalifications;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/** Stands in for an operator toward the planner of a log's units under test, and gives it a target each period. */
final class PrequalificationRun {
    /** Of the prequalification test's largest power at every target, as tolerances are, and well within those. */
    private static final double BAND_PCT = 2;

    final ReplayingPlanner planner;
    private PoolSettings log = PoolSettings.getDefaultInstance();
    private long epoch;
    private long aimedWatts;
    private long aimedMillis;
    private boolean planned;

    PrequalificationRun(ReplayingPlanner planner) {
        this.planner = planner;
    }

    void enrol(PoolSettings settings, List<Unit> changed) {
        log = settings;
        long soldWatts = Math.max(
                1, Prequalifications.shareOf(settings, Prequalifications.largestWatts(settings.getPrequalification())));
        planner.enrol(
                settings.toBuilder()
                        .setSoldW(soldWatts)
                        .setBandPct(BAND_PCT)
                        .setBandFloorPct(100)
                        .clearSchedule()
                        .build(),
                changed);
    }

    /** On every replica, so that a successor goes on from the same targets. */
    void tick(long wallSecond, long nowMillis) {
        long watts = Prequalifications.shareOf(log, Prequalifications.wattsAt(log.getPrequalification(), wallSecond));
        // A step that is about to come must not be crowded by a repeat of the one before.
        boolean stays = watts
                == Prequalifications.shareOf(log, Prequalifications.wattsAt(log.getPrequalification(), wallSecond + 1));
        if (epoch == 0 || watts != aimedWatts || (stays && nowMillis - aimedMillis >= log.getPeriodMs())) {
            planner.aim(++epoch, new Aim(watts, 0), nowMillis);
            aimedWatts = watts;
            aimedMillis = nowMillis;
            planned = false;
        }
    }

    Optional<Setpoints> commands(long nowMillis) {
        Optional<Plan> plan = planned ? planner.revise(nowMillis) : Optional.of(planner.plan(nowMillis));
        planned = true;
        return plan.map(Plan::setpoints);
    }
}
