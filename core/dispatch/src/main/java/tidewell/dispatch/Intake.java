package tidewell.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import tidewell.dispatch.wire.AcceptedTarget;
import tidewell.protocol.ReplicatedLog;

/** The coordinator's waiting room: decides which attempts are new targets, and answers all the others. */
final class Intake {
    private static final int MAX_WAITING = 256;

    /** A target past this many times the sold power is a mistake of units, not a request. */
    private static final int MAX_TIMES_SOLD = 10;

    private final PoolState state;
    private final ReplicatedLog log;
    private final List<Attempt> waiting = new ArrayList<>();

    Intake(PoolState state, ReplicatedLog log) {
        this.state = state;
        this.log = log;
    }

    void add(Attempt attempt) {
        long soldWatts = state.settings().getSoldW();
        if (attempt.seq() < 0) {
            attempt.refuse(Answer.Cause.INVALID, "seq is negative: count up from 0 or 1");
        } else if (Math.abs((double) attempt.targetWatts()) > (double) MAX_TIMES_SOLD * soldWatts) {
            attempt.refuse(
                    Answer.Cause.INVALID,
                    String.format(
                            Locale.ROOT,
                            "target_kw is %.0f, over %d times the %.0f kW that the pool sold: send kilowatts, not watts",
                            attempt.targetWatts() / 1e3,
                            MAX_TIMES_SOLD,
                            soldWatts / 1e3));
        } else if (waiting.size() >= MAX_WAITING) {
            attempt.refuse(Answer.Cause.UNAVAILABLE, "too many targets are waiting for this pool: send fewer");
        } else {
            waiting.add(attempt);
            waiting.sort(Comparator.comparingLong(Attempt::seq));
        }
    }

    /** The oldest attempt that is a new target. No allocation may be in flight, or its seq would be missed. */
    Optional<Attempt> next() {
        while (!waiting.isEmpty()) {
            Attempt attempt = waiting.removeFirst();
            if (state.last().getEpoch() == 0 || attempt.seq() > state.last().getSeq()) {
                return Optional.of(attempt);
            }
            answerOld(attempt);
        }
        return Optional.empty();
    }

    boolean hasNewerThan(Attempt attempt) {
        return !waiting.isEmpty() && waiting.getLast().seq() > attempt.seq();
    }

    private void answerOld(Attempt attempt) {
        Optional<AcceptedTarget> earlier = state.accepted(attempt.seq());
        if (earlier.isEmpty()) {
            attempt.refuse(
                    Answer.Cause.CONFLICT,
                    "seq %d is outdated: the pool is at seq %d"
                            .formatted(attempt.seq(), state.last().getSeq()));
        } else if (earlier.get().getTargetW() != attempt.targetWatts()) {
            attempt.refuse(
                    Answer.Cause.CONFLICT,
                    "seq %d was accepted with another value: use a new seq".formatted(attempt.seq()));
        } else {
            // Even a true "accepted" must not come from a node that has been cut off.
            log.whenCurrent(current -> attempt.answer(
                    current
                            ? new Answer.Accepted(earlier.get().getEpoch())
                            : new Answer.Unknown("this node cannot reach the pool's majority: try another")));
        }
    }

    void refuse(Predicate<Attempt> which, String reason) {
        var refused = waiting.stream().filter(which).toList();
        waiting.removeAll(refused);
        refused.forEach(attempt -> attempt.refuse(Answer.Cause.UNAVAILABLE, reason));
    }
}
