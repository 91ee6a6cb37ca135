package tidewell.dispatch.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.planning.UnfollowedPart;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.OpenTargets.Open;
import tidewell.dispatch.verdict.PoolJudge.Sitting;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Aim;
import tidewell.protocol.TargetState;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/** Whether each target was reached in time: a notice by its last call, and a last word once the meters have had their time. */
final class TargetVerdicts {
    /** Each look at a target that is past its deadline reads every unit. A crowded node has one at each tick. */
    private static final int LOOK_EVERY_MILLIS = 350;

    /** What this term has done about a target. */
    private static final class Progress {
        boolean called;
        boolean onTrack;
        boolean gapWaits;
    }

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final PoolPlanner planner;
    private final TargetInForce inForce;
    private final Notices notices;
    private final NoticeOutlet outlet;
    private final OpenTargets open;
    private final PowerVerdict power;
    private final Map<Long, Progress> progressByEpoch = new TreeMap<>();
    /** An earlier coordinator may have spoken of the epochs up to this, unheard. */
    private final long inheritedEpoch;
    /** When that one last spoke. It knew more of the time before. */
    private final long inheritedMillis;

    private long lookMillis = Long.MIN_VALUE;

    TargetVerdicts(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            TargetInForce inForce,
            Notices notices,
            OpenTargets open,
            PowerVerdict power,
            long inheritedMillis) {
        this.environment = environment;
        this.state = state;
        this.planner = planner;
        this.inForce = inForce;
        this.notices = notices;
        this.open = open;
        this.power = power;
        this.inheritedMillis = inheritedMillis;
        outlet = notices.outlet();
        inheritedEpoch = state.last().getEpoch();
    }

    void judge(Sitting sitting) {
        open.orphans().forEach(this::ownUp);
        open.orphans().clear();
        boolean looks = sitting.nowMillis() >= lookMillis;
        lookMillis = looks ? sitting.nowMillis() + LOOK_EVERY_MILLIS : lookMillis;
        // Newest first: readings that prove an old target may refute a newer one, and then end no alarm.
        for (Open target : List.copyOf(open.committed()).reversed()) {
            if (isFinal(target, progressByEpoch.computeIfAbsent(target.epoch(), _ -> new Progress()), looks, sitting)) {
                open.close(target.epoch());
                progressByEpoch.remove(target.epoch());
            }
        }
        progressByEpoch.keySet().removeIf(epoch -> !open.has(epoch));
    }

    /** The open targets that the estimate has reaching their bands in time. A timer lets no other's mark stand. */
    List<Long> onTrackEpochs() {
        var epochs = new ArrayList<Long>(progressByEpoch.size());
        progressByEpoch.forEach((epoch, progress) -> {
            if (progress.onTrack) {
                epochs.add(epoch);
            }
        });
        return epochs;
    }

    private boolean isFinal(Open target, Progress progress, boolean looks, Sitting sitting) {
        Allocation first = target.first;
        long nowMillis = sitting.nowMillis();
        if (TargetState.of(first) instanceof TargetState.Overtaken) {
            long watts = first.getTargetW() - inForce.aimedWatts();
            warn(target, new Outlook.Unconfirmed(watts, "a newer target came before this one's turn"));
            return true;
        }
        if (target.wasCut() && !outlet.hasFinished(target.epoch())) {
            UnfollowedPart.at(state.settings(), target.cut, environment.clock().wallMicros())
                    .ifPresent(cut -> warn(target, cut.with(power.own(sitting))));
        }
        if (target.left || (!target.wasCut() && outlet.hasClosed(target.epoch()))) {
            ownUp(target.epoch());
            return true;
        }
        boolean lastCall = nowMillis + sitting.leadMillis() >= target.earliestDeadlineMillis(nowMillis)
                || (target.epoch() == state.last().getEpoch() && inForce.hasRunOut(nowMillis + sitting.leadMillis()));
        boolean closes = nowMillis >= target.closesMillis();
        boolean looksAgain = closes || (looks && nowMillis > target.latestDeadlineMillis());
        if (progress.called ? !looksAgain : target.wasCut() && !lastCall) {
            return false;
        }
        progress.called |= lastCall;
        target.judged |= lastCall;
        Outlook outlook = outlook(target, sitting, progress.called);
        progress.onTrack = isOnTrack(outlook);
        // By now only readings of its own time are news. What fails later says nothing of it.
        boolean stale = nowMillis > target.latestDeadlineMillis() + OpenTargets.METERS_AWAITED_MILLIS
                && !(outlook instanceof Outlook.Met || outlook instanceof Outlook.ReadOff)
                && outlet.hasSpokenOf(target.epoch());
        if (stale && !closes) {
            return false;
        }
        if (!stale && target.wasCut()) {
            tellOfFollowedPart(target, outlook instanceof Outlook.ReadOff read ? read.asDoubt() : outlook);
        } else if (!stale) {
            tell(target, progress, outlook, sitting);
        }
        if (closes) {
            ownUp(target.epoch());
        }
        return closes || outlook instanceof Outlook.Met || outlook instanceof Outlook.Shortfall;
    }

    /** The planner counts from the latest that the target can have been due, so its deadline may be after the true one. */
    private Outlook outlook(Open target, Sitting sitting, boolean lastCall) {
        Outlook outlook = planner.outlook(target.epoch(), sitting.nowMillis(), lastCall);
        long deadlineMillis = target.due.earliestMillis() + OpenTargets.onASlowClock(target.first.getDeadlineMs());
        if (!(outlook instanceof Outlook.Met)) {
            return sitting.temper(target.due.isClose() ? outlook : ofAnotherTime(outlook));
        }
        LongPredicate wasMetBy = millis -> planner.wasMetBy(target.epoch(), millis, sitting.nowMillis());
        if (wasMetBy.test(deadlineMillis - target.doubtMillis)) {
            return outlook;
        }
        // That it may have been held up is no alarm.
        return new Outlook.Unconfirmed(
                0, "the meters show the target, but not that it was reached in time", wasMetBy.test(deadlineMillis));
    }

    /** Power may have been anywhere before the time that the planner has judged, so nothing is ruled out or bounded. */
    private static Outlook ofAnotherTime(Outlook outlook) {
        return switch (outlook) {
            case Outlook.Shortfall lack -> new Outlook.Unconfirmed(lack.missingWatts(), lack.cause());
            case Outlook.ReadOff read -> ofAnotherTime(read.asDoubt());
            case Outlook.Unconfirmed doubt ->
                new Outlook.Unconfirmed(doubt.doubtfulWatts(), doubt.cause(), doubt.onTrack());
            case Outlook.Open _, Outlook.Met _ -> outlook;
        };
    }

    static boolean isOnTrack(Outlook outlook) {
        return outlook instanceof Outlook.Met || (outlook instanceof Outlook.Unconfirmed doubt && doubt.onTrack());
    }

    private void tell(Open target, Progress progress, Outlook outlook, Sitting sitting) {
        Allocation first = target.first;
        long epoch = target.epoch();
        boolean alarm = !isOnTrack(outlook) && (progress.called || !(outlook instanceof Outlook.Open));
        long gapWatts = notices.splitGapWatts(epoch).orElse(Aim.of(first).watts() - first.getAllocatedW());
        if (!alarm
                && (!progress.gapWaits || isOnTrack(outlook) || !power.isOnTrack())
                && !outlet.hasSpokenOf(epoch)
                && Math.abs(gapWatts) >= first.getPhase().getBandW()) {
            progress.gapWaits = true;
            tellOfGap(target, gapWatts, outlook, power.own(sitting));
        }
        if (outlook instanceof Outlook.Met(long unheardWatts)) {
            notices.raise(Notices.withSeqOf(
                    first,
                    notices.draft(epoch, Notice.Kind.MET, 0, "the meters show the target to be met")
                            .setUnheardW(unheardWatts)
                            .setTimeUnconfirmed(!target.timeConfirmed)));
            power.met(target);
        } else if (outlook instanceof Outlook.Shortfall
                || (progress.called && !outlet.hasSpokenOf(epoch))
                || (alarm && !outlet.hasFinished(epoch) && (outlook instanceof Outlook.ReadOff || mayDoubt(target)))) {
            warn(target, progress.gapWaits && !outlet.hasSpokenOf(epoch) ? withGap(outlook, gapWatts) : outlook);
        }
    }

    /** A gap that was never told is not hidden by a smaller doubt. */
    private static Outlook withGap(Outlook outlook, long gapWatts) {
        return outlook instanceof Outlook.Unconfirmed doubt && Math.abs(doubt.doubtfulWatts()) < Math.abs(gapWatts)
                ? new Outlook.Unconfirmed(doubt.size().statedAs(gapWatts), Notices.UNALLOCATED, doubt.onTrack())
                : outlook;
    }

    /** In a pool that is off track the setpoints may not be followed, so its own lack counts if that is more. A target that is not on track yet has its notice once it is, or at its last call. */
    private void tellOfGap(Open target, long gapWatts, Outlook own, Outlook pool) {
        if (isOnTrack(pool) && isOnTrack(own)) {
            notices.raise(notices.unallocated(target.epoch(), gapWatts));
        } else if (!isOnTrack(pool)) {
            long lackWatts = notices.warning(target.first, pool).getWatts();
            warn(
                    target,
                    new Outlook.Unconfirmed(
                            Math.abs(lackWatts) > Math.abs(gapWatts) ? lackWatts : gapWatts, Notices.UNALLOCATED));
        }
    }

    /** A target that is cut to its award has had its alarm, with the size of the cut. This tells the whole lack. */
    private void tellOfFollowedPart(Open target, Outlook own) {
        Optional<UnfollowedPart> cut = UnfollowedPart.of(target.newest);
        Optional<Outlook> whole = own instanceof Outlook.Shortfall
                ? Optional.of(cut.map(part -> part.with(own)).orElse(own))
                : cut.orElse(new UnfollowedPart(0, "the target was cut at first", false, false))
                        .withDoubt(own, target.first.getPhase().getBandW())
                        .filter(_ -> mayDoubt(target));
        whole.ifPresent(lack -> notices.raise(warning(target, lack).setRepeat(RepeatNumbers.FINAL)));
    }

    /** A predecessor that had its last call knew more of that time, so only readings can change what it said. */
    private boolean mayDoubt(Open target) {
        return target.earliestDeadlineMillis(environment.nowMillis()) > inheritedMillis;
    }

    /** The planner's bounds are of the part that is followed. Power may have been beyond that, and nearer to the whole. */
    private Notice.Builder warning(Open target, Outlook outlook) {
        Notice.Builder notice = notices.warning(target.first, outlook);
        return target.wasCut() ? notice.clearLeastW().clearMostW() : notice;
    }

    private void warn(Open target, Outlook outlook) {
        Notice.Builder notice = warning(target, outlook);
        // An alarm must not be dropped as the copy of a notice that awaits meters.
        boolean mayFollowAMark = target.epoch() <= inheritedEpoch || outlet.hasSpokenOf(target.epoch());
        boolean doubtAlarm = notice.getKind() == Notice.Kind.UNCONFIRMED && !notice.getAwaitingMeters();
        notices.raise(notice.setRepeat(doubtAlarm && mayFollowAMark ? RepeatNumbers.FINAL : RepeatNumbers.FIRST));
    }

    /** The last word on a target of which no more will be known. */
    private void ownUp(long epoch) {
        if (outlet.hasFinished(epoch)) {
            return;
        }
        notices.raise(
                open.wasJudged(epoch)
                        ? notices.draft(epoch, Notice.Kind.UNPROVED, 0, "no readings have proved the target")
                        : notices.draft(
                                        epoch,
                                        Notice.Kind.UNCONFIRMED,
                                        0,
                                        "no node was able to judge this target in time")
                                .setRepeat(RepeatNumbers.FINAL));
    }
}
