package tidewell.node.api;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import tidewell.dispatch.host.Answer;

/**
 * Takes a target to the replicas of a pool that this node does not host. It asks one, and the next as soon as that one
 * is slow or cannot help. Asking twice is safe, because a pool accepts a seq once.
 */
final class Forwarding {
    static final long HEDGE_MILLIS = 250;
    static final Answer OUT_OF_REACH =
            new Answer.Refused(Answer.Cause.UNAVAILABLE, "this node cannot reach any replica of the pool");

    private Forwarding() {}

    /** Each future that {@code ask} gives must complete, with an answer, in bounded time. */
    static Answer ask(List<Integer> replicas, IntFunction<CompletableFuture<Answer>> ask) throws InterruptedException {
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        Answer outcome = OUT_OF_REACH;
        int asked = 0;
        int open = 0;
        boolean more = !replicas.isEmpty();
        while (more || open > 0) {
            if (more) {
                var _ = ask.apply(replicas.get(asked++)).thenAccept(answers::add);
                open++;
                more = asked < replicas.size();
            }
            Answer answer = more ? answers.poll(HEDGE_MILLIS, TimeUnit.MILLISECONDS) : answers.take();
            if (answer instanceof Answer.Accepted) {
                return answer;
            }
            if (answer != null) {
                open--;
                more &= !isFinal(answer);
                outcome = weightier(outcome, answer);
            }
        }
        return outcome;
    }

    private static boolean isFinal(Answer answer) {
        return answer instanceof Answer.Refused refused && refused.cause() != Answer.Cause.UNAVAILABLE;
    }

    /** "Refused" promises that nothing was proposed, so one attempt of unknown fate outweighs any refusal. */
    private static Answer weightier(Answer earlier, Answer later) {
        return earlier instanceof Answer.Unknown
                        || later.equals(OUT_OF_REACH)
                        || (isFinal(earlier) && later instanceof Answer.Refused)
                ? earlier
                : later;
    }
}
