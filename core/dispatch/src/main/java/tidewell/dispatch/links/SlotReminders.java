package tidewell.dispatch.links;

import java.util.BitSet;
import java.util.function.IntPredicate;
import tidewell.dispatch.host.UnitLink;
import tidewell.dispatch.state.Roster;
import tidewell.protocol.unit.Hello;

/** Has units told their slots unasked, each once in a while. Nothing else would make a client that stays linked say Hello. */
final class SlotReminders {
    static final long AGAIN_MILLIS = 5_000;

    /** The others have their turn with the next reports. */
    private static final int MAX_NAMES_AT_ONCE = 512;

    private final BitSet asked = new BitSet();
    private long againFromMillis = Long.MIN_VALUE;

    int keptBytes() {
        return asked.size() / Byte.SIZE;
    }

    /** @param needed for a report of the batch. It holds only for slots that the roster has */
    void send(UnitLink link, ScannedReports batch, IntPredicate needed, Roster roster, long nowMillis) {
        if (nowMillis >= againFromMillis) {
            againFromMillis = nowMillis + AGAIN_MILLIS;
            asked.clear();
        }
        var hello = Hello.newBuilder();
        for (int report = 0; report < batch.count() && hello.getUnitsCount() < MAX_NAMES_AT_ONCE; report++) {
            int slot = batch.slot(report);
            if (needed.test(report) && !asked.get(slot)) {
                asked.set(slot);
                hello.addUnits(roster.unit(slot).getName());
            }
        }
        if (hello.getUnitsCount() > 0) {
            link.greetAgain(hello.build());
        }
    }
}
