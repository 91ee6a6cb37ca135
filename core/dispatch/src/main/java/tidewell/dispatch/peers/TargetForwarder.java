package tidewell.dispatch.peers;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import tidewell.dispatch.fence.PeerTimeConverter;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Attempt;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.wire.Forward;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.dispatch.wire.Reply;
import tidewell.protocol.log.ClockEcho;

/** Carries targets from a follower to the coordinator, and the answers back. */
public final class TargetForwarder {
    private static final int MAX_FORWARDED = 256;

    /** @param recalled a second try has gone to a successor */
    private record Forwarded(Attempt attempt, int coordinator, boolean recalled) {}

    private final ReplicaEnvironment environment;
    private final PeerTimeConverter peerTimes;
    private final Map<Long, Forwarded> forwarded = new LinkedHashMap<>();

    /** Starts at random, so that a reply meant for an earlier process matches nothing. */
    private long nextId;

    public TargetForwarder(ReplicaEnvironment environment, PeerTimeConverter peerTimes) {
        this.peerTimes = peerTimes;
        this.environment = environment;
        nextId = environment.processId() * 0x9E3779B97F4A7C15L;
    }

    public void forward(Attempt attempt, int coordinator, Optional<ClockEcho> echo) {
        if (forwarded.size() >= MAX_FORWARDED) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "too many targets are waiting on this node: try another");
            return;
        }
        forwarded.put(nextId, new Forwarded(attempt, coordinator, false));
        ClockEcho clock = environment.readClock();
        var forward = Forward.newBuilder()
                .setClock(clock)
                .setSentUs(environment.clock().wallMicros())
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
        environment.send(coordinator, PeerMessage.newBuilder().setForward(forward));
    }

    /** The coordinator's side: a forwarded target as an attempt whose answer goes back over the wire. */
    public Optional<Attempt> received(int follower, Forward forward) {
        Consumer<Answer> reply = answer -> environment.send(
                follower, PeerMessage.newBuilder().setReply(encode(answer).setId(forward.getId())));
        long nowMillis = environment.nowMillis();
        if (forward.hasOrder()) {
            return Optional.of(new Attempt(forward.getOrder(), nowMillis, reply));
        }
        long transitMillis = nowMillis - peerTimes.earliestSentMillis(forward);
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
                        transitMillis, forward.getSentUs(), environment.clock().wallMicros());
        return Optional.of(new Attempt(offer, nowMillis, Math.max(0, transitMillis), reply));
    }

    public void replied(Reply reply) {
        Forwarded waiting = forwarded.remove(reply.getId());
        if (waiting != null) {
            waiting.attempt().answer(decode(reply));
        }
    }

    public boolean isIdle() {
        return forwarded.isEmpty();
    }

    /** Gives up on targets whose answer is overdue by more than this. */
    public void expire(int graceMillis) {
        remove(waiting -> waiting.attempt().waitedTooLong(environment.nowMillis() - graceMillis))
                .forEach(TargetForwarder::giveUp);
    }

    public void abandon() {
        remove(_ -> true).forEach(TargetForwarder::giveUp);
    }

    /** Second tries of the targets that went to another node than this one. One that has handed over may still accept the first. */
    public List<Attempt> recall(int coordinator) {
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
    public void abandonRecalled(IntPredicate gone) {
        remove(waiting -> waiting.recalled() && gone.test(waiting.coordinator()))
                .forEach(TargetForwarder::giveUp);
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
