package tidewell.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tidewell.dispatch.shares.ShardTable;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Share;

/**
 * Holds back "accepted" until a target's setpoints are durable too: until every shard has committed its split, or the
 * log has a notice for those in doubt. It also sees to it that the splits sum to the target, or that the operator is told.
 */
final class Acceptance {
    /** From a target's due time. It lets a shard change its leader, and the answer still comes before the next target. */
    private static final int START_BY_MILLIS = 1_500;

    /** However late the pool's own commit was, the shards get this long, and a round trip for each step. */
    private static final int LEAST_WAIT_MILLIS = 400;

    private static final int ROUND_TRIPS = 2;

    /** More than the targets that the settings allow within one deadline. */
    private static final int MAX_REMEMBERED = 2_048;

    private static final int UNKNOWN_SHARD = Integer.MAX_VALUE;

    private record Waiting(Attempt attempt, Answer answer) {}

    private record Open(Allocation first, long startByMillis, long dropMillis, List<Waiting> waiting) {}

    private final Surroundings world;
    private final PoolState state;
    private final ShardTable shards;
    private final Notices notices;
    private final NavigableMap<Long, Open> openByEpoch = new TreeMap<>();
    private final NavigableSet<Long> settled = new TreeSet<>();

    Acceptance(Surroundings world, PoolState state, ShardTable shards, Notices notices) {
        this.world = world;
        this.state = state;
        this.shards = shards;
        this.notices = notices;
    }

    /** On every replica, so that a successor answers a retry by the same rule. */
    void committed(Allocation allocation, int roundTripMillis) {
        if (allocation.getRevision() == 0 && allocation.getSetpoints().getSharesCount() > 0) {
            long nowMillis = world.nowMillis();
            long startByMillis = nowMillis
                    + Math.max(
                            START_BY_MILLIS - allocation.getAgeMs(), LEAST_WAIT_MILLIS + ROUND_TRIPS * roundTripMillis);
            long dropMillis = startByMillis + allocation.getDeadlineMs();
            openByEpoch.put(allocation.getEpoch(), new Open(allocation, startByMillis, dropMillis, new ArrayList<>()));
        } else if (allocation.getRevision() == 0 && state.settings().getShardsCount() > 0) {
            remember(allocation.getEpoch());
        }
    }

    void accept(Attempt attempt, Answer.Accepted answer) {
        long epoch = answer.epoch();
        if (state.settings().getShardsCount() > 0 && state.isRecent(epoch) && !settled.contains(epoch)) {
            openByEpoch.computeIfAbsent(epoch, _ -> unseen(epoch, attempt));
        }
        Open open = openByEpoch.get(epoch);
        if (open == null) {
            attempt.answer(answer);
        } else {
            open.waiting().add(new Waiting(attempt, answer));
        }
    }

    /** A target that reached this replica in a snapshot or from its disk, with no word of the shards that it went to. */
    private Open unseen(long epoch, Attempt attempt) {
        var first =
                Allocation.newBuilder().setEpoch(epoch).setSeq(attempt.seq()).setTargetW(attempt.targetWatts());
        first.getSetpointsBuilder().addSharesBuilder().setShard(UNKNOWN_SHARD).setWatts(attempt.targetWatts());
        long nowMillis = world.nowMillis();
        return new Open(first.build(), nowMillis, nowMillis + state.settings().getDeadlineMs(), new ArrayList<>());
    }

    void logged(Notice notice) {
        boolean warning = notice.getKind() == Notice.Kind.SHORT || notice.getKind() == Notice.Kind.UNCONFIRMED;
        if (warning && state.settings().getShardsCount() > 0) {
            remember(notice.getEpoch());
            Optional.ofNullable(openByEpoch.remove(notice.getEpoch())).ifPresent(Acceptance::release);
        }
    }

    /** After news from a shard, and at each tick. Only a coordinator's silence of a shard is worth a notice. */
    void review(boolean coordinating) {
        long nowMillis = world.nowMillis();
        openByEpoch.values().removeIf(open -> settle(open, coordinating, nowMillis));
    }

    private boolean settle(Open open, boolean coordinating, long nowMillis) {
        Allocation first = open.first();
        long allocatedWatts = first.getAllocatedW();
        long doubtfulWatts = 0;
        int late = 0;
        for (Share share : first.getSetpoints().getSharesList()) {
            OptionalLong started = shards.allocatedAtStart(share.getShard(), first.getEpoch());
            allocatedWatts += started.orElse(share.getAllocatedW()) - share.getAllocatedW();
            doubtfulWatts += started.isEmpty() ? share.getWatts() : 0;
            late += started.isEmpty() ? 1 : 0;
        }
        long restWatts = Aim.of(first).watts() - allocatedWatts;
        if (late == 0) {
            if (Math.abs(restWatts) >= Pools.bandWatts(state.settings(), first.getTargetW())) {
                warn(first, restWatts, "the setpoints of answering units do not sum to the target");
            }
            remember(first.getEpoch());
            release(open);
            return true;
        }
        if (coordinating && nowMillis >= open.startByMillis()) {
            warn(first, doubtfulWatts, "not every shard is known to have stored its setpoints in time");
        }
        if (!coordinating || nowMillis >= open.dropMillis()) {
            answer(
                    open,
                    waiting -> waiting.attempt()
                            .answer(new Answer.Unknown(
                                    "not every shard is known to have stored its setpoints: try again")));
        }
        return nowMillis >= open.dropMillis();
    }

    private void warn(Allocation first, long watts, String cause) {
        if (first.getKeptMs() == 0) {
            notices.raise(notices.draft(first.getEpoch(), Notice.Kind.UNCONFIRMED, watts, cause)
                    .setSeq(first.getSeq()));
        }
    }

    private void remember(long epoch) {
        settled.add(epoch);
        if (settled.size() > MAX_REMEMBERED) {
            settled.pollFirst();
        }
    }

    private static void release(Open open) {
        answer(open, waiting -> waiting.attempt().answer(waiting.answer()));
    }

    private static void answer(Open open, Consumer<Waiting> how) {
        open.waiting().forEach(how);
        open.waiting().clear();
    }
}
