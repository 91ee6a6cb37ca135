package tidewell.dispatch;

import java.util.Optional;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.planner.Outlook;
import tidewell.planner.Standing;
import tidewell.protocol.Aim;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Allocation;

/**
 * Keeps judging the target in force, however old it is. One rule does it: no deadline passes without either a proof
 * that power was inside the corridor, or a warning. So a lapse is told in time, and told again while it lasts.
 */
final class LapseWatch {
    /** The coordinator's proofs spare the followers theirs. Each may take back the last, so none can wait long. */
    private static final int PROVED_EVERY_MILLIS = 500;
    /** After standing still past a deadline, a replica first reads what its peers have sent meanwhile. */
    private static final int CATCHING_UP_MILLIS = 500;

    /** The coordinator knows best, so its repeats go in time to be logged before the followers' are due. */
    private static final int HEAD_START_MILLIS = 300;

    /** A proof ends a warning if it has this long left, which is until the next is taken. */
    private static final int LASTING_MILLIS = 1_400;

    private final PoolState state;
    private final PoolPlanner planner;
    private final TargetInForce target;
    private final Notices notices;
    private final Watch watch;
    // The newest proofs, this replica's and the coordinator's. Each replaces the last, which late meters may disprove.
    private long provedMillis = Standing.NEVER;
    private long heardMillis = Standing.NEVER;
    /** Nothing before this time is this replica's to answer for. */
    private long watchingSinceMillis;

    private long askedMillis;
    private long tickedMillis;
    private long quietUntilMillis;

    LapseWatch(
            PoolState state, PoolPlanner planner, TargetInForce target, Notices notices, Watch watch, long nowMillis) {
        this.state = state;
        this.planner = planner;
        this.target = target;
        this.notices = notices;
        this.watch = watch;
        watchingSinceMillis = askedMillis = tickedMillis = quietUntilMillis = nowMillis;
    }

    /** The latest time at which power is proved to have been inside the corridor, or {@link Standing#NEVER}. */
    long insideMillis() {
        return Math.max(provedMillis, heardMillis);
    }

    /** The coordinator's proof. */
    void heard(long atMillis, long nowMillis) {
        heardMillis = atMillis;
        endWarning(atMillis, nowMillis);
    }

    private void endWarning(long atMillis, long nowMillis) {
        // Until a target's deadline, the corridor reaches back to the one before it.
        long ageThenMillis = target.leastAgeMillis(nowMillis) - (nowMillis - atMillis);
        int deadlineMillis = state.settings().getDeadlineMs();
        // A proof that is nearly too old would end a warning only for the next to begin.
        boolean lasting = nowMillis - atMillis <= Math.max(deadlineMillis / 2, deadlineMillis - LASTING_MILLIS)
                || atMillis - notices.warnedMillis() >= 2L * deadlineMillis;
        if (ageThenMillis >= deadlineMillis && lasting) {
            notices.kept(atMillis);
        }
    }

    /** @param leadMillis how long before a deadline its notice must be raised */
    void tick(long nowMillis, long leadMillis, Role role) {
        long sleptMillis = nowMillis - tickedMillis;
        tickedMillis = nowMillis;
        if (state.last().getEpoch() == 0
                || (target.hasRunOut(nowMillis) && state.last().getScheduledW() == 0)) {
            watchingSinceMillis = nowMillis;
            notices.targetRanOut();
            return;
        }
        if (leftMillis(nowMillis) < 0 && leftMillis(nowMillis - sleptMillis) >= 0) {
            quietUntilMillis = nowMillis + CATCHING_UP_MILLIS;
        }
        // However starved a replica is, it says no more than two things in a deadline.
        boolean ahead = role == Role.COORDINATOR
                && (notices.trouble().isPresent() || target.dueMillis().isEmpty());
        long lastCallMillis = Math.min(
                leadMillis + (ahead ? HEAD_START_MILLIS : 0), state.settings().getDeadlineMs() / 2);
        boolean lastCall = leftMillis(nowMillis) <= lastCallMillis && nowMillis >= quietUntilMillis;
        if (lastCall || (role == Role.COORDINATOR && nowMillis - askedMillis >= PROVED_EVERY_MILLIS)) {
            askedMillis = nowMillis;
            Outlook otherwise = ask(nowMillis, role);
            if (lastCall && isNegligible(otherwise, nowMillis)) {
                watchingSinceMillis = nowMillis;
                notices.targetRanOut();
            } else if (lastCall && leftMillis(nowMillis) <= lastCallMillis) {
                // A doubt is about the time that has passed, and the newest target may yet be proved.
                Allocation named = watch.oldestOpen()
                        .filter(_ -> otherwise instanceof Outlook.Unconfirmed)
                        .orElse(state.last());
                notices.raise(
                        Watch.warning(notices, named, otherwise, role).setRepeat(notices.nextRepeat(named.getEpoch())));
            }
        }
    }

    /** With no target, no operator is owed the narrow band of zero. A schedule that runs alone has a band of its own size. */
    private boolean isNegligible(Outlook outlook, long nowMillis) {
        long offWatts = switch (outlook) {
            case Outlook.Shortfall lack -> lack.missingWatts();
            case Outlook.Unconfirmed doubt -> doubt.doubtfulWatts();
            case Outlook.Open _, Outlook.Met _ -> 0;
        };
        return target.hasRunOut(nowMillis)
                && Math.abs(offWatts)
                        <= Math.ceil(
                                Pools.bandWatts(state.settings(), state.last().getScheduledW()));
    }

    private long leftMillis(long nowMillis) {
        long assuredMillis = Math.max(Math.max(insideMillis(), notices.warnedMillis()), watchingSinceMillis);
        return assuredMillis + state.settings().getDeadlineMs() - nowMillis;
    }

    private Outlook ask(long nowMillis, Role role) {
        Allocation last = state.last();
        if (target.dueMillis().isEmpty()) {

            return role == Role.COORDINATOR
                    ? new Outlook.Shortfall(Aim.of(last).watts(), TargetInForce.AGE_UNKNOWN)
                    : new Outlook.Unconfirmed(
                            Aim.of(last).watts(), "this node has restarted, and cannot judge the target");
        }
        Optional<Outlook> cut = TargetInForce.beyondAward(last);
        if (cut.isPresent()) {
            return cut.get();
        }
        Standing standing = planner.standing(nowMillis);
        if (standing.insideMillis() != Standing.NEVER) {
            provedMillis = standing.insideMillis();
            endWarning(provedMillis, nowMillis);
        }
        return role.temper(standing.otherwise());
    }
}
