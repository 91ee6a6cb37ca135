package tidewell.dispatch;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.Outlook;
import tidewell.planner.Planner;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;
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

    /** A coordinator that hears this replica echoes a reading of its clock that is no older than this. */
    private static final int ECHO_AGE_MILLIS = 250;

    private static final int MAX_LOGGED_OPEN = 64;

    /**
     * The entry may have been long on its way, as in catching up. It was then due as early as {@code earliestMillis}.
     */
    private record Watched(Allocation first, long dueMillis, long earliestMillis) {
        /**
         * One that came behind the beat was due a period before the next at the latest, however long it was held up.
         */
        Watched datedBy(long latestMillis) {
            return first.getOffBeatMs() == 0
                    ? this
                    : new Watched(first, Math.min(dueMillis, latestMillis), Math.min(earliestMillis, latestMillis));
        }
    }

    private final PoolState state;
    private final Planner planner;
    private final Notices notices;
    private final Tardiness tardiness = new Tardiness();
    private final NavigableMap<Long, Watched> watched = new TreeMap<>();

    /** Epochs whose deadline passed while this replica stood still. Another has most likely judged them. */
    private final NavigableSet<Long> sleptThrough = new TreeSet<>();

    /** The newest epochs that have reached this process as entries, and not from its disk or in a snapshot. */
    private final NavigableSet<Long> seen = new TreeSet<>();

    private Verdicts lastHeard = Verdicts.getDefaultInstance();

    Watch(PoolState state, Planner planner, Notices notices) {
        this.state = state;
        this.planner = planner;
        this.notices = notices;
    }

    /** {@code echo} is this process's own, which was read before the entry was proposed. */
    void appended(Allocation first, Optional<ClockEcho> echo, long nowMillis) {
        // However old a target may be, it gets a last call.
        int oldestMillis = first.getDeadlineMs() - LAST_CALL_LEAD_MILLIS;
        long dueMillis = nowMillis - Math.min((long) first.getAgeMs() + first.getOffBeatMs(), oldestMillis);
        long onTheWayMillis = echo.map(read -> Math.max(0, nowMillis - read.getClockMs() - ECHO_AGE_MILLIS))
                .orElse((long) oldestMillis);
        long beatBeforeMillis = nowMillis - first.getAgeMs() - state.settings().getPeriodMs();
        watched.computeIfPresent(
                first.getEpoch() - 1,
                (_, before) -> before.datedBy(Math.max(beatBeforeMillis, nowMillis - oldestMillis)));
        if (!seen.add(first.getEpoch())) {
            notices.forget(first.getEpoch());
        }
        sleptThrough.remove(first.getEpoch());
        watched.put(
                first.getEpoch(),
                new Watched(first.toBuilder().clearSetpoints().build(), dueMillis, dueMillis - onTheWayMillis));
        if (watched.size() > MAX_WATCHED) {
            watched.pollFirstEntry();
        }
        if (seen.size() > MAX_WATCHED) {
            seen.pollFirst();
        }
    }

    /**
     * @param plannedMillis when this tick should have run
     * @param led another replica coordinates, which knows better when its targets were due
     */
    void tick(long nowMillis, long plannedMillis, boolean leading, boolean led, boolean inTouch) {
        tardiness.ticked(nowMillis - plannedMillis);
        long leadMillis = LAST_CALL_LEAD_MILLIS + tardiness.allowanceMillis();
        watched.values().removeIf(target -> {
            long dueMillis = led ? target.dueMillis() : target.earliestMillis();
            boolean lastCall = dueMillis + target.first().getDeadlineMs() - nowMillis <= leadMillis;
            return judge(target, nowMillis, lastCall, leading && inTouch, inTouch);
        });
    }

    /** Says whether the verdict is final. A follower leaves it to the coordinator until the last call. */
    private boolean judge(Watched target, long nowMillis, boolean lastCall, boolean coordinating, boolean inTouch) {
        Allocation first = target.first();
        long epoch = first.getEpoch();
        boolean committed = epoch <= state.last().getEpoch();
        if (first.getOutdated()) {
            if (committed || lastCall) {
                notices.raise(
                        epoch, Notice.Kind.SHORT, first.getTargetW(), "a newer target came before this one's turn");
            }
            return committed || lastCall;
        }
        if (nowMillis > target.dueMillis() + first.getDeadlineMs()) {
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

    /** A new coordinator answers for the targets that the log leaves open, unless it knows what became of them. */
    void takeOver() {
        Allocation last = state.last();
        Stream.concat(last.getOpenEpochsList().stream(), Stream.of(last.getEpoch()))
                .filter(epoch -> !seen.contains(epoch) && !isSettled(epoch))
                .forEach(sleptThrough::add);
    }

    /** Called when this replica has just proved that it leads: nobody else will speak for these epochs now. */
    void ownUp() {
        var committed = sleptThrough.headSet(state.last().getEpoch(), true);
        committed.forEach(epoch -> unconfirmed(epoch, 0, "no node was able to judge this target in time"));
        committed.clear();
    }

    /** For the log, so that they outlive every process that has watched them. */
    List<Long> newestOpenEpochs() {
        return openEpochs()
                .distinct()
                .sorted(Comparator.reverseOrder())
                .limit(MAX_LOGGED_OPEN)
                .toList();
    }

    private Stream<Long> openEpochs() {
        return Stream.of(watched.keySet().stream(), sleptThrough.stream(), notices.unloggedEpochs())
                .flatMap(epochs -> epochs);
    }

    Verdicts verdicts() {
        return Verdicts.newBuilder()
                .setLastEpoch(state.last().getEpoch())
                .addAllOpenEpochs(openEpochs().toList())
                .build();
    }

    void heard(Verdicts verdicts) {
        if (verdicts.getLastEpoch() > 0) {
            lastHeard = verdicts;
            watched.keySet().removeIf(this::isSettled);
            sleptThrough.removeIf(this::isSettled);
        }
    }

    private boolean isSettled(long epoch) {
        return epoch <= lastHeard.getLastEpoch()
                && !lastHeard.getOpenEpochsList().contains(epoch);
    }

    private void unconfirmed(long epoch, long watts, String cause) {
        notices.raise(epoch, Notice.Kind.UNCONFIRMED, watts, cause);
    }
}
