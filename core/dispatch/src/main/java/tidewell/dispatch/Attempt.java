package tidewell.dispatch;

import java.util.function.Consumer;

/** An operator's attempt at a target, which is answered exactly once and in bounded time. */
final class Attempt {
    /** Longer than a fence wait, so that a target which arrives during a failover is held rather than refused. */
    static final int PATIENCE_MILLIS = 2_000;

    private final Offer offer;
    private final long arrivedMillis;
    private final Consumer<Answer> reply;
    private boolean answered;

    Attempt(Offer offer, long arrivedMillis, Consumer<Answer> reply) {
        this.offer = offer;
        this.arrivedMillis = arrivedMillis;
        this.reply = reply;
    }

    long seq() {
        return offer.seq();
    }

    long targetWatts() {
        return offer.targetWatts();
    }

    long dueMillis() {
        return arrivedMillis - ageOnArrivalMillis();
    }

    long ageOnArrivalMillis() {
        return Math.clamp(offer.ageMillis(), 0, Integer.MAX_VALUE);
    }

    boolean waitedTooLong(long nowMillis) {
        return nowMillis - arrivedMillis >= PATIENCE_MILLIS;
    }

    void answer(Answer answer) {
        if (!answered) {
            answered = true;
            reply.accept(answer);
        }
    }

    void refuseForWantOfCoordinator() {
        refuse(Answer.Cause.UNAVAILABLE, "this node cannot reach the pool's coordinator and majority now");
    }

    void refuse(Answer.Cause cause, String reason) {
        answer(new Answer.Refused(cause, reason));
    }
}
