package tidewell.dispatch.verdict;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import tidewell.dispatch.fence.PeerClock;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.notices.AlarmEpisode;
import tidewell.dispatch.notices.NoticeOutlet;
import tidewell.dispatch.notices.RepeatNumbers;
import tidewell.dispatch.planning.TargetInForce;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.Alarm;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.Aim;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.Orders;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;

/** What a replica says of its own accord: it names, numbers and tells each notice, and raises the pool's alarm with it. */
public final class Notices {
    static final String UNALLOCATED = "the setpoints of answering units do not sum to the target";

    /** Several summaries' worth, so that a follower may lose some. */
    private static final int PASSED_ON_MILLIS = 500;

    private record Timed(Notice notice, long atMillis) {}

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final TargetInForce target;
    private final NoticeOutlet outlet;
    private final AlarmEpisode episode;
    private final NavigableMap<Long, Long> splitGapWattsByEpoch = new TreeMap<>();
    private final Deque<Timed> lately = new ArrayDeque<>();
    private boolean loggingPutOff;
    // When the operator last had a warning, an unconfirmed that is an alarm, and a short, about a target that was in
    // force about then.
    private long warnedMillis = -PeerClock.UNBOUNDED_MILLIS;
    private long doubtedMillis = -PeerClock.UNBOUNDED_MILLIS;
    private long shortMillis = -PeerClock.UNBOUNDED_MILLIS;

    public Notices(
            ReplicaEnvironment environment,
            PoolState state,
            TargetInForce target,
            NoticeOutlet outlet,
            AlarmEpisode episode) {
        this.environment = environment;
        this.state = state;
        this.target = target;
        this.outlet = outlet;
        this.episode = episode;
    }

    public NoticeOutlet outlet() {
        return outlet;
    }

    /** A notice of this node's, made now. */
    public Notice.Builder draft(long epoch, Notice.Kind kind, long watts, String cause) {
        Notice.Builder draft = outlet.draft(epoch, kind, watts, cause);
        state.seqOf(epoch).ifPresent(draft::setSeq);
        return draft;
    }

    /** The notice for a target that readings do not show to be met. */
    public Notice.Builder warning(Allocation revision, Outlook outlook) {
        long epoch = revision.getEpoch();
        var doubt = Notice.Kind.UNCONFIRMED;
        Notice.Builder notice = switch (outlook) {
            case Outlook.Shortfall(ShortfallSize size, String cause) -> sized(epoch, Notice.Kind.SHORT, size, cause);
            case Outlook.Unconfirmed(ShortfallSize size, String cause, boolean onTrack) ->
                sized(epoch, doubt, size, cause).setAwaitingMeters(onTrack);
            case Outlook.ReadOff read -> warning(revision, read.asDoubt());
            case Outlook.Open _, Outlook.Met _ ->
                draft(epoch, doubt, Aim.of(revision).watts(), "the meters have not shown the target to be met");
        };
        return revision.getKeptMs() == 0 && epoch > 0 ? withSeqOf(revision, notice) : notice;
    }

    public static Notice.Builder withSeqOf(Allocation target, Notice.Builder notice) {
        Orders.seqOf(target).ifPresent(notice::setSeq);
        return notice;
    }

    /** A size that no estimate gave has no time, and no bounds. */
    private Notice.Builder sized(long epoch, Notice.Kind kind, ShortfallSize size, String cause) {
        Notice.Builder draft = draft(epoch, kind, size.watts(), cause);
        return size.asOfMillis() == 0
                ? draft
                : draft.setLeastW(size.leastWatts())
                        .setMostW(size.mostWatts())
                        .setAsOfUs(draft.getRaisedUs() - (environment.nowMillis() - size.asOfMillis()) * 1_000);
    }

    /** A target that revision 0 did not give to answering units gets this, however it turns out. It is no alarm. */
    Notice.Builder unallocated(long epoch, long gapWatts) {
        return draft(epoch, Notice.Kind.UNCONFIRMED, gapWatts, UNALLOCATED).setAwaitingMeters(true);
    }

    /** Any replica may find a gap in the shards' splits. Only a judge knows whether to mark its notice, so one that is needed is left to it. */
    void tellOfSplits(long epoch, long gapWatts) {
        boolean calm = episode.open().isEmpty();
        if (calm && !outlet.hasClosed(epoch)) {
            splitGapWattsByEpoch.put(epoch, gapWatts);
            if (splitGapWattsByEpoch.size() > DurableAcceptance.MAX_OPEN) {
                splitGapWattsByEpoch.pollFirstEntry();
            }
        } else {
            tell(numbered(unallocated(epoch, gapWatts).setAwaitingMeters(calm)).build());
        }
    }

    Optional<Long> splitGapWatts(long epoch) {
        return Optional.ofNullable(splitGapWattsByEpoch.get(epoch));
    }

    /** For a notice that is not its target's verdict. */
    public void raiseLater(Notice.Builder draft) {
        raise(numbered(draft));
    }

    private Notice.Builder numbered(Notice.Builder draft) {
        return draft.setRepeat(
                RepeatNumbers.at(environment.clock(), target.dueMillis(draft.getEpoch()), draft.getAwaitingMeters()));
    }

    public void raise(Notice.Builder draft) {
        Notice notice = draft.build();
        if (tell(notice) && NoticeKinds.isAlarm(notice)) {
            alarm(causeOf(notice.getKind()), notice.getWatts(), notice.getCause());
        }
    }

    /** False for a repeat. */
    boolean tell(Notice notice) {
        if (!outlet.tell(notice)) {
            return false;
        }
        long nowMillis = environment.nowMillis();
        forgetOld(nowMillis);
        lately.addLast(new Timed(notice, nowMillis));
        boolean isShort = notice.getKind() == Notice.Kind.SHORT;
        boolean isAlarm = NoticeKinds.isAlarm(notice);
        if ((isShort || notice.getKind() == Notice.Kind.UNCONFIRMED) && isOfThePresent(notice, nowMillis)) {
            warnedMillis = nowMillis;
            doubtedMillis = isAlarm && !isShort ? nowMillis : doubtedMillis;
            shortMillis = isShort ? nowMillis : shortMillis;
        }
        return true;
    }

    /** A verdict's key is the same at any time, so after its deadline clients may have heard it from another node. */
    private boolean isOfThePresent(Notice notice, long nowMillis) {
        long dueMillis = target.dueMillis(notice.getEpoch()).orElse(-PeerClock.UNBOUNDED_MILLIS);
        return state.isRecent(notice.getEpoch())
                && (!RepeatNumbers.isVerdict(notice)
                        || nowMillis <= dueMillis + state.settings().getDeadlineMs());
    }

    /** Begins the pool's alarm, or keeps it standing. */
    void alarm(Alarm.Cause cause, long watts, String detail) {
        episode.raise(Alarm.newBuilder()
                .setId(environment.clock().wallMicros() / 1_000)
                .setCause(cause)
                .setSeverity(cause == Alarm.Cause.AT_RISK ? Alarm.Severity.WARNING : Alarm.Severity.CRITICAL)
                .setWatts(watts)
                .setDetail(detail));
    }

    boolean isAlarmed() {
        return episode.open().isPresent();
    }

    static Alarm.Cause causeOf(Notice.Kind alarm) {
        return alarm == Notice.Kind.SHORT ? Alarm.Cause.SHORT : Alarm.Cause.AT_RISK;
    }

    /** When this replica last told an alarm of this kind. */
    long toldMillis(Notice.Kind alarm) {
        return alarm == Notice.Kind.SHORT ? shortMillis : doubtedMillis;
    }

    long warnedMillis() {
        return warnedMillis;
    }

    /** For the other replicas' streams. */
    List<Notice> lately() {
        forgetOld(environment.nowMillis());
        return lately.stream().map(Timed::notice).toList();
    }

    private void forgetOld(long nowMillis) {
        lately.removeIf(told -> told.atMillis() < nowMillis - PASSED_ON_MILLIS);
    }

    /** Passes on, once in a while, each warning of a committed epoch that the log still lacks. */
    public void retry(Consumer<Notice> toLog) {
        if (!loggingPutOff) {
            outlet.dueForLog(state.last().getEpoch(), state::isOfItsEpoch).forEach(toLog);
        }
    }

    /** Warnings are streamed meanwhile, and kept on the node's disk. */
    public void putOffLogging(boolean putOff) {
        loggingPutOff = putOff;
    }
}
