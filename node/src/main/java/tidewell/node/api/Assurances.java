package tidewell.node.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;

/** Asks a node for how long each of its pools may go without a proof or a warning. */
final class Assurances {
    private record Question(List<String> pools) {}

    private record Reply(Map<String, Long> leftMillisByPool) {}

    private static final Calls.Kind<Question, Reply> ASSURED = new Calls.Kind<>("assured", Question.class, Reply.class);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final HostedPools pools;
    private final Calls calls;
    private final Clock clock;

    Assurances(HostedPools pools, Calls calls, Clock clock) {
        this.clock = clock;
        this.pools = pools;
        this.calls = calls;
        calls.answer(ASSURED, question -> CompletableFuture.completedFuture(new Reply(here(question.pools()))));
    }

    /** Leaves out each pool that has no timer here, or whose time has passed. */
    Map<String, Long> here(List<String> names) {
        var leftMillisByPool = new HashMap<String, Long>();
        for (String name : names) {
            pools.find(name)
                    .flatMap(HostedPool::watchdog)
                    .map(watchdog -> watchdog.assuredUntilMillis() - clock.nowMillis())
                    .filter(millis -> millis > 0)
                    .ifPresent(millis -> leftMillisByPool.put(name, millis));
        }
        return leftMillisByPool;
    }

    CompletableFuture<Map<String, Long>> ask(int node, List<String> names) {
        return calls.ask(node, ASSURED, new Question(names), PATIENCE).thenApply(Reply::leftMillisByPool);
    }
}
