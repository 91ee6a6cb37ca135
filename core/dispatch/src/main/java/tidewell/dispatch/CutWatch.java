package tidewell.dispatch;

import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.planner.Outlook;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;

/**
 * A target that is cut to its award has its verdict at once, with the size of the cut. This judges the part that is
 * followed, from the last call on, and tells the whole lack if that part is missed too.
 */
final class CutWatch {
    private static final class Cut {
        Allocation newest;
        long lookMillis = Long.MIN_VALUE;

        /** Another replica had its last call, and knew more of that time. */
        boolean inherited;

        Cut(Allocation newest) {
            this.newest = newest;
        }
    }

    private final PoolState state;
    private final PoolPlanner planner;
    private final TargetInForce inForce;
    private final Notices notices;
    private final NavigableMap<Long, Cut> cuts = new TreeMap<>();

    CutWatch(PoolState state, PoolPlanner planner, TargetInForce inForce, Notices notices) {
        this.state = state;
        this.planner = planner;
        this.inForce = inForce;
        this.notices = notices;
    }

    void appended(Allocation allocation) {
        long epoch = allocation.getEpoch();
        // The planner judges an epoch by its newest aim, which in a ramp down is no part of the target.
        boolean ramps = allocation.hasRunOut()
                || allocation.getAgeMs() > state.settings().getKeepTargetMs();
        if (allocation.getRevision() == 0 || ramps) {
            cuts.remove(epoch);
        }
        boolean open = allocation.getKeptMs() == 0
                && !allocation.getOutdated()
                && !ramps
                && allocation.getAgeMs() < allocation.getDeadlineMs();
        if ((open && allocation.getBeyondAwardW() != 0) || cuts.containsKey(epoch)) {
            Allocation newest = allocation.toBuilder().clearSetpoints().build();
            cuts.computeIfAbsent(epoch, _ -> new Cut(newest)).newest = newest;
        }
        if (cuts.size() > Watch.MAX_WATCHED) {
            cuts.pollFirstEntry();
        }
    }

    /** @param leadMillis how long before a deadline its notice must be raised */
    void tick(long nowMillis, long leadMillis, Role role) {
        cuts.headMap(state.last().getEpoch(), true).values().removeIf(cut -> isOver(cut, nowMillis, leadMillis, role));
    }

    /** A follower only keeps it, in case it comes to coordinate. The operator has been warned. */
    private boolean isOver(Cut cut, long nowMillis, long leadMillis, Role role) {
        Allocation target = cut.newest;
        OptionalLong dueMillis = inForce.dueMillis(target.getEpoch());
        long lateMillis = nowMillis - dueMillis.orElse(-PeerClock.UNBOUNDED_MILLIS) - target.getDeadlineMs();
        if (lateMillis > Watch.METERS_AWAITED_MILLIS) {
            return true;
        }
        boolean lastCall = lateMillis >= -leadMillis - target.getOffBeatMs()
                || (target.getEpoch() == state.last().getEpoch() && inForce.hasRunOut(nowMillis + leadMillis));
        cut.inherited |= lastCall && !role.coordinates();
        if (!role.coordinates() || !lastCall || nowMillis < cut.lookMillis) {
            return false;
        }
        if (inForce.isAimedOtherwise(target)) {
            return false;
        }
        cut.lookMillis = nowMillis + Watch.LATE_LOOK_MILLIS;
        Outlook own = planner.outlook(target.getEpoch(), nowMillis, true);
        if (cut.inherited && own instanceof Outlook.Unconfirmed) {
            return false;
        }
        switch (role.temper(own)) {
            case Outlook.Shortfall lack ->
                tell(
                        target,
                        TargetInForce.beyondAward(state.settings(), target)
                                .map(beyond -> TargetInForce.withOwnLack(beyond, lack))
                                .orElse(lack));
            case Outlook.Unconfirmed doubt
            when !doubt.awaitingMeters() && isWorthTelling(target, doubt) ->
                tell(target, new Outlook.Unconfirmed(target.getBeyondAwardW() + doubt.doubtfulWatts(), doubt.cause()));
            default -> {}
        }
        return own instanceof Outlook.Met || own instanceof Outlook.Shortfall;
    }

    /** The verdict was an alarm already, so a doubt is news only if it adds to that one's size. */
    private boolean isWorthTelling(Allocation target, Outlook.Unconfirmed doubt) {
        long beyondWatts = target.getBeyondAwardW();
        return Math.abs(beyondWatts + doubt.doubtfulWatts()) - Math.abs(beyondWatts)
                > Pools.bandWatts(state.settings(), target.getTargetW());
    }

    private void tell(Allocation target, Outlook outlook) {
        notices.pass(Watch.warning(notices, target, outlook).setRepeat(Repeats.FINAL));
    }
}
