package tidewell.node.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.overload.PoolTriage;

/**
 * Slows a client that sends a target again as soon as it is turned away, where the cause is a lack of processor: each try
 * adds to that. The first answer of each node comes at once, so the client soon finds one that can serve it. Any thread may use
 * it. See journal/decisions/cheap-requests.md.
 */
final class RetryPace {
    /** Under the time after which a client may ask beside the first request, for which it needs another connection. */
    static final long REPEAT_MILLIS = 125;

    private final Map<String, Long> turnedAwaySeqs = new ConcurrentHashMap<>();

    /** How long after its request this answer is due. */
    long leastMillis(String pool, long seq, Answer answer, boolean starved) {
        String reason = switch (answer) {
            case Answer.Refused refused when refused.cause() == Answer.Cause.UNAVAILABLE -> refused.reason();
            case Answer.Unknown unknown -> unknown.reason();
            case Answer.Refused _, Answer.Accepted _ -> null;
        };
        if (reason == null || !(starved || reason.equals(PoolTriage.REFUSAL))) {
            return 0;
        }
        return Long.valueOf(seq).equals(turnedAwaySeqs.put(pool, seq)) ? REPEAT_MILLIS : 0;
    }
}
