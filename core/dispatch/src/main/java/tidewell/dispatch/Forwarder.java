package tidewell.dispatch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import tidewell.dispatch.wire.Forward;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.Reply;
import tidewell.protocol.log.ClockEcho;

/** Carries targets from a follower to the coordinator, and the answers back. */
final class Forwarder {
    private static final int MAX_FORWARDED = 256;

    /** @param recalled a second try has gone to a successor */
    private record Forwarded(Attempt attempt, int coordinator, boolean recalled) {}

    private final Surroundings world;
    private final Dating dating;
    private final Map<Long, Forwarded> forwarded = new LinkedHashMap<>();

    /** Starts at random, so that a reply meant for an earlier process matches nothing. */
    private long nextId;

    Forwarder(Surroundings world, Dating dating) {
        this.dating = dating;
        this.world = world;
        nextId = world.processId() * 0x9E3779B97F4A7C15L;
    }

    void forward(Attempt attempt, int coordinator, Optional<ClockEcho> echo) {
        if (forwarded.size() >= MAX_FORWARDED) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "too many targets are waiting on this node: try another");
            return;
        }
        forwarded.put(nextId, new Forwarded(attempt, coordinator, false));
        ClockEcho clock = world.readClock();
        var forward = Forward.newBuilder()
                .setClock(clock)
                .setSentUs(world.clock().wallMicros())
                .setSlackMs(attempt.slackMillis())
                .setId(nextId++)
                .setSeq(attempt.seq())
                .setTargetW(attempt.targetWatts())
                .setReading(attempt.reading())
                .setLifeMs(attempt.lifeMillis())
                .setSetpointId(attempt.setpointId())
                .setAgeMs(clock.getClockMs() - attempt.dueMillis());
        echo.ifPresent(forward::setEcho);
        attempt.order().ifPresent(forward::setOrder);
        world.send(coordinator, PeerMessage.newBuilder().setForward(forward));
    }

    /** The coordinator's side: a forwarded target as an attempt whose answer goes back over the wire. */
    Optional<Attempt> received(int follower, Forward forward) {
        Consumer<Answer> reply = answer -> world.send(
                follower, PeerMessage.newBuilder().setReply(encode(answer).setId(forward.getId())));
        long nowMillis = world.nowMillis();
        if (forward.hasOrder()) {
            return Optional.of(new Attempt(forward.getOrder(), nowMillis, reply));
        }
        long transitMillis = nowMillis - dating.earliestSentMillis(forward);
        if (transitMillis > Integer.MAX_VALUE) {
            reply.accept(new Answer.Refused(
                    Answer.Cause.UNAVAILABLE, "the coordinator cannot tell how old the target is yet: try again"));
            return Optional.empty();
        }
        var offer = new Offer(
                        forward.getSeq(),
                        forward.getTargetW(),
                        forward.getAgeMs(),
                        forward.getSetpointId(),
                        forward.getSlackMs(),
                        forward.getReading(),
                        forward.getLifeMs())
                .afterWayOfAtMost(
                        transitMillis, forward.getSentUs(), world.clock().wallMicros());
        return Optional.of(new Attempt(offer, nowMillis, Math.max(0, transitMillis), reply));
    }

    void replied(Reply reply) {
        Forwarded waiting = forwarded.remove(reply.getId());
        if (waiting != null) {
            waiting.attempt().answer(decode(reply));
        }
    }

    boolean isIdle() {
        return forwarded.isEmpty();
    }

    /** Gives up on targets whose answer is overdue by more than this. */
    void expire(int graceMillis) {
        remove(waiting -> waiting.attempt().waitedTooLong(world.nowMillis() - graceMillis))
                .forEach(Forwarder::giveUp);
    }

    void abandon() {
        remove(_ -> true).forEach(Forwarder::giveUp);
    }

    /** Second tries of the targets that went to another node than this one. One that has handed over may still accept the first. */
    List<Attempt> recall(int coordinator) {
        var seconds = new ArrayList<Attempt>();
        forwarded.replaceAll((_, waiting) -> {
            if (waiting.recalled() || waiting.coordinator() == coordinator) {
                return waiting;
            }
            List<Attempt> tries = waiting.attempt().split();
            seconds.add(tries.getLast());
            return new Forwarded(tries.getFirst(), waiting.coordinator(), true);
        });
        return seconds;
    }

    /** Gives up the first tries that went to such a node. */
    void abandonRecalled(IntPredicate gone) {
        remove(waiting -> waiting.recalled() && gone.test(waiting.coordinator()))
                .forEach(Forwarder::giveUp);
    }

    private List<Forwarded> remove(Predicate<Forwarded> which) {
        List<Forwarded> removed = forwarded.values().stream().filter(which).toList();
        forwarded.values().removeAll(removed);
        return removed;
    }

    private static void giveUp(Forwarded waiting) {
        waiting.attempt()
                .answer(new Answer.Unknown(
                        "node " + waiting.coordinator() + " was given the target and has not answered"));
    }

    private static Reply.Builder encode(Answer answer) {
        var reply = Reply.newBuilder();
        return switch (answer) {
            case Answer.Accepted(long epoch, boolean outdated) ->
                reply.setOutcome(Reply.Outcome.ACCEPTED).setEpoch(epoch).setOutdated(outdated);
            case Answer.Unknown(String reason) ->
                reply.setOutcome(Reply.Outcome.UNKNOWN).setReason(reason);
            case Answer.Refused(Answer.Cause cause, String reason, OptionalLong lastSeq) -> {
                lastSeq.ifPresent(reply::setLastSeq);
                yield reply.setOutcome(Reply.Outcome.valueOf(cause.name())).setReason(reason);
            }
        };
    }

    private static Answer decode(Reply reply) {
        return switch (reply.getOutcome()) {
            case ACCEPTED -> new Answer.Accepted(reply.getEpoch(), reply.getOutdated());
            case INVALID -> new Answer.Refused(Answer.Cause.INVALID, reply.getReason());
            case OVERRIDDEN -> new Answer.Refused(Answer.Cause.OVERRIDDEN, reply.getReason());
            case CONFLICT ->
                new Answer.Refused(
                        Answer.Cause.CONFLICT,
                        reply.getReason(),
                        reply.hasLastSeq() ? OptionalLong.of(reply.getLastSeq()) : OptionalLong.empty());
            // The wire may repeat a message, and a copy that came at a better moment may have been proposed.
            case UNAVAILABLE, UNKNOWN, UNRECOGNIZED -> new Answer.Unknown(reply.getReason());
        };
    }
}
