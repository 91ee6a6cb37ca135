package tidewell.dispatch.links;

import java.util.function.IntPredicate;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;

/** Has the slots of units looked up that report in a retired one. Such a unit may have been enrolled again, perhaps in another shard. */
final class RetiredSlots {
    private final SlotReminders reminders = new SlotReminders();

    /**
     * A unit that still has records of this log's commands hands them in first. Those that it cannot place
     * may be a later slot's, and are passed back from any.
     */
    void heard(UnitLink link, ScannedReports batch, PoolState state, long restoredEpoch, long nowMillis) {
        if (state.retirements().any()) {
            IntPredicate isDone = index -> {
                ReportRow report = batch.row(index);
                int slot = report.getSlot();
                return state.retirements().has(slot)
                        && (report.getRecordsCount() == 0
                                || state.isNotKnownToRetiredSlot(slot, Stamp.epoch(report.oldestRecordStamp()))
                                || state.isOfLaterSlot(slot, report.newestStamp(), restoredEpoch)
                                || state.hasRecordsForLaterSlot(report, restoredEpoch));
            };
            reminders.send(link, batch, isDone, state.roster(), nowMillis);
        }
    }
}
