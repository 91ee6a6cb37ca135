package tidewell.iec104;

import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.Answer;
import tidewell.dispatch.Offer;
import tidewell.protocol.log.PoolSettings;

/**
 * What one connection has done to one pool: its newest setpoint, and the target that it holds.
 *
 * <p>To hold is to repeat the pool's last target once it is a period old, under the next seq. That is whatever target
 * is last, through whichever node it came. So it never brings an older value back, and several connections that hold
 * together make one epoch.
 */
final class Steering {
    private final Session.Means means;
    private @Nullable Setpoint newest;

    /** The last target that is this connection's own setpoint, or a repeat of it. */
    private OptionalLong ownSeq = OptionalLong.empty();

    /** The last target that was in force during this connection. It is taken up again after an outage of the pool. */
    private OptionalLong heldSeq = OptionalLong.empty();

    private long nextLookMillis;
    private boolean looking;
    private boolean ended;

    Steering(Session.Means means) {
        this.means = means;
        nextLookMillis = means.clock().nowMillis();
    }

    void start(Setpoint setpoint) {
        Optional.ofNullable(newest).ifPresent(Setpoint::withdraw);
        newest = setpoint;
        setpoint.takeSeq();
    }

    void accepted(long seq) {
        ownSeq = OptionalLong.of(seq);
        heldSeq = ownSeq;
    }

    boolean owns(long seq) {
        return ownSeq.equals(OptionalLong.of(seq));
    }

    /** Data transfer has stopped. */
    void end() {
        ended = true;
        Optional.ofNullable(newest).ifPresent(Setpoint::withdraw);
    }

    void hold(PoolSettings pool) {
        if (!looking && means.clock().nowMillis() >= nextLookMillis && (newest == null || newest.answered())) {
            looking = true;
            means.whenDone(means.plant().lastTarget(pool.getName()), last -> {
                looking = false;
                last.filter(_ -> !ended).ifPresent(target -> renew(pool, target));
            });
        }
    }

    private void renew(PoolSettings pool, Plant.LastTarget last) {
        long nowMillis = means.clock().nowMillis();
        if (last.followed()) {
            heldSeq = OptionalLong.of(last.seq());
        }
        if (!heldSeq.equals(OptionalLong.of(last.seq()))) {
            nextLookMillis = nowMillis + pool.getPeriodMs();
        } else if (last.followed() && last.ageMillis() < pool.getPeriodMs()) {
            nextLookMillis = nowMillis + pool.getPeriodMs() - last.ageMillis();
        } else {
            looking = true;
            long seq = last.seq() + 1;
            means.whenDone(means.plant().offer(pool.getName(), new Offer(seq, last.watts(), 0)), answer -> {
                looking = false;
                if (answer instanceof Answer.Accepted && owns(last.seq())) {
                    accepted(seq);
                }
            });
        }
    }
}
