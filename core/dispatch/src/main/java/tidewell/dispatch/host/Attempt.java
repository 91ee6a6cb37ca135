package tidewell.dispatch.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.PoolSettings;

/** An operator's attempt at a target, or the control room's at an order, which is answered exactly once and in bounded time. */
public final class Attempt {
    /** Two round trips between the most distant nodes, and a revision that is in the way. */
    public static final int PATIENCE_MILLIS = 2_400;

    /** Whatever it waits for. With a tick and the way out, the operator has its answer within 3 s. */
    public static final int LONGEST_MILLIS = 2_800;

    private final Offer offer;
    private final Optional<Order> order;
    private final long arrivedMillis;
    private final long transitMillis;
    private final Consumer<Answer> reply;
    private boolean answered;

    /** @param transitMillis the most that it can have spent on its way from another replica, beyond the offer's age */
    public Attempt(Offer offer, long arrivedMillis, long transitMillis, Consumer<Answer> reply) {
        this(offer, Optional.empty(), arrivedMillis, transitMillis, reply);
    }

    public Attempt(Order order, long arrivedMillis, Consumer<Answer> reply) {
        this(new Offer(0, 0, 0), Optional.of(order), arrivedMillis, 0, reply);
    }

    private Attempt(
            Offer offer, Optional<Order> order, long arrivedMillis, long transitMillis, Consumer<Answer> reply) {
        this.offer = offer;
        this.order = order;
        this.arrivedMillis = arrivedMillis;
        this.transitMillis = transitMillis;
        this.reply = reply;
    }

    /** If there is one, the seq and the target mean nothing. */
    public Optional<Order> order() {
        return order;
    }

    public long seq() {
        return offer.seq();
    }

    public long targetWatts() {
        return offer.targetWatts();
    }

    public long setpointId() {
        return offer.setpointId();
    }

    /** It came over IEC 104, so a station chose its seq. */
    public boolean isSetpoint() {
        return offer.setpointId() > Offer.UNKNOWN_ORIGIN;
    }

    /** The same attempt under a higher seq. */
    public Attempt leaping(long seqs) {
        return new Attempt(offer.withSeq(offer.seq() + seqs), arrivedMillis, transitMillis, this::answer);
    }

    /** The earliest that it can have been due. */
    public long dueMillis() {
        return arrivedMillis - ageOnArrivalMillis();
    }

    /** See {@link Offer}. */
    public long slackMillis() {
        return offer.slackMillis();
    }

    public long reading() {
        return offer.reading();
    }

    public int lifeMillis() {
        return offer.lifeMillis();
    }

    public boolean hasExpired(long nowMillis) {
        return lifeMillis() > 0 && nowMillis - dueMillis() >= lifeMillis();
    }

    public boolean wasMisread(PoolSettings current) {
        return offer.wasMisread(current);
    }

    public long latestDueMillis() {
        return dueMillis() + transitMillis;
    }

    public long ageOnArrivalMillis() {
        return Math.clamp(offer.ageMillis(), 0, Integer.MAX_VALUE) + transitMillis;
    }

    public boolean waitedTooLong(long nowMillis) {
        return nowMillis - arrivedMillis >= PATIENCE_MILLIS;
    }

    public boolean isOverdue(long nowMillis) {
        return nowMillis - arrivedMillis >= LONGEST_MILLIS;
    }

    /** Two tries, of which either may be accepted. One that found no coordinator ready waits for the other. Neither can refuse. */
    public List<Attempt> split() {
        var open = new AtomicInteger(2);
        Consumer<Answer> either = answer -> {
            boolean unjudged = answer instanceof Answer.Unknown
                    || (answer instanceof Answer.Refused refused && refused.cause() == Answer.Cause.UNAVAILABLE);
            if (!unjudged || open.decrementAndGet() == 0) {
                answer(answer instanceof Answer.Refused refused ? new Answer.Unknown(refused.reason()) : answer);
            }
        };
        return List.of(withReply(either), withReply(either));
    }

    /** The same attempt, whose answer is also shown to an observer. */
    public Attempt observedBy(Consumer<Answer> observer) {
        return withReply(observer.andThen(this::answer));
    }

    private Attempt withReply(Consumer<Answer> other) {
        return new Attempt(offer, order, arrivedMillis, transitMillis, other);
    }

    public void answer(Answer answer) {
        if (!answered) {
            answered = true;
            reply.accept(answer);
        }
    }

    /** Unless it has been answered. It may yet take effect. */
    public void giveUp() {
        answer(new Answer.Unknown("the pool has not stored the target in time: try again"));
    }

    public void refuseForWantOfCoordinator() {
        refuse(Answer.Cause.UNAVAILABLE, "this node cannot reach the pool's coordinator and majority now");
    }

    public void refuse(Answer.Cause cause, String reason) {
        answer(new Answer.Refused(cause, reason));
    }
}
