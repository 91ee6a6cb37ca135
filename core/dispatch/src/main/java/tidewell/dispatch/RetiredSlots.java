package tidewell.dispatch;

import java.util.function.IntPredicate;

/** Has the slots of units looked up that report in a retired one. Such a unit may have been enrolled again, perhaps in another shard. */
final class RetiredSlots {
    private final Reminders reminders = new Reminders();

    /** A unit that still has records hands them in first, in the slot whose commands they are of. */
    void heard(UnitLink link, ScannedReports batch, PoolState state, long restoredEpoch, long nowMillis) {
        if (state.retirements().any()) {
            IntPredicate isDone = report -> state.retirements().has(batch.slot(report))
                    && (batch.records(report) == 0
                            || state.isOfLaterSlot(batch.slot(report), batch.newestStamp(report), restoredEpoch));
            reminders.send(link, batch, isDone, state.roster(), nowMillis);
        }
    }
}
