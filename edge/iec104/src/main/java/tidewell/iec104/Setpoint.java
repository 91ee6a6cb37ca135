package tidewell.iec104;

import java.util.OptionalLong;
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
 * node, gets the same seq or a higher one. On a tie one of the two is refused, and only the later may try again.
 */
final class Setpoint {
    static final long RETRY_MILLIS = 50;

    /** The rest of the period is allowed for jitter in the master's cycle. */
    private static final double WINDOW_SHARE_OF_PERIOD = 0.9;

    private final Plant plant;
    private final Clock clock;
    private final Loop loop;
    private final String pool;
    private final long watts;
    private final long readMillis;
    private final long takeSeqByMillis;
    private final long giveUpMillis;
    private final Consumer<Answer> done;
    private boolean withdrawn;

    /** {@code sentAfterMillis} is the earliest that the master can have sent it. */
    Setpoint(Session.Means means, PoolSettings settings, long watts, long sentAfterMillis, Consumer<Answer> done) {
        plant = means.plant();
        clock = means.clock();
        loop = means.loop();
        pool = settings.getName();
        this.watts = watts;
        this.done = done;
        readMillis = clock.nowMillis();
        takeSeqByMillis = sentAfterMillis + (long) (WINDOW_SHARE_OF_PERIOD * settings.getPeriodMs());
        giveUpMillis = readMillis + Math.min(settings.getPeriodMs(), settings.getDeadlineMs());
    }

    /** A newer setpoint has come, or the master has left. What was offered already may still be accepted. */
    void withdraw() {
        withdrawn = true;
    }

    void takeSeq() {
        var _ = plant.currentSeq(pool).thenAccept(seq -> loop.execute(() -> take(seq)));
    }

    private void take(OptionalLong seq) {
        if (withdrawn || clock.nowMillis() >= takeSeqByMillis) {
            done.accept(new Answer.Refused(
                    Answer.Cause.UNAVAILABLE, "it could not be placed before the next setpoint was due"));
        } else if (seq.isPresent()) {
            offer(seq.getAsLong() + 1);
        } else {
            loop.schedule(this::takeSeq, RETRY_MILLIS);
        }
    }

    private void offer(long seq) {
        var _ = plant.offer(pool, new Offer(seq, watts, clock.nowMillis() - readMillis))
                .thenAccept(answer -> loop.execute(() -> answered(seq, answer)));
    }

    private void answered(long seq, Answer answer) {
        var cause = answer instanceof Answer.Refused refused ? refused.cause() : Answer.Cause.UNAVAILABLE;
        if (answer instanceof Answer.Accepted
                || cause == Answer.Cause.INVALID
                || withdrawn
                || clock.nowMillis() >= giveUpMillis) {
            done.accept(answer);
        } else if (cause == Answer.Cause.CONFLICT) {
            takeSeq();
        } else {
            loop.schedule(() -> offer(seq), RETRY_MILLIS);
        }
    }
}
