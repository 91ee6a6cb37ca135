package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import tidewell.dispatch.shares.Aggregates;
import tidewell.dispatch.shares.RunDown;
import tidewell.dispatch.wire.GroupMessage;
import tidewell.dispatch.wire.ShardNews;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.dispatch.wire.Start;
import tidewell.planner.Planner;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.ClockEcho;

/**
 * A shard leader's news for its pool, for one term. It goes to every replica of the pool, so that a target still gets
 * its verdict when the coordinator is lost.
 */
final class ShardReporter {
    /** Every second tick. */
    private static final int SUMS_AFTER_MILLIS = 150;

    private static final int STATUS_AFTER_MILLIS = 950;

    /** Longer than the pool judges a target without renewing the grants. */
    private static final int PROVING_AFTER_GRANT_MILLIS = 20_000;

    /** The targets of a deadline, at the shortest period. */
    private static final int STARTS_REPEATED = 8;

    private record Echo(ClockEcho reading, long heardMillis) {}

    private final Parts parts;
    private final Surroundings world;
    private final Planner planner;
    private final Supplier<ShardStatus> status;
    private final RunDown runDown = new RunDown();
    private final Deque<Start> starts = new ArrayDeque<>();
    private final Map<Integer, Echo> echoByNode = new HashMap<>();
    private long sumsDueMillis;
    private long statusDueMillis;
    private long provingUntilMillis;

    ShardReporter(Parts parts, Planner planner, Supplier<ShardStatus> status) {
        this.parts = parts;
        this.world = parts.world();
        this.planner = planner;
        this.status = status;
        sumsDueMillis = statusDueMillis = provingUntilMillis = world.nowMillis();
    }

    void heard(int node, ClockEcho reading) {
        echoByNode.put(node, new Echo(reading, world.nowMillis()));
    }

    void granted() {
        provingUntilMillis = world.nowMillis() + PROVING_AFTER_GRANT_MILLIS;
    }

    /** The operator's answer waits for a revision 0, so that is told at once. */
    void committed(Allocation allocation) {
        runDown.commanded(Leases.planned(allocation.getSetpoints()), world.nowMillis());
        if (allocation.getRevision() == 0) {
            starts.addLast(Start.newBuilder()
                    .setEpoch(allocation.getEpoch())
                    .setAllocatedW(allocation.getAllocatedW())
                    .build());
            if (starts.size() > STARTS_REPEATED) {
                starts.removeFirst();
            }
            send(ShardNews.newBuilder());
        }
    }

    /** A shard that can commit nothing falls silent, so that the others cover for it. */
    void tick() {
        long nowMillis = world.nowMillis();
        if (nowMillis < sumsDueMillis
                || !parts.state().roster().defined()
                || !parts.peers().majorityInReach()
                || parts.ledger().refusal().isPresent()) {
            return;
        }
        sumsDueMillis = nowMillis + SUMS_AFTER_MILLIS;
        var news = ShardNews.newBuilder()
                .setSums(Aggregates.of(planner, nowMillis < provingUntilMillis, nowMillis)
                        .addAllRunDownW(runDown.watts(nowMillis)));
        if (nowMillis >= statusDueMillis) {
            statusDueMillis = nowMillis + STATUS_AFTER_MILLIS;
            news.setStatus(status.get());
        }
        send(news);
    }

    private void send(ShardNews.Builder news) {
        ClockEcho clock = world.readClock();
        news.setShard(parts.groups().shard())
                .setTerm(parts.log().term())
                .setClock(clock)
                .setAfterEpoch(parts.state().afterEpoch())
                .addAllStarts(starts);
        for (Layout.Holder replica : parts.groups().poolReplicas()) {
            Echo echo = echoByNode.get(replica.node());
            news.clearEcho().clearEchoHeldMs();
            if (echo != null) {
                news.setEcho(echo.reading())
                        .setEchoHeldMs(Math.clamp(clock.getClockMs() - echo.heardMillis(), 0, Integer.MAX_VALUE));
            }
            parts.groups()
                    .send(replica.node(), Shards.NONE, GroupMessage.newBuilder().setNews(news));
        }
    }
}
