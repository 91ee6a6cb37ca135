package tidewell.dispatch;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.Outlook;
import tidewell.planner.Planner;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/**
 * Makes sure that no target is missed in silence. Every replica watches each target from the moment it reaches its
 * log, so a notice still goes out when the coordinator or the majority is lost.
 */
final class Watch {
    /** The last call comes this long before the deadline: a tick, and the notice's way to the operator. */
    private static final int LAST_CALL_LEAD_MILLIS = 350;

    private static final int MAX_WATCHED = 1_024;
    private static final String OUT_OF_TOUCH = "this node has lost touch with the pool's majority";

    private record Watched(Allocation first, long dueMillis) {}

    private final PoolState state;
    private final Planner planner;
    private final Notices notices;
    private final NavigableMap<Long, Watched> watched = new TreeMap<>();

    /** Epochs whose deadline passed while this replica stood still. Another has most likely judged them. */
    private final NavigableSet<Long> sleptThrough = new TreeSet<>();

    /** The epochs that have reached this process one after the other, with no restart or snapshot between them. */
    private long oldestEpochSeen;

    private long newestEpochSeen;

    Watch(PoolState state, Planner planner, Notices notices) {
        this.state = state;
        this.planner = planner;
        this.notices = notices;
    }

    void appended(Allocation first, long nowMillis) {
        // However old a target may be, it gets a last call.
        int oldestMillis = first.getDeadlineMs() - LAST_CALL_LEAD_MILLIS;
        long dueMillis = nowMillis - Math.min((long) first.getAgeMs() + first.getOffBeatMs(), oldestMillis);
        if (first.getEpoch() <= newestEpochSeen) {
            notices.forget(first.getEpoch());
            sleptThrough.remove(first.getEpoch());
        } else if (first.getEpoch() > newestEpochSeen + 1) {
            oldestEpochSeen = first.getEpoch();
        }
        newestEpochSeen = Math.max(newestEpochSeen, first.getEpoch());
        watched.put(
                first.getEpoch(), new Watched(first.toBuilder().clearSetpoints().build(), dueMillis));
        if (watched.size() > MAX_WATCHED) {
            watched.pollFirstEntry();
        }
    }

    void tick(long nowMillis, boolean leading, boolean inTouch) {
        watched.values().removeIf(target -> judge(target, nowMillis, leading && inTouch, inTouch));
    }

    /** Says whether the verdict is final. A follower leaves it to the coordinator until the last call. */
    private boolean judge(Watched target, long nowMillis, boolean coordinating, boolean inTouch) {
        Allocation first = target.first();
        long epoch = first.getEpoch();
        long leftMillis = target.dueMillis() + first.getDeadlineMs() - nowMillis;
        boolean committed = epoch <= state.last().getEpoch();
        boolean lastCall = leftMillis <= LAST_CALL_LEAD_MILLIS;
        if (first.getOutdated()) {
            if (committed || lastCall) {
                notices.raise(
                        epoch, Notice.Kind.SHORT, first.getTargetW(), "a newer target came before this one's turn");
            }
            return committed || lastCall;
        }
        if (leftMillis < 0) {
            sleptThrough.add(epoch);
            return true;
        }
        if (!lastCall && !(coordinating && committed)) {
            return false;
        }
        Outlook outlook = committed
                ? planner.outlook(epoch, nowMillis, lastCall)
                : new Outlook.Unconfirmed(first.getTargetW(), OUT_OF_TOUCH);
        if (!inTouch && outlook instanceof Outlook.Shortfall lack) {
            // The units that this replica cannot hear may well be delivering under another coordinator.
            outlook = new Outlook.Unconfirmed(lack.missingWatts(), OUT_OF_TOUCH);
        }
        return speak(first, outlook, lastCall);
    }

    private boolean speak(Allocation first, Outlook outlook, boolean lastCall) {
        long epoch = first.getEpoch();
        if (outlook instanceof Outlook.Shortfall(long watts, String cause)) {
            notices.raise(epoch, Notice.Kind.SHORT, watts, cause);
            return true;
        }
        if (outlook instanceof Outlook.Unconfirmed(long watts, String cause)) {
            unconfirmed(epoch, watts, cause);
        } else if (!fullyAllocated(first)) {
            long restWatts = first.getTargetW() - first.getAllocatedW();
            unconfirmed(epoch, restWatts, "the setpoints of answering units do not sum to the target");
        } else if (lastCall && outlook instanceof Outlook.Open) {
            unconfirmed(epoch, first.getTargetW(), "the meters have not shown the target to be met");
        }
        return lastCall || outlook instanceof Outlook.Met;
    }

    /** A target that revision 0 did not give to answering units gets a notice, however it turns out. */
    private boolean fullyAllocated(Allocation first) {
        return Math.abs(first.getTargetW() - first.getAllocatedW())
                < Pools.bandWatts(state.settings(), first.getTargetW());
    }

    /** A new coordinator answers for targets that were open when it restarted, unless it has heard their verdicts. */
    void takeOver() {
        long lastEpoch = state.last().getEpoch();
        int openAtOnce = Math.ceilDiv(
                state.settings().getDeadlineMs(), Math.max(1, state.settings().getPeriodMs()));
        for (long epoch = Math.max(0, lastEpoch - openAtOnce) + 1; epoch <= lastEpoch; epoch++) {
            if (epoch < oldestEpochSeen || epoch > newestEpochSeen) {
                sleptThrough.add(epoch);
            }
        }
        newestEpochSeen = Math.max(newestEpochSeen, lastEpoch);
    }

    /** Called when this replica has just proved that it leads: nobody else will speak for these epochs now. */
    void ownUp() {
        var committed = sleptThrough.headSet(state.last().getEpoch(), true);
        committed.forEach(epoch -> unconfirmed(epoch, 0, "no node was able to judge this target in time"));
        committed.clear();
    }

    Verdicts verdicts() {
        var open = Stream.of(watched.keySet().stream(), sleptThrough.stream(), notices.unloggedEpochs())
                .flatMap(epochs -> epochs)
                .toList();
        return Verdicts.newBuilder()
                .setLastEpoch(state.last().getEpoch())
                .addAllOpenEpochs(open)
                .build();
    }

    void heard(Verdicts verdicts) {
        Predicate<Long> settled = epoch -> epoch <= verdicts.getLastEpoch()
                && !verdicts.getOpenEpochsList().contains(epoch);
        watched.keySet().removeIf(settled);
        sleptThrough.removeIf(settled);
    }

    private void unconfirmed(long epoch, long watts, String cause) {
        notices.raise(epoch, Notice.Kind.UNCONFIRMED, watts, cause);
    }
}
