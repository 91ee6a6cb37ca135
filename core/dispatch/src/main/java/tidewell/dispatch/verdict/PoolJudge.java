package tidewell.dispatch.verdict;

import java.util.Optional;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.NoticeWatchdog;
import tidewell.dispatch.overload.LoadShedder;
import tidewell.dispatch.peers.ReplicaPeers;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.Alarm;
import tidewell.dispatch.wire.Assurance;
import tidewell.planner.model.Outlook;

/**
 * The only place where a pool is judged, for one term of its coordinator: each open target, and the power that it keeps.
 * It tells the other nodes for how long that assures the pool, and their {@link NoticeWatchdog}s speak if it falls silent.
 */
public final class PoolJudge {
    /** The last call comes this long before a deadline: a tick, and the notice's way to the operator. */
    private static final int LAST_CALL_LEAD_MILLIS = 350;
    /** That leaves room for a round trip of this length before the other nodes' timers. */
    private static final int NEAR_MILLIS = 40;
    /** By then the slowest unit has reported, a link that came back is trusted again, and every hold has run out. */
    private static final int RECOVERING_MILLIS = 15_000;
    /** More than a resting replica's summary takes to come back as an echo, beside the round trip. */
    private static final int IN_TOUCH_MILLIS = 1_400;

    /**
     * What both parts of a judgement go by.
     *
     * @param leadMillis how long before a deadline its notice must be raised
     * @param recovering this replica, or a shard's leader, has lately missed reports, and may take sound units for lost
     * @param justWoken it has started or woken beside a pool that was running, and has too few readings to give a size
     */
    record Sitting(long nowMillis, long leadMillis, boolean recovering, boolean justWoken) {
        Outlook temper(Outlook own) {
            if (justWoken && (own instanceof Outlook.Shortfall || own instanceof Outlook.Unconfirmed)) {
                return Outlook.Unconfirmed.tooSoon(TargetVerdicts.isOnTrack(own));
            }
            return recovering && own instanceof Outlook.Shortfall lack
                    ? new Outlook.Unconfirmed(lack.size(), "as far as this node can tell, " + lack.cause(), false)
                    : own;
        }
    }

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final ReplicaPeers peers;
    private final TargetInForce target;
    private final Notices notices;
    private final NoticeWatchdog watchdog;
    private final OpenTargets open;
    private final ReportBreaks breaks;
    private final TargetVerdicts verdicts;
    private final PowerVerdict power;
    private final RefusalWatch refusals = new RefusalWatch();

    public PoolJudge(
            ReplicaEnvironment environment,
            PoolState state,
            PoolPlanner planner,
            ReplicaPeers peers,
            TargetInForce target,
            Notices notices,
            LoadShedder shedder,
            NoticeWatchdog watchdog,
            OpenTargets open,
            ScheduleWatch schedule,
            ReportBreaks breaks) {
        this.environment = environment;
        this.state = state;
        this.peers = peers;
        this.target = target;
        this.notices = notices;
        this.watchdog = watchdog;
        this.open = open;
        this.breaks = breaks;
        open.takeOver();
        power = new PowerVerdict(
                environment,
                state,
                planner,
                target,
                notices,
                shedder,
                open,
                schedule,
                watchdog.owedByASuccessorMillis());
        verdicts = new TargetVerdicts(environment, state, planner, target, notices, open, power, watchdog.wordMillis());
    }

    public OpenTargets openTargets() {
        return open;
    }

    /** Each answer that the coordinator gives. */
    public void answered(Answer answer) {
        refusals.answered(answer, environment.nowMillis());
    }

    /**
     * Gives no word if another may be coordinating by now.
     *
     * @param allowanceMillis for ticks that have been running late
     */
    public Optional<Assurance> tick(long nowMillis, long allowanceMillis) {
        if (!peers.majorityInReach()
                || peers.majorityInTouchMillis()
                        < nowMillis - IN_TOUCH_MILLIS - peers.sparseMillis() - peers.roundTripMillis()) {
            return Optional.empty();
        }
        long breakMillis = breaks.lastMillis(nowMillis);
        var sitting = new Sitting(
                nowMillis,
                // The word must reach the farthest timer, whose deadlines are early by the way there.
                LAST_CALL_LEAD_MILLIS + allowanceMillis + Math.max(0, peers.longestRoundTripMillis() - NEAR_MILLIS),
                // Before a pool's first epoch there is nothing to miss.
                nowMillis < breakMillis + RECOVERING_MILLIS && target.anyDueBy(breakMillis),
                breaks.hasJustWoken(nowMillis));
        watchdog.episode().ids().ifPresent(watchdog.episode()::avoidEnded);
        verdicts.judge(sitting);
        power.judge(sitting);
        watchdog.takeRefusal().ifPresent(reason -> answered(new Answer.Refused(Answer.Cause.INVALID, reason)));
        refusals.reason(state.settings(), nowMillis)
                .ifPresent(reason -> notices.alarm(Alarm.Cause.REFUSING, 0, reason));
        if (power.isOnTrack()) {
            watchdog.episode().calm();
        }
        watchdog.episode().heardUntil(peers.majorityInTouchMillis());
        var word = Assurance.newBuilder()
                .setLastEpoch(state.last().getEpoch())
                .addAllOpenEpochs(open.epochs())
                .addAllOnTrackEpochs(verdicts.onTrackEpochs())
                .addAllNotices(notices.lately())
                .setAssuredMs(power.assuredUntilMillis() - nowMillis)
                .setGivenUs(environment.clock().wallMicros());
        watchdog.episode().proposed().ifPresent(word::setAlarm);
        watchdog.assuredHere(word.build());
        return Optional.of(word.build());
    }
}
