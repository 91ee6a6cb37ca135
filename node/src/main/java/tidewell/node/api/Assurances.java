package tidewell.node.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.node.peer.Calls;
import tidewell.node.pool.HostedPool;
import tidewell.node.pool.HostedPools;
import tidewell.protocol.Clock;

/** Asks a node for how long each of its pools may go without a proof or a warning. */
public final class Assurances {
    /** @param epochs by pool, one that a replica must know for its word to count. Nodes before 0.8.0 send none */
    private record Question(List<String> pools, @Nullable Map<String, Long> epochs) {}

    private record Accepted(long epoch, long untilMillis) {}

    /** In the order of the question, with 0 for each pool that has no timer there, or whose time has passed. */
    private record Reply(List<Long> leftMillis) {}

    private static final Calls.Kind<Question, Reply> ASSURED = new Calls.Kind<>("assured", Question.class, Reply.class);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final HostedPools pools;
    private final Calls calls;
    private final Clock clock;
    private final Map<String, Accepted> acceptedByPool = new ConcurrentHashMap<>();

    public Assurances(HostedPools pools, Calls calls, Clock clock) {
        this.clock = clock;
        this.pools = pools;
        this.calls = calls;
        calls.answer(ASSURED, question -> CompletableFuture.completedFuture(new Reply(leftMillis(question))));
    }

    /** This node has accepted a target. For a deadline a replica that lacks it assures nothing, though it may warn of an older one. */
    public void accepted(String pool, long epoch, int deadlineMillis) {
        acceptedByPool.put(pool, new Accepted(epoch, clock.nowMillis() + deadlineMillis));
    }

    private Question question(List<String> names) {
        long nowMillis = clock.nowMillis();
        var epochs = new HashMap<String, Long>();
        for (String name : names) {
            Accepted accepted = acceptedByPool.get(name);
            if (accepted != null && nowMillis < accepted.untilMillis()) {
                epochs.put(name, accepted.epoch());
            }
        }
        return new Question(names, epochs);
    }

    /** Leaves out each pool that has no timer here, or whose time has passed. */
    Map<String, Long> here(List<String> names) {
        return byPool(names, leftMillis(question(names)));
    }

    private List<Long> leftMillis(Question question) {
        Map<String, Long> epochs = Objects.requireNonNullElse(question.epochs(), Map.of());
        var all = new ArrayList<Long>(question.pools().size());
        for (String name : question.pools()) {
            NoticeWatchdog timer =
                    pools.find(name).flatMap(HostedPool::watchdog).orElse(null);
            all.add(
                    timer == null || !timer.knows(epochs.getOrDefault(name, 0L))
                            ? 0
                            : Math.max(0, timer.assuredUntilMillis() - clock.nowMillis()));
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
        return calls.ask(node, ASSURED, question(names), PATIENCE)
                .thenApply(reply -> byPool(names, reply.leftMillis()));
    }
}
