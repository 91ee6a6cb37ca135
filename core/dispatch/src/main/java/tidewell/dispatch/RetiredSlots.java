package tidewell.dispatch;

import java.util.BitSet;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Hello;

/**
 * Has the slots of units looked up that report in a retired one. Such a unit may have been enrolled again, perhaps in
 * another shard, and nothing else would make a client that stays linked say Hello.
 */
final class RetiredSlots {
    private static final long ASK_AGAIN_MILLIS = 5_000;

    /** The others have their turn with the next reports. */
    private static final int MAX_NAMES_AT_ONCE = 512;

    private final BitSet retired = new BitSet();
    private final BitSet asked = new BitSet();
    private long againFromMillis = Long.MIN_VALUE;

    void enrolled(Unit unit) {
        retired.set(unit.getSlot(), unit.getStanding() == Unit.Standing.RETIRED);
    }

    /** A unit that still has records hands them in first, in the slot whose commands they are of. */
    void heard(UnitLink link, ScannedReports batch, Roster roster, long nowMillis) {
        if (retired.isEmpty()) {
            return;
        }
        if (nowMillis >= againFromMillis) {
            againFromMillis = nowMillis + ASK_AGAIN_MILLIS;
            asked.clear();
        }
        var hello = Hello.newBuilder();
        for (int report = 0; report < batch.count() && hello.getUnitsCount() < MAX_NAMES_AT_ONCE; report++) {
            int slot = batch.slot(report);
            if (retired.get(slot) && !asked.get(slot) && batch.records(report) == 0) {
                asked.set(slot);
                hello.addUnits(roster.unit(slot).getName());
            }
        }
        if (hello.getUnitsCount() > 0) {
            link.greetAgain(hello.build());
        }
    }
}
