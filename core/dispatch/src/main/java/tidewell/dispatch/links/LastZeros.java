package tidewell.dispatch.links;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import tidewell.dispatch.state.Roster;
import tidewell.planner.model.Plan;
import tidewell.protocol.Commanding;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/**
 * What a unit delivers after its last setpoint is in no record, until another command makes one. So as a log comes to
 * rest, each unit that has had a load gets a last zero. Its record also shows which earlier commands never arrived.
 *
 * <p>No snapshot has this. A unit that misses its zero has that energy modelled, within the statement's bounds.
 */
public final class LastZeros {
    /** A hold is cut to end within the longest, counted from the start of its fence window and on a slow clock. */
    private static final int SLACK_MILLIS = 100;

    private final BitSet owed = new BitSet();
    /** A command without a pace would have its unit report as often as it can. */
    private int[] paceMillis = {};

    /** Takes every revision, on every replica. A shard's holds are cut by a whole grant, however little of it was left. */
    void committed(Allocation revision, int poolFenceMillis) {
        Setpoints commands = revision.getSetpoints();
        int longestMillis =
                Commanding.LONGEST_HOLD_MILLIS - Math.max(revision.getFenceMs(), poolFenceMillis) - SLACK_MILLIS;
        for (int i = 0; i < commands.getSlotsCount(); i++) {
            int slot = commands.getSlots(i);
            if (commands.getWatts(i) != 0) {
                owed.set(slot);
            } else if (commands.getHoldMs(i) >= longestMillis) {
                owed.clear(slot);
            }
            if (commands.getPaceMsCount() > 0) {
                paceMillis = slot < paceMillis.length ? paceMillis : Arrays.copyOf(paceMillis, 2 * slot + 1);
                paceMillis[slot] = commands.getPaceMs(i);
            }
        }
    }

    /** For a successor that finds its log at rest. A whole plan would give every unit a zero, and a record of it. */
    public Plan takeOrNothing(Roster roster) {
        return take(roster).orElseGet(() -> new Plan(Setpoints.getDefaultInstance(), 0, 0, 0));
    }

    /** For a leader at rest. They are given once. */
    public Optional<Plan> take(Roster roster) {
        var zeros = Setpoints.newBuilder();
        owed.stream()
                .filter(slot -> roster.unit(slot).getStanding() == Unit.Standing.ACTIVE)
                .forEach(slot -> {
                    zeros.addSlots(slot).addWatts(0).addHoldMs(Commanding.LONGEST_HOLD_MILLIS);
                    if (paceMillis.length > 0) {
                        zeros.addPaceMs(slot < paceMillis.length ? paceMillis[slot] : 0);
                    }
                });
        owed.clear();
        return Optional.of(new Plan(zeros.build(), 0, 0, 0)).filter(_ -> zeros.getSlotsCount() > 0);
    }
}
