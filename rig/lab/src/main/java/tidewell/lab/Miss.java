package tidewell.lab;

import tidewell.checker.PoolScore;
import tidewell.scenario.Event;

/** Why a target was not delivered. The first cause that fits is the one given. */
enum Miss {
    /** The pool had no coordinator until the next target was due. */
    NOT_ACCEPTED,
    /** The units that could be steered were not enough. */
    IMPOSSIBLE,
    /** Power was lost all at once while the target was in force, or too shortly before for any substitute to move. */
    SUDDEN_LOSS,
    /** Power that had been lost all at once was still being made up. */
    SLOW_COVER,
    /** The coordinator had just changed. */
    FAILOVER,
    /** Some other event on units had just begun or ended. */
    LINK_OR_REPORTS,
    /** Power kept to the corridor, but did not reach the target in time. */
    TOO_SLOW,
    /** Power left the corridor with no event to blame. */
    STEERING;

    private static final double SUBSTITUTE_SECONDS = 0.7;
    private static final double AFTERMATH_SECONDS = 7;

    static Miss of(PoolCase pool, int target, PoolScore.Verdict verdict, boolean accepted) {
        if (!accepted || verdict.impossible()) {
            return accepted ? IMPOSSIBLE : NOT_ACCEPTED;
        }
        double dueSeconds = verdict.target().atSeconds() - pool.shiftSeconds();
        double nextSeconds = pool.targets()
                        .get(Math.min(target + 1, pool.targets().size() - 1))
                        .atSeconds()
                - pool.shiftSeconds();
        Miss miss = verdict.inCorridor() ? TOO_SLOW : STEERING;
        for (Event event : pool.events()) {
            boolean began = event.atSeconds() < nextSeconds && dueSeconds < event.atSeconds() + AFTERMATH_SECONDS;
            boolean ended = event.endSeconds() < nextSeconds && dueSeconds < event.endSeconds() + AFTERMATH_SECONDS;
            Miss cause = miss;
            if (event instanceof Event.OnUnits onUnits) {
                if (began && onUnits.fault().cutsPower()) {
                    cause = dueSeconds < event.atSeconds() + SUBSTITUTE_SECONDS ? SUDDEN_LOSS : SLOW_COVER;
                } else if (began || ended) {
                    cause = LINK_OR_REPORTS;
                }
            } else if (began) {
                cause = FAILOVER;
            }
            miss = cause.compareTo(miss) < 0 ? cause : miss;
        }
        return miss;
    }
}
