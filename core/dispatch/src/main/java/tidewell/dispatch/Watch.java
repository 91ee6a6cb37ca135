package tidewell.dispatch;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.Outlook;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/**
 * Gives each target its verdict by its deadline. Every replica watches each target from the moment it reaches its log,
 * so a notice still goes out when the coordinator or the majority is lost.
 */
final class Watch {
    /** Twice the targets that the settings allow within one deadline. */
    private static final int MAX_WATCHED = 4_096;

    private static final int MAX_LOGGED_OPEN = 64;
    /** A process that has just started has this long to learn the clock that dates an entry. */
    private static final int DATING_MILLIS = 250;

    private static final String OUT_OF_TOUCH = "this node has lost touch with the pool's majority";

    private static final class Watched {
        final Allocation first;
        final long arrivedMillis;
        Due due;
        /** How much older than it said the target may have been when it reached the first node. */
        long doubtMillis;
        /** Set once a revision has cut the target to the award, after which the planner can only prove the cut value. */
        Optional<Outlook> cut;

        Watched(Allocation first, long arrivedMillis, Due due) {
            this.first = first.toBuilder().clearSetpoints().build();
            this.arrivedMillis = arrivedMillis;
            this.due = due;
            doubtMillis = first.getOffBeatMs();
            cut = TargetInForce.beyondAward(first);
        }
    }

    private final PoolState state;
    private final PoolPlanner planner;
    private final Notices notices;
    private final Dating dating;
    private final NavigableMap<Long, Watched> watched = new TreeMap<>();
    /** Epochs whose deadline passed while this replica stood still. Another has most likely judged them. */
    private final NavigableSet<Long> sleptThrough = new TreeSet<>();
    /** The newest epochs that have reached this process as entries, and not from its disk or in a snapshot. */
    private final NavigableSet<Long> seen = new TreeSet<>();

    private Verdicts lastHeard = Verdicts.getDefaultInstance();

    Watch(PoolState state, PoolPlanner planner, Notices notices, Dating dating) {
        this.state = state;
        this.planner = planner;
        this.notices = notices;
        this.dating = dating;
    }

    void appended(Allocation allocation, long nowMillis) {
        dropSettled(allocation);
        long epoch = allocation.getEpoch();
        if (allocation.getRevision() > 0) {
            Watched open = watched.get(epoch);
            if (open != null) {
                open.cut = open.cut.or(() -> TargetInForce.beyondAward(allocation));
            }
            return;
        }
        if (!seen.add(epoch)) {
            notices.overwritten(epoch, allocation.getSeq());
        }
        sleptThrough.remove(epoch);
        watched.remove(epoch);
        if (allocation.getKeptMs() == 0) {
            var target = new Watched(allocation, nowMillis, dating.of(allocation, nowMillis));
            doubtTheOneBefore(target);
            watched.put(epoch, target);
        }
        if (watched.size() > MAX_WATCHED) {
            sleptThrough.add(watched.pollFirstEntry().getKey());
        }
        if (seen.size() > MAX_WATCHED) {
            seen.pollFirst();
        }
    }

    /** A replica that catches up gets targets near their deadline or past it. Later entries say which are settled. */
    private void dropSettled(Allocation later) {
        if (later.getOpenEpochsCount() < MAX_LOGGED_OPEN) {
            watched.headMap(later.getEpoch(), later.getRevision() > 0).keySet().retainAll(later.getOpenEpochsList());
        }
    }

    /** One that came behind the beat was due a period before the next at the latest, however long it was held up. */
    private void doubtTheOneBefore(Watched next) {
        Watched before = watched.get(next.first.getEpoch() - 1);
        if (before != null && before.doubtMillis > 0 && next.due.isDated()) {
            long beatMillis = next.due.earliestMillis() - state.settings().getPeriodMs();
            before.doubtMillis = Math.max(before.doubtMillis, before.due.earliestMillis() - beatMillis);
        }
    }

    /** @param leadMillis how long before a deadline its notice must be raised */
    void tick(long nowMillis, long leadMillis, Role role) {
        watched.values().removeIf(target -> judge(target, nowMillis, isLastCall(target, nowMillis, leadMillis), role));
    }

    /** The pool is about to leave this target, so whatever is not shown by now never will be. */
    void close(long epoch, long nowMillis) {
        Watched target = watched.remove(epoch);
        if (target != null) {
            judge(target, nowMillis, true, Role.COORDINATOR);
        }
    }

    private boolean isLastCall(Watched target, long nowMillis, long leadMillis) {
        target.due = target.due.narrowedBy(dating.of(target.first, target.arrivedMillis));
        boolean dated = target.due.isDated() || nowMillis >= target.arrivedMillis + DATING_MILLIS;
        long dueMillis = dated ? target.due.earliestMillis() : target.due.latestMillis();
        return dueMillis - target.doubtMillis + target.first.getDeadlineMs() - nowMillis <= leadMillis;
    }

    /** Says whether the verdict is final. A follower leaves it to the coordinator until the last call. */
    private boolean judge(Watched target, long nowMillis, boolean lastCall, Role role) {
        Allocation first = target.first;
        boolean committed = first.getEpoch() <= state.last().getEpoch();
        if (first.getOutdated()) {
            if (committed || lastCall) {
                String cause = "a newer target came before this one's turn";
                warn(first, new Outlook.Shortfall(first.getTargetW(), cause), Role.FOLLOWER);
            }
            return committed || lastCall;
        }
        if (nowMillis > target.due.latestMillis() + first.getDeadlineMs()) {
            sleptThrough.add(first.getEpoch());
            return true;
        }
        if (!lastCall && !(role == Role.COORDINATOR && committed)) {
            return false;
        }
        if (role == Role.SKIMMING && notices.hasWarnedOf(first.getEpoch())) {
            return true;
        }
        Outlook outlook = committed
                ? target.cut.orElseGet(() -> role.temper(planner.outlook(first.getEpoch(), nowMillis, lastCall)))
                : new Outlook.Unconfirmed(first.getTargetW(), OUT_OF_TOUCH);
        return speak(first, outlook, lastCall, role);
    }

    private boolean speak(Allocation first, Outlook outlook, boolean lastCall, Role role) {
        if (outlook instanceof Outlook.Shortfall || outlook instanceof Outlook.Unconfirmed) {
            warn(first, outlook, role);
            return lastCall || outlook instanceof Outlook.Shortfall;
        }
        if (!fullyAllocated(first)) {
            String cause = "the setpoints of answering units do not sum to the target";
            warn(first, new Outlook.Unconfirmed(Aim.of(first).watts() - first.getAllocatedW(), cause), role);
        }
        if (outlook instanceof Outlook.Met) {
            notices.raise(notices.draft(first.getEpoch(), Notice.Kind.MET, 0, "the meters show the target to be met")
                    .setSeq(first.getSeq()));
            return true;
        }
        if (lastCall) {
            warn(first, outlook, role);
        }
        return lastCall;
    }

    private void warn(Allocation first, Outlook outlook, Role role) {
        notices.raise(warning(notices, first, outlook, role));
    }

    /** The notice for a target that the meters do not show to be met. */
    static Notice.Builder warning(Notices notices, Allocation target, Outlook outlook, Role role) {
        long epoch = target.getEpoch();
        var doubt = Notice.Kind.UNCONFIRMED;
        Notice.Builder notice = switch (outlook) {
            case Outlook.Shortfall(long watts, String cause) ->
                role == Role.CUT_OFF
                        ? notices.draft(epoch, doubt, watts, OUT_OF_TOUCH)
                        : notices.draft(epoch, Notice.Kind.SHORT, watts, cause);
            case Outlook.Unconfirmed(long watts, String cause) -> notices.draft(epoch, doubt, watts, cause);
            case Outlook.Open _, Outlook.Met _ ->
                notices.draft(epoch, doubt, Aim.of(target).watts(), "the meters have not shown the target to be met");
        };
        return target.getKeptMs() == 0 ? notice.setSeq(target.getSeq()) : notice;
    }

    /** A target that revision 0 did not give to answering units gets a notice, however it turns out. */
    private boolean fullyAllocated(Allocation first) {
        return Math.abs(Aim.of(first).watts() - first.getAllocatedW())
                < Pools.bandWatts(state.settings(), first.getTargetW());
    }

    /** The oldest committed target that still awaits its verdict. */
    Optional<Allocation> oldestOpen() {
        return Optional.ofNullable(watched.firstEntry())
                .filter(oldest -> oldest.getKey() <= state.last().getEpoch())
                .map(oldest -> oldest.getValue().first);
    }

    /** A new coordinator answers for the targets that the log leaves open, unless it knows what became of them. */
    void takeOver() {
        Allocation last = state.last();
        Stream<Long> newest = last.getRevision() == 0 && last.getKeptMs() == 0 && last.getEpoch() > 0
                ? Stream.of(last.getEpoch())
                : Stream.of();
        Stream.concat(last.getOpenEpochsList().stream(), newest)
                .filter(epoch -> !seen.contains(epoch) && !isSettled(epoch))
                .forEach(sleptThrough::add);
    }

    /** Called when this replica has just proved that it leads: nobody else will speak for these epochs now. */
    void ownUp() {
        var committed = sleptThrough.headSet(state.last().getEpoch(), true);
        committed.forEach(epoch -> notices.raise(
                notices.draft(epoch, Notice.Kind.UNCONFIRMED, 0, "no node was able to judge this target in time")));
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

    Verdicts.Builder verdicts() {
        return Verdicts.newBuilder()
                .setLastEpoch(state.last().getEpoch())
                .addAllOpenEpochs(openEpochs().toList())
                .addAllMet(notices.latelyMet());
    }

    void heard(Verdicts verdicts) {
        if (verdicts.getLastEpoch() > 0) {
            lastHeard = verdicts;
            verdicts.getMetList().forEach(met -> notices.raise(met.toBuilder()));
            watched.keySet().removeIf(this::isSettled);
            sleptThrough.removeIf(this::isSettled);
        }
    }

    private boolean isSettled(long epoch) {
        return epoch <= lastHeard.getLastEpoch()
                && !lastHeard.getOpenEpochsList().contains(epoch);
    }
}
