package tidewell.dispatch.replay;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import tidewell.planner.Planner;
import tidewell.protocol.Aim;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadUnit;

/** Something that a planner is told, other than a report. They differ in what must outlast them. */
sealed interface PlannerInput {
    record Enrolled(PoolSettings settings, List<Unit> changed) implements PlannerInput {
        /** One more than its highest. */
        int slots() {
            return changed.stream().mapToInt(Unit::getSlot).max().orElse(-1) + 1;
        }
    }

    record Commanded(long stamp, Setpoints setpoints, long atMillis) implements PlannerInput {
        /** With the commands at these places, as far as a planner reads them. */
        Commanded only(IntPredicate wanted) {
            var kept = Setpoints.newBuilder().setFenceMs(setpoints.getFenceMs());
            for (int i = 0; i < setpoints.getSlotsCount(); i++) {
                if (wanted.test(i)) {
                    kept.addSlots(setpoints.getSlots(i))
                            .addWatts(setpoints.getWatts(i))
                            .addHoldMs(setpoints.getHoldMs(i));
                }
            }
            return new Commanded(stamp, kept.build(), atMillis);
        }
    }

    /** Of commands that were not seen to leave. */
    record Missed(Consumer<Planner> call) implements PlannerInput {}

    record Aimed(long epoch, Aim aim, long dueMillis) implements PlannerInput {}

    record GaveUpEarlierAims() implements PlannerInput {}

    /** It replaces the one before. */
    record Unread(Map<Integer, UnreadUnit> bySlot) implements PlannerInput {}

    /** Later reports make it needless. */
    record Passing(Consumer<Planner> call) implements PlannerInput {}

    default void tell(Planner planner) {
        switch (this) {
            case Enrolled(var settings, var changed) -> planner.enrol(settings, changed);
            case Commanded(long stamp, var setpoints, long atMillis) -> planner.commanded(stamp, setpoints, atMillis);
            case Missed(var call) -> call.accept(planner);
            case Aimed(long epoch, var aim, long dueMillis) -> planner.aim(epoch, aim, dueMillis);
            case GaveUpEarlierAims() -> planner.giveUpEarlierAims();
            case Unread(var bySlot) -> planner.loggedUnread(bySlot);
            case Passing(var call) -> call.accept(planner);
        }
    }
}
