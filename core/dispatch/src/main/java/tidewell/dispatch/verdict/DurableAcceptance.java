package tidewell.dispatch.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.shares.ShardTable;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Share;

/**
 * Holds back "accepted" until a target's setpoints are durable too: until every shard that has a share has committed its
 * split. It also sees to it that the splits sum to the target, or that the operator is told.
 */
public final class DurableAcceptance {
    /** From a target's due time. It lets a shard change its leader, and the answer still comes before the next target. */
    private static final int START_BY_MILLIS = 1_500;

    /** However late the pool's own commit was, the shards get this long, and a round trip for each step. */
    private static final int LEAST_WAIT_MILLIS = 400;

    private static final int ROUND_TRIPS = 2;

    /** More than the targets that the settings allow within one deadline. */
    static final int MAX_OPEN = 2_048;

    private record Waiting(Attempt attempt, Answer.Accepted answer) {}

    /** An epoch of which some shard may have stored nothing. */
    private static final class Open {
        /** Empty if it reached this replica in a snapshot or from its disk. */
        final Optional<Allocation> first;

        final long startByMillis;
        final List<Waiting> waiting = new ArrayList<>();
        /** Those of its newest revision, which has none for a shard that is lost. */
        List<Share> shares = List.of();

        Open(Optional<Allocation> first, long startByMillis) {
            this.first = first;
            this.startByMillis = startByMillis;
        }
    }

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final ShardTable shards;
    private final Notices notices;
    private final NavigableMap<Long, Open> openByEpoch = new TreeMap<>();
    /** Epochs that all their shards have stored, until the log says so. */
    private final NavigableSet<Long> unlogged = new TreeSet<>();
    /** The newest epoch that all its shards have stored. */
    private long storedEpoch;

    public DurableAcceptance(ReplicaEnvironment environment, PoolState state, ShardTable shards, Notices notices) {
        this.environment = environment;
        this.state = state;
        this.shards = shards;
        this.notices = notices;
    }

    /** On every replica, so that a successor answers a retry by the same rule. */
    public void committed(Allocation allocation, int roundTripMillis) {
        allocation.getStoredEpochsList().forEach(unlogged::remove);
        long epoch = allocation.getEpoch();
        List<Share> shares = allocation.getSetpoints().getSharesList();
        if (epoch <= storedEpoch || allocation.getOutdated()) {
            return;
        }
        if (allocation.getRevision() == 0 && shares.isEmpty()) {
            storedEpoch = epoch;
        } else if (!shares.isEmpty()) {
            long startByMillis = environment.nowMillis()
                    + Math.max(
                            START_BY_MILLIS - allocation.getAgeMs(), LEAST_WAIT_MILLIS + ROUND_TRIPS * roundTripMillis);
            Optional<Allocation> first = Optional.of(allocation).filter(revision -> revision.getRevision() == 0);
            openByEpoch.computeIfAbsent(epoch, _ -> new Open(first, startByMillis)).shares = shares;
        }
        if (openByEpoch.size() > MAX_OPEN) {
            giveUp(openByEpoch.pollFirstEntry().getValue(), _ -> true);
        }
    }

    public void accept(Attempt attempt, Answer.Accepted answer) {
        long epoch = answer.epoch();
        // One that is still followed may have been carried on as an epoch that is stored.
        if (state.isStored(epoch) || unlogged.contains(epoch) || (!answer.outdated() && epoch <= storedEpoch)) {
            attempt.answer(answer);
        } else if (answer.outdated() && !openByEpoch.containsKey(epoch)) {
            attempt.answer(new Answer.Unknown(
                    "it is no longer followed, and not every shard is known to have stored it: send the next"));
        } else {
            openByEpoch
                    .computeIfAbsent(epoch, _ -> new Open(Optional.empty(), environment.nowMillis()))
                    .waiting
                    .add(new Waiting(attempt, answer));
        }
    }

    /** For the log, so that a retry gets its answer when every process that has heard the shards is gone. */
    public List<Long> unloggedStoredEpochs() {
        return List.copyOf(unlogged);
    }

    public void stop() {
        review(false);
        openByEpoch.values().forEach(open -> giveUp(open, _ -> true));
    }

    /**
     * After news from a shard, and at each tick. Only a coordinator's silence of a shard is worth a notice. One that has
     * handed over still gets the news, and so still answers.
     */
    public void review(boolean coordinating) {
        long nowMillis = environment.nowMillis();
        openByEpoch
                .reversed()
                .entrySet()
                .removeIf(open -> settle(open.getKey(), open.getValue(), coordinating, nowMillis));
    }

    private boolean settle(long epoch, Open open, boolean coordinating, long nowMillis) {
        List<Share> firstShares =
                open.first.map(first -> first.getSetpoints().getSharesList()).orElse(List.of());
        if (areStarted(firstShares, epoch)) {
            open.first.ifPresent(this::checkSum);
            return release(epoch, open);
        }
        boolean moved = areStarted(open.shares, epoch);
        boolean replaced = isReplaced(epoch, open, nowMillis);
        if (moved || replaced || (coordinating && nowMillis >= open.startByMillis)) {
            long doubtfulWatts = firstShares.stream()
                    .filter(share -> !isStarted(share, epoch))
                    .mapToLong(Share::getWatts)
                    .sum();
            open.first.filter(_ -> coordinating || moved).ifPresent(first -> warn(first, doubtfulWatts, coordinating));
        }
        if (moved) {
            return release(epoch, open);
        }
        giveUp(open, attempt -> replaced || attempt.isOverdue(nowMillis));
        return replaced;
    }

    /** Its grants have run out, so a shard that lacks it will never command it, and the pool follows a newer one. */
    private boolean isReplaced(long epoch, Open open, long nowMillis) {
        return epoch < storedEpoch
                && nowMillis >= open.startByMillis + state.settings().getDeadlineMs();
    }

    private boolean areStarted(List<Share> shares, long epoch) {
        return !shares.isEmpty() && shares.stream().allMatch(share -> isStarted(share, epoch));
    }

    private boolean isStarted(Share share, long epoch) {
        return shards.allocatedAtStart(share.getShard(), epoch).isPresent();
    }

    private void checkSum(Allocation first) {
        long restWatts = Aim.of(first).watts() - first.getAllocatedW();
        for (Share share : first.getSetpoints().getSharesList()) {
            restWatts -=
                    shards.allocatedAtStart(share.getShard(), first.getEpoch()).orElseThrow() - share.getAllocatedW();
        }
        if (first.getKeptMs() == 0 && Math.abs(restWatts) >= Pools.bandWatts(state.settings(), first.getTargetW())) {
            notices.tellOfSplits(first.getEpoch(), restWatts);
        }
    }

    /** Only the coordinator raises the pool's alarm, or each replica would give it an id of its own. */
    private void warn(Allocation first, long watts, boolean coordinating) {
        if (first.getKeptMs() != 0) {
            return;
        }
        String cause = "not every shard is known to have stored its setpoints in time";
        var notice = notices.draft(first.getEpoch(), Notice.Kind.UNCONFIRMED, watts, cause)
                .setRepeat(RepeatNumbers.FINAL);
        if (coordinating) {
            notices.raise(notice);
        } else {
            notices.tell(notice.build());
        }
    }

    private boolean release(long epoch, Open open) {
        storedEpoch = Math.max(storedEpoch, epoch);
        if (!state.isStored(epoch) && unlogged.add(epoch) && unlogged.size() > MAX_OPEN) {
            unlogged.pollFirst();
        }
        open.waiting.forEach(waiting -> waiting.attempt().answer(waiting.answer()));
        return true;
    }

    private static void giveUp(Open open, Predicate<Attempt> which) {
        var ended = open.waiting.stream()
                .filter(waiting -> which.test(waiting.attempt()))
                .toList();
        open.waiting.removeAll(ended);
        ended.forEach(waiting -> waiting.attempt()
                .answer(new Answer.Unknown("not every shard is known to have stored its setpoints: try again")));
    }
}
