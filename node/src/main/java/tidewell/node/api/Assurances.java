package tidewell.node.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;

/** Asks a node for how long each of its pools may go without a proof or a warning. */
final class Assurances {
    private record Question(List<String> pools) {}

    /** In the order of the question, with 0 for each pool that has no timer there, or whose time has passed. */
    private record Reply(List<Long> leftMillis) {}

    private static final Calls.Kind<Question, Reply> ASSURED = new Calls.Kind<>("assured", Question.class, Reply.class);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final HostedPools pools;
    private final Calls calls;
    private final Clock clock;

    Assurances(HostedPools pools, Calls calls, Clock clock) {
        this.clock = clock;
        this.pools = pools;
        this.calls = calls;
        calls.answer(ASSURED, question -> CompletableFuture.completedFuture(new Reply(leftMillis(question.pools()))));
    }

    /** Leaves out each pool that has no timer here, or whose time has passed. */
    Map<String, Long> here(List<String> names) {
        return byPool(names, leftMillis(names));
    }

    private List<Long> leftMillis(List<String> names) {
        var all = new ArrayList<Long>(names.size());
        for (String name : names) {
            NoticeWatchdog timer =
                    pools.find(name).flatMap(HostedPool::watchdog).orElse(null);
            all.add(timer == null ? 0 : Math.max(0, timer.assuredUntilMillis() - clock.nowMillis()));
        }
        return all;
    }

    private static Map<String, Long> byPool(List<String> names, List<Long> leftMillis) {
        Map<String, Long> byPool = HashMap.newHashMap(names.size());
        for (int i = 0; i < names.size(); i++) {
            if (leftMillis.get(i) > 0) {
                byPool.put(names.get(i), leftMillis.get(i));
            }
        }
        return byPool;
    }

    CompletableFuture<Map<String, Long>> ask(int node, List<String> names) {
        return calls.ask(node, ASSURED, new Question(names), PATIENCE)
                .thenApply(reply -> byPool(names, reply.leftMillis()));
    }
}
