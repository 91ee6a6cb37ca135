package tidewell.dispatch.verdict;

import java.util.Optional;
import tidewell.dispatch.host.Answer;
import tidewell.protocol.log.PoolSettings;

/** Whether targets keep coming to a coordinator, and it refuses them all. */
final class RefusalWatch {
    /** Two may be one mistake and its retry. */
    private static final int IN_A_ROW = 3;

    /** An operator that has sent nothing for the keep has stopped, and so has one that is silent for this long. */
    private static final int STOPPED_MILLIS = 60_000;

    private int count;
    private long firstMillis;
    private long lastMillis;
    private String lastReason = "";

    void answered(Answer answer, long nowMillis) {
        if (answer instanceof Answer.Refused refused && refused.cause() != Answer.Cause.OVERRIDDEN) {
            firstMillis = count == 0 ? nowMillis : firstMillis;
            count = Math.min(count + 1, IN_A_ROW);
            lastMillis = nowMillis;
            lastReason = refused.reason();
        } else if (answer instanceof Answer.Accepted accepted && !accepted.outdated()) {
            count = 0;
        }
    }

    /** Present once that has gone on for over a period, until one is accepted or the operator stops. */
    Optional<String> reason(PoolSettings pool, long nowMillis) {
        if (nowMillis - lastMillis
                > Math.max(2L * pool.getPeriodMs(), Math.min(pool.getKeepTargetMs(), STOPPED_MILLIS))) {
            count = 0;
        }
        return count == IN_A_ROW && lastMillis - firstMillis > pool.getPeriodMs() * 3L / 2
                ? Optional.of("every target is refused: " + lastReason)
                : Optional.empty();
    }
}
