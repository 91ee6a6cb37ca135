package tidewell.iec104;

import java.util.Optional;
import java.util.Set;
import tidewell.dispatch.status.Condition;
import tidewell.dispatch.status.MeterSumQuality;
import tidewell.dispatch.status.PoolStatus;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Figures;

/**
 * What the operator is shown of a pool. Powers are positive for upward regulation.
 *
 * @param epoch 0 until the operator's first target
 * @param shortWatts what is missing while the pool is short
 * @param awaitingMeters a target is unconfirmed only until late readings are in, which is no condition
 */
public record Feed(
        boolean ready,
        long epoch,
        long targetWatts,
        Set<Condition> conditions,
        long shortWatts,
        boolean awaitingMeters,
        Optional<Alarm.Severity> alarm,
        Figures figures,
        MeterSumQuality quality) {

    public static Feed of(PoolStatus status) {
        return new Feed(
                status.ready(),
                status.hadTarget() ? status.epoch() : 0,
                status.targetWatts(),
                status.conditions(),
                status.shortWatts(),
                status.alarm().isEmpty() && status.awaiting().isPresent(),
                status.alarm().map(Alarm::getSeverity),
                status.figures(),
                status.quality());
    }
}
