package tidewell.dispatch;

import java.util.BitSet;
import tidewell.protocol.log.Unit;

/** Has the slots of units looked up that report in a retired one. Such a unit may have been enrolled again, perhaps in another shard. */
final class RetiredSlots {
    private final BitSet retired = new BitSet();
    private final Reminders reminders = new Reminders();

    void enrolled(Unit unit) {
        retired.set(unit.getSlot(), unit.getStanding() == Unit.Standing.RETIRED);
    }

    /** A unit that still has records hands them in first, in the slot whose commands they are of. */
    void heard(UnitLink link, ScannedReports batch, Roster roster, long nowMillis) {
        if (!retired.isEmpty()) {
            reminders.send(
                    link,
                    batch,
                    report -> retired.get(batch.slot(report)) && batch.records(report) == 0,
                    roster,
                    nowMillis);
        }
    }
}
