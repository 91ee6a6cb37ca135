package tidewell.gateway;

import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.MakerFile;
import tidewell.gateway.journal.SharedJournal;

/**
 * Says when a request may be made: within the rate, not before a Retry-After, and slowly after any pause. Only what fails for
 * different requests counts against the whole API.
 */
final class Throttle {
    /** @param failing it had failed before, by itself */
    record Request(long sentMillis, boolean reads, boolean ofOneBattery, boolean failing) {}

    /** So many failures in a row are an outage, in which one request at a time tries the API. One must be a reading's. */
    private static final int OUTAGE_FAILURES = 3;

    /** A client's rate is counted by the minute. A longer wait for one battery's request is likely that battery's own. */
    private static final long MOST_SHARED_WAIT_MILLIS = 60_000;

    /** Before another request shows whether such a wait is for all. */
    private static final long LEAST_TRIAL_WAIT_MILLIS = 5_000;

    private static final long LEAST_PAUSE_MILLIS = 500;
    private static final long MOST_PAUSE_MILLIS = 4_000;

    /** After a pause the rate rises from a tenth to all of it in this time. */
    private static final double RETURN_MILLIS = 10_000;

    private static final double LEAST_SHARE = 0.1;
    private static final double BURST_MILLIS = 200;
    private static final double MINUTE_MILLIS = 60_000;

    private final SharedJournal journal;
    private final boolean polls;
    private final int mostAtOnce;
    private final double perMilli;
    private final double burst;

    private double credit = 1;
    private long creditMillis;
    private long pausedUntilMillis = Long.MIN_VALUE / 2;
    private long returnedMillis = Long.MIN_VALUE / 2;
    private long pauseMillis = LEAST_PAUSE_MILLIS;

    /** When the last request left that the API has answered, and the failures of those that left after it. */
    private long answeredMillis = Long.MIN_VALUE;

    private long trialWaitMillis = LEAST_TRIAL_WAIT_MILLIS;
    private int failures;
    private boolean readingFailed;
    private int inFlight;

    Throttle(MakerFile maker, SharedJournal journal, long nowMillis) {
        this.journal = journal;
        polls = maker.read().polls();
        mostAtOnce = maker.settings().requestsAtOnce();
        int perMinute = maker.settings().requestsPerMinute();
        // The burst is part of the budget, so that no minute has more.
        burst = Math.max(1, perMinute * BURST_MILLIS / MINUTE_MILLIS);
        perMilli = (perMinute - burst) / MINUTE_MILLIS;
        creditMillis = nowMillis;
        pause(journal.pausedForMillis(), nowMillis);
    }

    boolean allows(long nowMillis) {
        if (nowMillis < pausedUntilMillis) {
            return false;
        }
        double share = Math.clamp((double) (nowMillis - returnedMillis) / RETURN_MILLIS, LEAST_SHARE, 1);
        credit = Math.min(Math.max(1, share * burst), credit + share * perMilli * (double) (nowMillis - creditMillis));
        creditMillis = nowMillis;
        return credit >= 1 && inFlight < (isOut() ? 1 : mostAtOnce);
    }

    void sent() {
        credit--;
        inFlight++;
    }

    /** Says whether that ends an outage which had lasted for more than one try. */
    boolean answered(Request request, Answer answer, long nowMillis) {
        inFlight--;
        if (answer instanceof Answer.Wait waiting) {
            long millis = sharedMillis(request, waiting.millis());
            if (nowMillis + millis > Math.max(nowMillis, pausedUntilMillis)) {
                pause(millis, nowMillis);
                journal.keepPause(millis);
            }
            return false;
        } else if (answer instanceof Answer.Failed) {
            failed(request, nowMillis);
            return false;
        }
        boolean returns = pauseMillis > 2 * LEAST_PAUSE_MILLIS;
        returnedMillis = returns ? Math.max(returnedMillis, nowMillis) : returnedMillis;
        answeredMillis = Math.max(answeredMillis, request.sentMillis());
        trialWaitMillis = request.sentMillis() >= pausedUntilMillis ? LEAST_TRIAL_WAIT_MILLIS : trialWaitMillis;
        failures = 0;
        readingFailed = false;
        pauseMillis = LEAST_PAUSE_MILLIS;
        return returns;
    }

    private long sharedMillis(Request request, long waitMillis) {
        if (!request.ofOneBattery()) {
            return waitMillis;
        } else if (request.failing()) {
            return 0;
        } else if (waitMillis <= MOST_SHARED_WAIT_MILLIS) {
            return waitMillis;
        }
        long millis = Math.min(waitMillis, trialWaitMillis);
        // Those that were in flight together count as one.
        trialWaitMillis = request.sentMillis() >= pausedUntilMillis ? 2 * millis : trialWaitMillis;
        return millis;
    }

    private void failed(Request request, long nowMillis) {
        if (request.sentMillis() > answeredMillis && !request.failing()) {
            failures++;
            readingFailed |= request.reads();
        }
        if (isOut() && request.sentMillis() >= pausedUntilMillis) {
            pausedUntilMillis = nowMillis + pauseMillis;
            pauseMillis = Math.min(2 * pauseMillis, MOST_PAUSE_MILLIS);
        }
    }

    private void pause(long millis, long nowMillis) {
        if (millis > 0) {
            returnedMillis = pausedUntilMillis = nowMillis + millis;
        }
    }

    boolean isOut() {
        return failures >= OUTAGE_FAILURES && (readingFailed || !polls);
    }

    /** Whether a write may be expected to leave by then. */
    boolean isOpenBy(long millis) {
        return !isOut() && pausedUntilMillis < millis;
    }
}
