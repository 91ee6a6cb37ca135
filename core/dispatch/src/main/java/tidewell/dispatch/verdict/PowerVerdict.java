package tidewell.dispatch.verdict;

import java.util.Optional;
import java.util.OptionalLong;
import tidewell.dispatch.fence.PeerClock;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.AwaitedRestorations;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.planning.PoolRest;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.planning.UnfollowedPart;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.OpenTargets.Open;
import tidewell.dispatch.verdict.PoolJudge.Sitting;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.Aim;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/**
 * Whether power keeps to the corridor. Until the pool is at rest, no deadline passes without a proof of that or a
 * warning. While the estimate is off track there is an alarm, at rest too: at once, and again in each deadline.
 */
final class PowerVerdict {
    /** Each proof may take back the last, so none can wait long. */
    private static final int LOOK_EVERY_MILLIS = 500;
    /** Deadlines are not in step with the ticks, so an alarm is repeated a tick before the other nodes' timers would. */
    private static final int HEAD_START_MILLIS = 100;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final TargetInForce target;
    private final Notices notices;
    private final LoadShedder shedder;
    private final AwaitedRestorations restoration;
    private final OpenTargets open;
    private final ScheduleWatch schedule;
    /** What was assured before this term, or by the pool's rest. */
    private long givenUntilMillis;

    private long provedMillis = -PeerClock.UNBOUNDED_MILLIS;

    /** The newest proof that holds for the operator's own targets, and not only for the parts that were followed. */
    private long wholeMillis = -PeerClock.UNBOUNDED_MILLIS;

    private long cutMillis = -PeerClock.UNBOUNDED_MILLIS;
    private long followedMillis = -PeerClock.UNBOUNDED_MILLIS;
    private long lookMillis = Long.MIN_VALUE;

    private boolean onTrack = true;
    /** There are signs that power is outside the corridor now. They are newer than any proof. */
    private boolean astray;

    private boolean dark;
    private boolean wasAtRest;

    PowerVerdict(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            TargetInForce target,
            Notices notices,
            LoadShedder shedder,
            OpenTargets open,
            ScheduleWatch schedule,
            long assuredUntilMillis) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.target = target;
        this.notices = notices;
        this.shedder = shedder;
        this.open = open;
        this.schedule = schedule;
        restoration = notices.outlet().restoration();
        givenUntilMillis = assuredUntilMillis;
    }

    /** By the last look. */
    boolean isOnTrack() {
        return onTrack;
    }

    /** When the next proof or warning is owed at the latest. */
    long assuredUntilMillis() {
        long sinceMillis = Math.max(Math.min(wholeMillis, schedule.takenUpMillis()), notices.warnedMillis());
        return Math.max(givenUntilMillis, sinceMillis + state.settings().getDeadlineMs());
    }

    void judge(Sitting sitting) {
        long nowMillis = sitting.nowMillis();
        int deadlineMillis = open.deadlineMillis();
        followedMillis = target.isFollowed(nowMillis) ? nowMillis : followedMillis;
        // A keep that is lowered makes a target long over at once, and power still needs its time to fall.
        boolean atRest = nowMillis >= followedMillis + deadlineMillis && isAtRest(nowMillis);
        // A target that ends the rest has its own verdict to come. The schedule's step may be as old as the last tick.
        if (atRest || (wasAtRest && target.isFollowed(nowMillis))) {
            givenUntilMillis = nowMillis + deadlineMillis;
        }
        lookMillis = atRest == wasAtRest ? lookMillis : nowMillis;
        wasAtRest = atRest;
        // However starved a replica is, it says no more than two things in a deadline.
        long leadMillis = Math.min(sitting.leadMillis() + (onTrack ? 0 : HEAD_START_MILLIS), deadlineMillis / 2);
        if (nowMillis < lookMillis && nowMillis + leadMillis < assuredUntilMillis()) {
            return;
        }
        lookMillis = nowMillis + LOOK_EVERY_MILLIS;
        if (atRest) {
            judgeRest(sitting, leadMillis);
            return;
        }
        Outlook own = look(sitting);
        Optional<UnfollowedPart> cut = unfollowed(nowMillis);
        cutMillis = cut.isPresent() ? nowMillis + LOOK_EVERY_MILLIS : cutMillis;
        boolean ofTheWhole = provedMillis > cutMillis + deadlineMillis || !target.isAsked(nowMillis);
        wholeMillis = ofTheWhole ? provedMillis : Math.min(wholeMillis, provedMillis);
        Outlook whole = cut.map(part -> part.with(own)).orElse(own);
        onTrack = TargetVerdicts.isOnTrack(whole);
        if (!onTrack) {
            // The notices of a cut say nothing of a doubt about the rest.
            cut.flatMap(part -> part.withDoubt(own, Aim.of(state.last()).bandWatts(state.settings())))
                    .ifPresent(doubt -> alarm(doubt, nowMillis, leadMillis));
            alarm(whole, nowMillis, leadMillis);
        }
        if (nowMillis + leadMillis >= assuredUntilMillis()) {
            notices.raiseLater(warning(whole));
        } else if (onTrack
                && isSteadySince(provedMillis, nowMillis)
                && restoration.isOwedByProof(provedMillis, deadlineMillis, nowMillis)) {
            restored(state.last().getEpoch(), provedMillis);
        }
    }

    private void judgeRest(Sitting sitting, long leadMillis) {
        long nowMillis = sitting.nowMillis();
        Outlook tooSoon = Outlook.Unconfirmed.tooSoon(false);
        // A pool that never had an epoch has no load to leave behind.
        Optional<Outlook> unrest = (sitting.justWoken() ? Optional.of(tooSoon) : planner.unrest(nowMillis))
                .filter(outlook -> state.last().getEpoch() > 0 || !outlook.equals(tooSoon));
        dark = false;
        onTrack = unrest.isEmpty();
        unrest.ifPresentOrElse(outlook -> alarm(outlook, nowMillis, leadMillis), this::endWarnings);
    }

    /** An epoch that was carried on has no verdict to come, so a notice of it that awaits meters has its last word here. */
    private void endWarnings() {
        restoration
                .markedSince(Long.MIN_VALUE)
                .map(Notice::getEpoch)
                .filter(epoch -> !open.has(epoch) && !notices.outlet().hasFinished(epoch))
                .ifPresent(epoch -> notices.raise(notices.draft(
                        epoch, Notice.Kind.UNPROVED, 0, "the pool is at rest, and no more readings are awaited")));
        restoration.end();
    }

    /** It is told unless as much has been said within a deadline. */
    private void alarm(Outlook outlook, long nowMillis, long leadMillis) {
        Notice.Builder notice = warning(outlook);
        if (nowMillis + leadMillis >= notices.toldMillis(notice.getKind()) + open.deadlineMillis()) {
            notices.raiseLater(notice);
        }
        lookMillis = Math.min(lookMillis, notices.toldMillis(notice.getKind()) + open.deadlineMillis() - leadMillis);
        long lackingWatts = outlook instanceof Outlook.Unconfirmed doubt ? doubt.doubtfulWatts() : notice.getWatts();
        notices.alarm(dark ? causeOfDarkness() : Notices.causeOf(notice.getKind()), lackingWatts, notice.getCause());
    }

    /** A sound pool cannot give half of what is far beyond all that it has sold. */
    private Alarm.Cause causeOfDarkness() {
        return Math.abs(state.last().getTargetW()) > state.settings().getSoldW() ? Alarm.Cause.SHORT : Alarm.Cause.DARK;
    }

    private Optional<UnfollowedPart> unfollowed(long nowMillis) {
        if (state.last().hasRunOut() && target.isAsked(nowMillis)) {
            return UnfollowedPart.givenUp(state.last(), target.steadyForMillis(nowMillis));
        }
        return UnfollowedPart.at(
                        state.settings(), state.last(), environment.clock().wallMicros())
                .filter(_ -> target.dueMillis().isPresent() && !target.hasRunOut(nowMillis));
    }

    /** An outlook is sized against the newest target, and a notice against the one that it names. */
    private Notice.Builder warning(Outlook outlook) {
        Allocation named = named(outlook);
        Allocation last = state.last();
        if (named.getEpoch() == last.getEpoch()
                || !(outlook instanceof Outlook.Unconfirmed(ShortfallSize size, String cause, boolean awaited))
                || size.equals(ShortfallSize.unbounded(0))) {
            return notices.warning(named, outlook);
        }
        Aim newest = unfollowed(environment.nowMillis()).isPresent() ? Aim.of(last) : Timeline.aim(last);
        return notices.warning(
                named, new Outlook.Unconfirmed(size.plus(named.getTargetW() - newest.targetWatts()), cause, awaited));
    }

    /** A doubt is about the time that has passed, and the newest target may yet be proved. */
    private Allocation named(Outlook outlook) {
        return open.committed().stream()
                .filter(each -> outlook instanceof Outlook.Unconfirmed
                        && state.isRecent(each.epoch())
                        && !notices.outlet().hasSpokenOf(each.epoch()))
                .map(each -> each.first)
                .findFirst()
                .orElse(state.last());
    }

    /** Neither a target nor the schedule asks anything of the pool, and it has had its time to wind down. */
    private boolean isAtRest(long nowMillis) {
        Allocation last = state.last();
        OptionalLong dueMillis = target.dueMillis();
        boolean woundDown = last.getEpoch() == 0
                || (!target.isAsked(nowMillis)
                        && (dueMillis.isEmpty()
                                || PoolRest.hasBegun(
                                        state, planner, last, nowMillis - dueMillis.getAsLong(), nowMillis)));
        return woundDown && last.getScheduledW() == 0 && schedule.isTakenUp();
    }

    /** How the part that is followed stands. */
    Outlook own(Sitting sitting) {
        return sitting.temper(ofTheCommitted(planner.standing(sitting.nowMillis())));
    }

    /** The planner may be aimed at a target that no notice can name yet. What that one lacks makes no other short. */
    private Outlook ofTheCommitted(CorridorStanding standing) {
        long watts = target.proposedWatts();
        return switch (standing.otherwise()) {
            case Outlook.Shortfall lack
            when watts != 0 -> new Outlook.Unconfirmed(lack.size().plus(-watts), lack.cause(), false);
            case Outlook.Unconfirmed doubt ->
                new Outlook.Unconfirmed(doubt.size().plus(-watts), doubt.cause(), doubt.onTrack());
            default -> standing.otherwise();
        };
    }

    private Outlook look(Sitting sitting) {
        dark = false;
        Allocation last = state.last();
        if (last.getEpoch() == 0 || schedule.isOverdue(sitting.nowMillis())) {
            return new Outlook.Unconfirmed(
                    schedule.untakenWatts(),
                    "the schedule's step has not been taken up",
                    !schedule.isOverdue(sitting.nowMillis()));
        }
        if (target.dueMillis().isEmpty()) {
            // Units may hold their setpoints for a while yet. None does once a coordinator has recovered.
            Aim aim = Aim.of(last);
            return !sitting.recovering() && Math.abs(aim.watts()) > aim.bandWatts(state.settings())
                    ? new Outlook.Shortfall(aim.watts(), UnfollowedPart.AGE_UNKNOWN)
                    : new Outlook.Unconfirmed(sitting.justWoken() ? 0 : aim.watts(), UnfollowedPart.AGE_UNKNOWN);
        }
        CorridorStanding standing = planner.standing(sitting.nowMillis());
        astray = standing.astray();
        dark = standing.dark() && !shedder.turn().takesNoTarget(sitting.nowMillis());
        if (standing.insideMillis() != CorridorStanding.NEVER && !target.wasCorridorTooWide(standing.insideMillis())) {
            provedMillis = standing.insideMillis();
            // A proof that is taken back can make a notice owed at once.
            wholeMillis = Math.min(wholeMillis, provedMillis);
        }
        // Once nothing is asked, power can be astray, but no target can be short.
        boolean asked = !target.hasRunOut(sitting.nowMillis()) || last.getScheduledW() != 0;
        dark &= asked;
        boolean owed = sitting.nowMillis() + sitting.leadMillis()
                >= Math.max(
                        assuredUntilMillis(), provedMillis + state.settings().getDeadlineMs());
        Outlook own = ofTheCommitted(owed && dark ? standing.owed() : standing);
        // An estimate is given time to come back, unless that would take back an alarm.
        if (astray && isAlarmed(sitting) && own instanceof Outlook.Unconfirmed doubt && doubt.onTrack()) {
            own = new Outlook.Unconfirmed(doubt.size(), "by the estimate, the pool is not back on its target", false);
        }
        return !asked && own instanceof Outlook.Shortfall lack
                ? new Outlook.Unconfirmed(lack.size(), lack.cause(), false)
                : sitting.temper(own);
    }

    /** Any node's last word to the operator was an alarm. A replica that has missed reports may have missed that word too. */
    private boolean isAlarmed(Sitting sitting) {
        return restoration.isLastWordAnAlarm() || (sitting.recovering() && notices.isAlarmed());
    }

    /** Until a target's deadline, the corridor reaches back to the one before it. So it does after a ramp down. */
    private boolean isSteadySince(long atMillis, long nowMillis) {
        return target.steadyForMillis(nowMillis) - (nowMillis - atMillis)
                        >= state.settings().getDeadlineMs()
                && (!target.hasRunOut(nowMillis) || state.last().getScheduledW() != 0);
    }

    /** Readings have just proved this target. */
    void met(Open proved) {
        long dueMillis = proved.due.earliestMillis();
        if (onTrack
                && !proved.ranOut
                && restoration.isOwedByMet(proved.epoch(), dueMillis + proved.first.getDeadlineMs())) {
            restored(proved.epoch(), dueMillis);
        }
    }

    /** Late meters say nothing of the present, so it says how old its proof may be. */
    private void restored(long epoch, long sinceMillis) {
        if (astray) {
            return;
        }
        long ageMillis = environment.nowMillis() - sinceMillis;
        String what = epoch == state.last().getEpoch() && state.hasOutlivedTarget() ? "schedule" : "target";
        String cause = "the meters show that the pool was back on its %s within the last %d s"
                .formatted(what, Math.ceilDiv(ageMillis, 1_000));
        Notice.Builder notice = notices.draft(epoch, Notice.Kind.RESTORED, 0, cause);
        notices.raiseLater(notice.setAsOfUs(notice.getRaisedUs() - ageMillis * 1_000));
    }
}
