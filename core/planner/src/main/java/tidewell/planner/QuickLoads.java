package tidewell.planner;

import java.util.List;
import tidewell.planner.estimate.KeptLoad;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.planner.model.InForce;

/** What may be in force on quick units: the commands within their holds, and the setpoints that their inverters may keep. */
final class QuickLoads {
    private QuickLoads() {}

    /** @param originMillis when the planner's time was 0 */
    static void add(
            List<TrackedUnit> units, InForce into, double nowSeconds, double listenedSeconds, long originMillis) {
        for (TrackedUnit unit : units) {
            boolean silent = !unit.isAnswering(listenedSeconds);
            double heldSeconds = unit.commands.allEndedSeconds(unit.link.fenceSeconds());
            if (nowSeconds < heldSeconds) {
                double sinceSeconds = unit.link.reportSeconds() - unit.response.deadSeconds();
                into.add(
                        unit.slot,
                        unit.commands.furthestWatts(1, sinceSeconds),
                        unit.commands.furthestWatts(-1, sinceSeconds),
                        originMillis + Math.round(heldSeconds * 1e3),
                        silent,
                        false);
            }
            if (unit.unasked.outlastsItsSlot()) {
                into.add(
                        unit.slot,
                        unit.unasked.doubtfulWatts(1),
                        unit.unasked.doubtfulWatts(-1),
                        Long.MAX_VALUE,
                        true,
                        false);
            }
            KeptLoad kept = unit.kept;
            if (kept != null && kept.isCounted()) {
                boolean lasts = nowSeconds < kept.forgottenSeconds();
                into.add(
                        unit.slot,
                        lasts ? kept.setpointWatts(1) : 0,
                        lasts ? kept.setpointWatts(-1) : 0,
                        originMillis + Math.round(kept.forgottenSeconds() * 1e3),
                        silent || kept.isUnread(),
                        kept.isUnfenced());
            }
        }
    }
}
