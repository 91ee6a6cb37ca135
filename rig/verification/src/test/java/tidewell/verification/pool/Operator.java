package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.protocol.log.PoolSettings;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Timeline;

/** Sends a target each period and retries it anywhere. A second connection repeats, delays and contradicts them. */
final class Operator {
    private static final long RETRY_MILLIS = 300;

    private final Cluster<Host> cluster;
    private final Timeline timeline;
    private final Audit audit;
    private final PoolSettings pool;
    private final List<Target> sent = new ArrayList<>();
    private long acceptedSeq = -1;
    private long largestStepWatts = Long.MAX_VALUE / 4;
    private OptionalLong steadyWatts = OptionalLong.empty();
    private boolean stopped;

    Operator(Cluster<Host> cluster, Audit audit, PoolSettings pool) {
        this.cluster = cluster;
        this.audit = audit;
        this.pool = pool;
        timeline = cluster.timeline;
    }

    void start() {
        timeline.every(pool.getPeriodMs(), this::sendNext);
        timeline.every(timeline.spread(300, 5_000), this::meddle);
    }

    /** A signal like a grid's, in place of jumps across the whole range. */
    void moveBy(double shareOfSoldEachSecond) {
        largestStepWatts = (long) (shareOfSoldEachSecond * PoolWorld.POOL.getSoldW() * pool.getPeriodMs() / 1_000);
    }

    void keepAsking(long watts) {
        steadyWatts = OptionalLong.of(watts);
    }

    void stop() {
        stopped = true;
    }

    boolean acceptedSince(long trueMicros) {
        return acceptedSeq >= 0 && sent.get((int) acceptedSeq).dueMicros() >= trueMicros;
    }

    private void sendNext() {
        if (!stopped) {
            // One in twenty is more than the units have.
            long limitWatts = Math.min(pool.getSoldW(), PoolWorld.POOL.getSoldW()) * (timeline.chance(0.05) ? 4 : 1);
            long lastWatts = sent.isEmpty() ? 0 : sent.getLast().watts();
            long watts = Math.clamp(
                    timeline.random().nextLong(-limitWatts, limitWatts),
                    lastWatts - largestStepWatts,
                    lastWatts + largestStepWatts);
            sent.add(new Target(sent.size(), steadyWatts.orElse(watts), timeline.nowMicros()));
            audit.truth.due(sent.getLast());
            if (Math.abs(sent.getLast().watts()) <= PoolWorld.POOL.getSoldW()) {
                audit.count("targets that the units could meet");
            }
            insist(sent.getLast());
        }
    }

    private void insist(Target target) {
        if (!stopped && target.seq() > acceptedSeq && target.equals(sent.getLast())) {
            offer(target);
            timeline.after(RETRY_MILLIS, () -> insist(target));
        }
    }

    private void meddle() {
        if (!stopped && !sent.isEmpty()) {
            Target earlier = sent.get(sent.size() - (int) timeline.spread(1, sent.size()));
            long changeWatts = timeline.chance(0.3) ? 1_000 : 0;
            offer(new Target(earlier.seq(), earlier.watts() + changeWatts, earlier.dueMicros()));
        }
    }

    private void offer(Target target) {
        long offeredMicros = timeline.nowMicros();
        var offer = new Offer(target.seq(), target.watts(), (offeredMicros - target.dueMicros()) / 1_000);
        cluster.onLoop(timeline.anyOf(cluster.wanted()), replica -> {
            audit.offered(target, replica.life.trueMicros() - offeredMicros);
            replica.tenant.offer(offer, answer -> {
                audit.answered(target, replica.node, offeredMicros, answer);
                if (answer instanceof Answer.Accepted) {
                    acceptedSeq = Math.max(acceptedSeq, target.seq());
                }
            });
        });
    }
}
