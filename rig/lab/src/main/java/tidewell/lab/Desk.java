package tidewell.lab;

import java.time.Duration;
import tidewell.dispatch.status.PoolStatus;
import tidewell.planner.figures.Proposal;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;

/** A trading desk that accepts every proposal, and keeps its own account of what it has traded. */
final class Desk {
    private PoolSettings settings;
    private final long startWallMillis;
    private double tradedKwh;

    /** @param startWallMillis the wall clock at the scenario's time 0 */
    Desk(PoolSettings settings, long startWallMillis) {
        this.settings = settings;
        this.startWallMillis = startWallMillis;
    }

    /** Gives the pool's schedule with the trade in it. */
    Schedule trade(PoolStatus status, Duration notice) {
        var proposal = Proposal.next(
                settings,
                Proposal.Stock.of(status.figures(), status.scheduledWatts(), status.meanTargetWatts()),
                status.wallSeconds(),
                notice);
        var energy = new StepFunction(settings.getSchedule().getEnergy());
        energy.set(proposal.fromSecond(), proposal.untilSecond(), proposal.watts());
        settings = settings.toBuilder()
                .setSchedule(settings.getSchedule().toBuilder().setEnergy(energy.toSteps()))
                .build();
        tradedKwh += Math.abs(proposal.watts()) / 1e3 * Award.QUARTER_SECONDS / 3_600;
        return settings.getSchedule();
    }

    /** At a time of the scenario. */
    double scheduledKw(long millis) {
        return EnergySchedule.wattsAt(settings, startWallMillis + millis) / 1e3;
    }

    /** Bought and sold together. */
    double tradedKwh() {
        return tradedKwh;
    }
}
