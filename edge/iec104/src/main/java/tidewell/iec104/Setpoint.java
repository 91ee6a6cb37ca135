package tidewell.iec104;

import java.util.Optional;
import java.util.function.Consumer;
import tidewell.dispatch.Answer;
import tidewell.dispatch.Offer;
import tidewell.protocol.Clock;
import tidewell.protocol.Loop;
import tidewell.protocol.log.PoolSettings;

/**
 * One setpoint on its way to becoming a target.
 *
 * <p>The protocol gives it no seq, so it takes the one after the pool's current seq. It may take one only until the
 * master's next setpoint can have been sent, which is a period after this one was. So a later setpoint, through any
 * node, gets the same seq or a higher one. On a tie one of the two is refused, and only the later may try again. Past
 * that time it may still follow a target that came over its own connection, since that cannot be a later one.
 */
final class Setpoint {
    static final long RETRY_MILLIS = 50;

    /** The rest of the period is allowed for jitter in the master's cycle. */
    private static final double WINDOW_SHARE_OF_PERIOD = 0.9;

    private final Session.Means means;
    private final Steering steering;
    private final Clock clock;
    private final Loop loop;
    private final String pool;
    private final long watts;
    private final long periodMillis;
    private final long readMillis;
    private final long takeSeqByMillis;
    private final long giveUpMillis;
    private final Consumer<Answer> done;
    private boolean withdrawn;
    private boolean answered;

    /** {@code sentAfterMillis} is the earliest that the master can have sent it. */
    Setpoint(
            Session.Means means,
            Steering steering,
            PoolSettings settings,
            long watts,
            long sentAfterMillis,
            Consumer<Answer> done) {
        this.means = means;
        this.steering = steering;
        periodMillis = settings.getPeriodMs();
        clock = means.clock();
        loop = means.loop();
        pool = settings.getName();
        this.watts = watts;
        this.done = done;
        readMillis = clock.nowMillis() - means.unreadMillis().getAsLong();
        takeSeqByMillis = sentAfterMillis + (long) (WINDOW_SHARE_OF_PERIOD * settings.getPeriodMs());
        giveUpMillis = readMillis + Math.min(settings.getPeriodMs(), settings.getDeadlineMs());
    }

    /** A newer setpoint has come, or the master has left. What was offered already may still be accepted. */
    void withdraw() {
        withdrawn = true;
    }

    boolean answered() {
        return answered;
    }

    void takeSeq() {
        means.whenDone(means.plant().lastTarget(pool), this::take);
    }

    private void take(Optional<Plant.LastTarget> last) {
        long nowMillis = clock.nowMillis();
        boolean mayBeOvertaken = last.filter(
                        target -> target.seq() != 0 && !steering.owns(target.seq()) && !isCopy(target))
                .isPresent();
        if (withdrawn || nowMillis >= (mayBeOvertaken ? takeSeqByMillis : giveUpMillis)) {
            finish(new Answer.Refused(
                    Answer.Cause.UNAVAILABLE, "it could not be placed before the next setpoint was due"));
        } else if (last.isPresent()) {
            offer(last.get().seq() + (isCopy(last.get()) ? 0 : 1));
        } else {
            loop.schedule(this::takeSeq, RETRY_MILLIS);
        }
    }

    /** A redundant master has sent this very setpoint through another connection too. Its seq is offered again. */
    private boolean isCopy(Plant.LastTarget last) {
        long earlierMillis = last.ageMillis() - (clock.nowMillis() - readMillis);
        return last.followed()
                && last.watts() == watts
                && !steering.owns(last.seq())
                && earlierMillis < periodMillis / 2;
    }

    private void offer(long seq) {
        means.whenDone(
                means.plant().offer(pool, new Offer(seq, watts, clock.nowMillis() - readMillis)),
                answer -> answered(seq, answer));
    }

    private void finish(Answer answer) {
        answered = true;
        done.accept(answer);
    }

    private void answered(long seq, Answer answer) {
        var cause = answer instanceof Answer.Refused refused ? refused.cause() : Answer.Cause.UNAVAILABLE;
        if (answer instanceof Answer.Accepted
                || cause == Answer.Cause.INVALID
                || withdrawn
                || clock.nowMillis() >= giveUpMillis) {
            if (answer instanceof Answer.Accepted) {
                steering.accepted(seq);
            }
            finish(answer);
        } else if (cause == Answer.Cause.CONFLICT) {
            takeSeq();
        } else {
            loop.schedule(() -> offer(seq), RETRY_MILLIS);
        }
    }
}
