package tidewell.drill.client;

import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import tidewell.drill.support.WallClock;

/**
 * With every replica of a pool gone, nobody is left to send a notice, so the operator raises its own. It does so only
 * while none of them answers for its status and all their streams are silent, and never because a notice is late.
 */
final class SilenceAlarm {
    private static final Duration LOOK_PERIOD = Duration.ofMillis(50);
    /** Power may leave the corridor only when the last holds end, so the alarm is raised again as a node's would be. */
    private static final long REPEAT_MICROS = 3_000_000;

    private static final long DEADLINE_MICROS = 4_000_000;
    /** A deadline's worth at the shortest period. */
    private static final int TARGETS_KEPT = 9;

    private record Accepted(long epoch, long dueMicros) {}

    private final ClusterWatch watch;
    private final Notices notices;
    private final Map<String, Deque<Accepted>> recent = new ConcurrentHashMap<>();

    SilenceAlarm(ClusterWatch watch, Notices notices) {
        this.watch = watch;
        this.notices = notices;
    }

    /** Targets of one pool come here in order, each once. */
    void accepted(DueTarget target, long epoch) {
        Deque<Accepted> targets = recent.computeIfAbsent(target.pool(), _ -> new ConcurrentLinkedDeque<>());
        targets.addLast(new Accepted(epoch, target.dueMicros()));
        if (targets.size() > TARGETS_KEPT) {
            targets.removeFirst();
        }
    }

    void keepWatch() throws InterruptedException {
        while (true) {
            recent.forEach(this::look);
            Thread.sleep(LOOK_PERIOD);
        }
    }

    private void look(String pool, Deque<Accepted> targets) {
        List<Integer> replicas = watch.replicas(pool);
        if (!replicas.isEmpty() && replicas.stream().allMatch(node -> notices.isSilent(node) && !watch.answers(node))) {
            long nowMicros = WallClock.nowMicros();
            for (Accepted target : targets) {
                if (target.equals(targets.peekLast()) || nowMicros < target.dueMicros + DEADLINE_MICROS) {
                    notices.doubt(pool, target.epoch, nowMicros / REPEAT_MICROS);
                }
            }
        }
    }
}
