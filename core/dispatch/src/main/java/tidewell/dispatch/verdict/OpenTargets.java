package tidewell.dispatch.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.fence.ClockPairs;
import tidewell.dispatch.fence.DueTime;
import tidewell.dispatch.fence.PeerTimeConverter;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.Assurance;
import tidewell.planner.verdict.Verdicts;
import tidewell.protocol.Aim;
import tidewell.protocol.Orders;
import tidewell.protocol.Pools;
import tidewell.protocol.TargetState;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;

/**
 * The targets that await their last word. Every replica lists each from the moment it reaches its log: for its node's
 * timer, and in case it comes to coordinate.
 */
public final class OpenTargets {
    /** How long after its due time a target's verdict waits for readings. */
    private static final int OPEN_MILLIS = 30_000;

    public static final int METERS_AWAITED_MILLIS = Verdicts.METERS_AWAITED_MILLIS;
    /** Twice the targets that the settings allow within one deadline. */
    private static final int MAX_OPEN = 4_096;

    /** A process that has just started has this long to learn the clock that dates an entry. */
    private static final int DATING_MILLIS = 250;

    /** Clocks drift apart by this in 10 s. */
    private static final int ALLOWED_DRIFT_MILLIS = 20;

    /** One target, by the log. */
    static final class Open {
        final Allocation first;
        final long token;
        final long arrivedMillis;
        DueTime due;
        /** How much older than it said the target may have been when it reached the first node. */
        long doubtMillis;
        /** The most that this can be, which it is if the operator has skipped no beat. */
        long behindMillis;
        /** The target before it shows that it is no older than that. */
        boolean timeConfirmed;
        /** The first revision that cut it to the award, if one has. The planner can then only prove the cut value. */
        Allocation cut;

        Allocation newest;
        /** No later proof would be of it: the pool has left it before its deadline, or units have changed their log. */
        boolean left;

        /** If that was after its deadline, the readings of its time still count while most are awaited. */
        boolean ranOut;

        /** This process has had its last call, as coordinator. */
        boolean judged;
        /** As the timer was last told. It changes no more once the target is committed and past its deadline. */
        NoticeWatchdog.@Nullable Owed owed;

        Open(Allocation first, long token, long arrivedMillis, DueTime due) {
            this.first = cut = newest = first.toBuilder().clearSetpoints().build();
            this.token = token;
            this.arrivedMillis = arrivedMillis;
            this.due = due;
            doubtMillis = behindMillis = first.getOffBeatMs();
        }

        long epoch() {
            return first.getEpoch();
        }

        boolean wasCut() {
            return cut.getBeyondAwardW() != 0;
        }

        long earliestDeadlineMillis(long nowMillis) {
            boolean dated = due.isDated() || nowMillis >= arrivedMillis + DATING_MILLIS;
            return (dated ? due.earliestMillis() : due.latestMillis())
                    - doubtMillis
                    + onASlowClock(first.getDeadlineMs());
        }

        long latestDeadlineMillis() {
            return due.latestMillis() + first.getDeadlineMs();
        }

        long closesMillis() {
            long readMillis = latestDeadlineMillis() + METERS_AWAITED_MILLIS;
            return ranOut ? readMillis : Math.max(due.latestMillis() + OPEN_MILLIS, readMillis);
        }

        void revised(Allocation revision, long nowMillis) {
            newest = revision.toBuilder().clearSetpoints().build();
            // A cut after the deadline says nothing of whether it was reached.
            boolean late = nowMillis >= latestDeadlineMillis();
            ranOut |= TargetState.of(revision).hasRunOut();
            left |= (ranOut && (!late || wasCut())) || (late && !wasCut() && revision.getBeyondAwardW() != 0);
            cut = wasCut() || left ? cut : newest;
        }
    }

    private final PoolState state;
    private final TargetInForce inForce;
    private final PeerTimeConverter peerTimes;
    private final NoticeOutlet outlet;
    private final NoticeWatchdog watchdog;
    private final NavigableMap<Long, Open> byEpoch = new TreeMap<>();
    /** The newest epochs that have reached this process as entries, and not from its disk or in a snapshot. */
    private final NavigableSet<Long> seen = new TreeSet<>();
    /** Epochs that the log leaves open, and of which this process knows no more. */
    private final NavigableSet<Long> orphans = new TreeSet<>();

    /** The open targets that were read from the disk. Only the timer takes them up, once a coordinator dates and lists them. */
    private final NavigableMap<Long, Open> readBack = new TreeMap<>();

    /** It may have been closed. */
    private @Nullable Open newest;

    private long owningShards;
    private Assurance lastHeard = Assurance.getDefaultInstance();

    public OpenTargets(
            PoolState state,
            TargetInForce inForce,
            PeerTimeConverter peerTimes,
            NoticeOutlet outlet,
            NoticeWatchdog watchdog) {
        this.state = state;
        this.inForce = inForce;
        this.peerTimes = peerTimes;
        this.outlet = outlet;
        this.watchdog = watchdog;
    }

    public void appended(Allocation entry, long token, long nowMillis) {
        Allocation allocation = Timeline.complete(entry, state.settings(), state.last());
        long epoch = allocation.getEpoch();
        // A replica that catches up gets targets near their deadline or past it. Later entries say which are settled.
        closeUnlisted(byEpoch, allocation);
        if (allocation.getRevision() > 0) {
            revised(allocation, nowMillis);
        } else {
            seen.add(epoch);
            // An entry that was overwritten may have had this epoch, and later ones.
            byEpoch.tailMap(epoch, true).clear();
            if (allocation.getKeptMs() == 0) {
                var target = new Open(allocation, token, nowMillis, peerTimes.of(allocation, nowMillis));
                doubtTheBunch(target);
                byEpoch.put(epoch, target);
            }
        }
        if (byEpoch.size() > MAX_OPEN) {
            orphans.add(byEpoch.pollFirstEntry().getKey());
        }
        if (seen.size() > MAX_OPEN) {
            seen.pollFirst();
        }
        brief(nowMillis);
    }

    public void readBack(Allocation allocation, long token, long nowMillis) {
        closeUnlisted(readBack, allocation);
        if (allocation.getRevision() == 0 && allocation.getKeptMs() == 0) {
            readBack.put(
                    allocation.getEpoch(), new Open(allocation, token, nowMillis, peerTimes.of(allocation, nowMillis)));
        }
    }

    private static void closeUnlisted(NavigableMap<Long, Open> targets, Allocation revision) {
        targets.headMap(revision.getEpoch(), revision.getRevision() > 0)
                .keySet()
                .retainAll(Set.copyOf(revision.getOpenEpochsList()));
    }

    /** A coordinator calls this before it aims its planner, since its revision may never reach the log. */
    public void revised(Allocation revision, long nowMillis) {
        Open open = byEpoch.get(revision.getEpoch());
        if (open != null) {
            open.revised(revision, nowMillis);
        }
    }

    /**
     * Targets that were held up come in a bunch, which makes up for the gap before it. Each was then due a period before the
     * next at the latest, however long it was held up.
     */
    private void doubtTheBunch(Open next) {
        Open before = newest;
        newest = next;
        if (before == null || before.epoch() != next.epoch() - 1 || !before.due.isDated() || !next.due.isDated()) {
            return;
        }
        int periodMillis = settings().getPeriodMs();
        long gapMillis = next.due.earliestMillis() - before.due.earliestMillis();
        boolean bunched = gapMillis < periodMillis / 2;
        next.behindMillis =
                Math.max(0, (bunched ? before.behindMillis : before.doubtMillis) + gapMillis - periodMillis);
        if (bunched) {
            next.doubtMillis = Math.max(next.doubtMillis, next.behindMillis % periodMillis);
        }
        next.timeConfirmed = gapMillis - next.doubtMillis < periodMillis * 3L / 2 && (before.timeConfirmed || !bunched);
        if (before.doubtMillis > 0) {
            before.doubtMillis = Math.max(before.doubtMillis, periodMillis - gapMillis);
        }
        long beatMillis = next.due.earliestMillis() - next.doubtMillis;
        for (Open each :
                bunched ? byEpoch.headMap(next.epoch(), false).reversed().values() : List.<Open>of()) {
            long heldMillis = each.due.earliestMillis() - (beatMillis - (next.epoch() - each.epoch()) * periodMillis);
            each.doubtMillis = Math.max(each.doubtMillis, Math.min(heldMillis, each.behindMillis));
        }
    }

    /** Tells the timer what is owed, by all that is known now of the log and of the peers' clocks. */
    public void brief(long nowMillis) {
        Allocation last = state.last();
        leaveThoseBeforeAHandover(nowMillis);
        var owed = new ArrayList<NoticeWatchdog.Owed>(byEpoch.size());
        for (Open open : byEpoch.values()) {
            if (open.owed == null || !open.owed.committed() || nowMillis <= open.owed.lastMillis()) {
                open.owed = owed(open, nowMillis);
            }
            owed.add(open.owed);
        }
        readBack.values().removeIf(open -> nowMillis > open.latestDeadlineMillis());
        for (Open open : readBack.values()) {
            NoticeWatchdog.Owed its = owed(open, nowMillis);
            if (open.due.isDated()
                    && nowMillis <= its.lastMillis()
                    && lastHeard.getOpenEpochsList().contains(open.epoch())) {
                owed.add(its);
            }
        }
        watchdog.expect(subject(last, state.seqOf(last.getEpoch()), OptionalLong.empty()), owed, deadlineMillis());
    }

    private NoticeWatchdog.Owed owed(Open open, long nowMillis) {
        if (nowMillis <= open.latestDeadlineMillis()) {
            open.due = open.due.narrowedBy(peerTimes.of(open.first, open.arrivedMillis));
        }
        boolean committed = open.epoch() <= state.last().getEpoch();
        return new NoticeWatchdog.Owed(
                subject(
                        open.first,
                        Orders.seqOf(open.first),
                        committed ? OptionalLong.empty() : OptionalLong.of(open.token)),
                open.earliestDeadlineMillis(nowMillis),
                open.latestDeadlineMillis(),
                open.closesMillis());
    }

    /**
     * A shard that has just taken units over counts them as having been at rest. That holds since their parent let them go,
     * which is longer ago than this, but not for all the time that a target stays open.
     */
    private void leaveThoseBeforeAHandover(long nowMillis) {
        long owning = 0;
        for (Shard shard : state.settings().getShardsList()) {
            owning += shard.getStage() == Shard.Stage.OWNING ? 1 : 0;
        }
        if (owning != owningShards) {
            byEpoch.values()
                    .forEach(open -> open.left |= nowMillis - open.due.earliestMillis() > METERS_AWAITED_MILLIS);
        }
        owningShards = owning;
    }

    /** No more readings will come to prove them. */
    public void leaveThosePastTheirDeadline(long nowMillis) {
        byEpoch.values().forEach(open -> open.left |= nowMillis > open.latestDeadlineMillis());
    }

    /** How soon a deadline may be over, on this process's clock. */
    public int deadlineMillis() {
        return onASlowClock(settings().getDeadlineMs());
    }

    /** The least that this process's clock advances in a deadline, but for what the lead of every notice allows for. */
    static int onASlowClock(int deadlineMillis) {
        return deadlineMillis - Math.max(0, (int) (deadlineMillis * ClockPairs.DRIFT) - ALLOWED_DRIFT_MILLIS);
    }

    /** The usual ones, for a replica that has not learned its pool's yet. */
    private PoolSettings settings() {
        return state.roster().defined() ? state.settings() : Pools.defaults("", 0);
    }

    private NoticeWatchdog.Subject subject(Allocation revision, OptionalLong seq, OptionalLong proposalToken) {
        return new NoticeWatchdog.Subject(
                revision.getEpoch(),
                seq,
                Aim.of(revision).watts(),
                inForce.dueMillis(revision.getEpoch()),
                proposalToken);
    }

    /** Oldest first. */
    Collection<Open> committed() {
        return byEpoch.headMap(state.last().getEpoch(), true).values();
    }

    boolean has(long epoch) {
        return byEpoch.containsKey(epoch);
    }

    /** Whether a coordinator is known to have had its last call. A notice before that says nothing of how it turned out. */
    boolean wasJudged(long epoch) {
        Open open = byEpoch.get(epoch);
        return epoch < state.last().getToldBelowEpoch() || (open != null && open.judged);
    }

    void close(long epoch) {
        byEpoch.remove(epoch);
    }

    /** A new coordinator answers for the targets that the log leaves open, unless it knows what became of them. */
    void takeOver() {
        Allocation last = state.last();
        Stream<Long> newest = last.getRevision() == 0 && last.getKeptMs() == 0 && last.getEpoch() > 0
                ? Stream.of(last.getEpoch())
                : Stream.of();
        Stream.concat(last.getOpenEpochsList().stream(), newest)
                // A predecessor may have listed a proposal that was lost.
                .filter(epoch -> epoch <= last.getEpoch() && !seen.contains(epoch) && !isSettled(epoch))
                .forEach(orphans::add);
    }

    /** Those that are committed. One that is removed from this is closed. */
    Collection<Long> orphans() {
        return orphans.headSet(state.last().getEpoch(), true);
    }

    /** A target counts as open until the log has its warnings. */
    List<Long> epochs() {
        var epochs = new LinkedHashSet<>(byEpoch.keySet());
        epochs.addAll(orphans);
        outlet.unlogged().forEach(warning -> epochs.add(warning.getEpoch()));
        return List.copyOf(epochs);
    }

    /** Lists them in a revision, so that they outlive every process that has seen them. */
    public void listIn(Allocation.Builder revision) {
        List<Long> open = epochs();
        long firstUntold = Stream.concat(
                        open.stream().filter(epoch -> !outlet.hasSpokenOf(epoch) || !wasJudged(epoch)),
                        outlet.unlogged().stream().map(Notice::getEpoch))
                .reduce(state.last().getEpoch() + 1, Math::min);
        revision.clearOpenEpochs()
                .addAllOpenEpochs(
                        open.stream().sorted(Comparator.reverseOrder()).toList())
                .setToldBelowEpoch(firstUntold);
    }

    public void heard(Assurance word) {
        lastHeard = word;
        byEpoch.keySet().removeIf(this::isSettled);
        orphans.removeIf(this::isSettled);
    }

    private boolean isSettled(long epoch) {
        return epoch <= lastHeard.getLastEpoch()
                && !lastHeard.getOpenEpochsList().contains(epoch);
    }
}
