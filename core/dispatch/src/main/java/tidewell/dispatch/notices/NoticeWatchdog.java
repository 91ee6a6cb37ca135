package tidewell.dispatch.notices;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.wire.Alarm;
import tidewell.dispatch.wire.Assurance;
import tidewell.planner.model.Outlook;
import tidewell.protocol.Clock;
import tidewell.protocol.Commanding;
import tidewell.protocol.Pools;
import tidewell.protocol.log.Notice;

/**
 * One node's timer for one pool. It judges nothing: it says {@code unconfirmed} when a target's deadline, or the time
 * until which the coordinator has assured the pool, is about to pass in silence. Any thread may use it, so it speaks in
 * time however long the pool's own thread is held up.
 */
public final class NoticeWatchdog {
    /** A gap between ticks of twice the longest shows a pause. */
    public static final int PAUSE_MILLIS = 2_000;

    /** It speaks this long before a deadline: after the coordinator, and in time to reach the operator. */
    private static final int LEAD_MILLIS = 270;
    /** A proof's time is not in step with the ticks, so without this the timer could come first. */
    private static final int DEFERRED_MILLIS = 20;
    /** The coordinator's word that the pool is on track holds for this long, which is enough to elect a successor. */
    private static final int TRUSTED_MILLIS = 1_200;
    /** Units show a coordinator's work for this long: a round of renewals, and the wait for their reports. */
    private static final int SEEN_MILLIS = 1_500;

    /** A coordinator that still revises has spoken several times within this. */
    private static final int REVISING_MILLIS = 450;
    /** After standing still past a deadline, a node first reads what its peers have sent meanwhile. */
    private static final int CATCHING_UP_MILLIS = 500;
    /** A lapse may be older than this process, which therefore has only this long to find a coordinator. */
    private static final int LOOKING_MILLIS = 2_000;
    /** It leaves a target's last word to the coordinator for this much longer. */
    private static final int PATIENCE_MILLIS = 1_000;
    /** Two ticks of a pool that has a target. */
    private static final int USUAL_GAP_MILLIS = 200;
    /** What a notice can lose on its way out of a node whose timer is prompt. */
    private static final int SLOW_WAY_OUT_MILLIS = 750;
    /** Several failovers' time. */
    private static final int CRITICAL_AFTER_MILLIS = 10_000;

    private static final long NEVER = Long.MIN_VALUE / 8;
    private static final String UNHEARD = "this node is behind or hears no coordinator, and cannot judge the pool";
    private static final String LATE =
            "it is not known yet whether the pool delivers: the coordinator's verdict is late";

    /**
     * An epoch, as a notice names it.
     *
     * @param dueMillis empty if it is not known, or if the epoch may yet go to another target
     * @param proposalToken empty once the epoch is committed
     */
    public record Subject(
            long epoch, OptionalLong seq, long watts, OptionalLong dueMillis, OptionalLong proposalToken) {}

    /**
     * A target that awaits its verdict.
     *
     * @param firstMillis the earliest that its deadline can be
     * @param lastMillis the latest
     * @param closesMillis when readings are awaited no longer
     */
    public record Owed(Subject target, long firstMillis, long lastMillis, long closesMillis) {
        public boolean committed() {
            return target.proposalToken().isEmpty();
        }
    }

    /** An epoch can go to another target. */
    private record Key(long epoch, OptionalLong seq) {}

    private final Clock clock;
    private final NoticeOutlet outlet;
    private final AlarmEpisode episode;
    private final AtomicReference<@Nullable String> refusal = new AtomicReference<>();
    /** For each target that this timer has spoken of: whether that was an alarm. */
    private final Map<Key, Boolean> spoken = new HashMap<>();

    private final long startedMillis;
    private Subject newest = new Subject(0, OptionalLong.empty(), 0, OptionalLong.empty(), OptionalLong.empty());
    private List<Owed> owed = List.of();

    // A target stays owed for half a minute, and is looked at 20 times a second. These spare nearly every look the
    // list.
    /** Of the targets that may still be owed a first notice in time: the one whose deadline can be the earliest. */
    private @Nullable Owed nextCalled;

    private long nextCallMillis = Long.MAX_VALUE;
    /** The same time among those that may be owed an alarm in time. A marked notice takes none out of these. */
    private long nextAlarmMillis = Long.MAX_VALUE;

    private long nextCloseMillis = Long.MAX_VALUE;
    private int deadlineMillis = Pools.defaults("", 0).getDeadlineMs();
    private Assurance word = Assurance.getDefaultInstance();
    private long untakenWatts;
    private long planHoldsMillis = TRUSTED_MILLIS;
    // The newest word of another node: when it was given, and when it came.
    private long heardMicros;
    private long heardMillis = NEVER;
    private long wordMillis = NEVER;
    private long successorSeenMillis = NEVER;
    private long alarmedMillis = NEVER;
    private boolean alarmIsMild;
    private long markedMillis = NEVER;
    /** Until then a process that has just started, or a pool that is not in service yet, owes nothing. */
    private long graceMillis;

    private long wokeMillis;
    private long tickedMillis;
    private long poolsAllowanceMillis;
    /** Empty if only the pool's thread ticks this. */
    private OptionalLong besideAllowanceMillis = OptionalLong.empty();
    /** For how long this has been ticked from another thread alone. */
    private long heldUpMillis;

    private long quietUntilMillis = NEVER;

    public NoticeWatchdog(Clock clock, NoticeOutlet outlet) {
        this.clock = clock;
        this.outlet = outlet;
        episode = new AlarmEpisode(clock);
        startedMillis = wokeMillis = tickedMillis = clock.nowMillis();
        graceMillis = startedMillis + deadlineMillis;
    }

    public AlarmEpisode episode() {
        return episode;
    }

    /** The warnings that this node has streamed, and has not seen in the log. */
    public List<Notice> unlogged() {
        return outlet.unlogged();
    }

    /** A station has refused a target that the pool never saw. */
    public void refusedOnTheWay(String reason) {
        refusal.set(reason);
    }

    /** The newest such reason since the last call. */
    public Optional<String> takeRefusal() {
        return Optional.ofNullable(refusal.getAndSet(null));
    }

    /** The log has a past. */
    public synchronized void resumed() {
        graceMillis = startedMillis + LOOKING_MILLIS;
    }

    /** The pool has never had an epoch, and nothing asks for one. */
    public synchronized void notInService() {
        graceMillis = clock.nowMillis() + deadlineMillis;
    }

    /** The energy schedule asks this much more than the log has taken up. */
    public synchronized void untaken(long watts) {
        untakenWatts = watts;
    }

    /**
     * Setpoints that do not sum to their target reach it only by revisions to come. So a word that they are on track holds
     * only while more words follow.
     *
     * @param longerMillis what slow ticks and links add to the wait for the next
     */
    public synchronized void planned(boolean needsRevisions, long longerMillis) {
        planHoldsMillis = needsRevisions ? REVISING_MILLIS + longerMillis : TRUSTED_MILLIS;
    }

    /** What this node's log holds now. */
    public synchronized void expect(Subject inForce, List<Owed> targets, int poolsDeadlineMillis) {
        newest = inForce;
        owed = targets;
        deadlineMillis = poolsDeadlineMillis;
        if (!spoken.isEmpty()) {
            spoken.keySet().retainAll(targets.stream().map(NoticeWatchdog::key).collect(Collectors.toSet()));
        }
        findWhatIsNext(clock.nowMillis());
    }

    private void findWhatIsNext(long nowMillis) {
        nextCalled = null;
        nextCallMillis = nextAlarmMillis = nextCloseMillis = Long.MAX_VALUE;
        for (Owed each : owed) {
            nextCloseMillis = Math.min(nextCloseMillis, each.closesMillis());
            if (each.firstMillis() < nextCallMillis && awaitsCall(each, nowMillis)) {
                nextCalled = each;
                nextCallMillis = each.firstMillis();
            }
            if (each.firstMillis() < nextAlarmMillis && mayNeedAlarm(each, nowMillis)) {
                nextAlarmMillis = each.firstMillis();
            }
        }
    }

    private boolean awaitsCall(Owed each, long nowMillis) {
        return nowMillis <= each.lastMillis() && !hasSpokenOf(each);
    }

    /** A mark is no verdict: it rests on a plan that only a coordinator can carry out. */
    private boolean mayNeedAlarm(Owed each, long nowMillis) {
        return nowMillis <= each.lastMillis()
                && !spoken.getOrDefault(key(each), false)
                && !(each.committed() && outlet.hasFinished(each.target().epoch()));
    }

    private static Key key(Owed each) {
        return new Key(each.target().epoch(), each.target().seq());
    }

    /** @param givenMillis the earliest that the coordinator, on this node or another, can have given it */
    public synchronized void assured(Assurance given, long givenMillis) {
        given.getNoticesList().forEach(outlet::echo);
        // Words that waited for a node to come back may arrive out of turn. A clock that was set back is soon believed.
        if (given.getGivenUs() < heardMicros && clock.nowMillis() - heardMillis < TRUSTED_MILLIS) {
            return;
        }
        heardMicros = given.getGivenUs();
        heardMillis = clock.nowMillis();
        if (givenMillis > NEVER) {
            word = given;
            wordMillis = givenMillis;
            graceMillis = NEVER;
        }
        episode.adopt(Optional.of(given.getAlarm()).filter(_ -> given.hasAlarm()));
    }

    /** The same for the coordinator's own node, which has told its notices and keeps its alarm. */
    public synchronized void assuredHere(Assurance given) {
        word = given;
        wordMillis = clock.nowMillis();
        graceMillis = NEVER;
    }

    /** This node is cut off, and its units show that a coordinator which the operator reaches was at work then. */
    public synchronized void successorSeen(long atMillis) {
        successorSeenMillis = atMillis;
    }

    /** That coordinator raises the alarms, and this timer only says that it does not know. A long cut is an alarm in itself. */
    private boolean leavesAlarmsToASuccessor(long nowMillis) {
        return nowMillis - successorSeenMillis < SEEN_MILLIS && !isAbandoned();
    }

    /** When a coordinator last spoke. */
    public synchronized long wordMillis() {
        return wordMillis;
    }

    /** When the operator is owed the next verdict, proof or warning at the latest. A new process's grace is not counted. */
    public synchronized long assuredUntilMillis() {
        long nowMillis = clock.nowMillis();
        if (nextCalled != null && !awaitsCall(nextCalled, nowMillis)) {
            findWhatIsNext(nowMillis);
        }
        return Math.min(nextCallMillis - LEAD_MILLIS, powerAssuredUntilMillis());
    }

    /** Whether this node's log has come that far. If not, it will not speak of that target. */
    public synchronized boolean knows(long epoch) {
        return newest.epoch() >= epoch
                || owed.stream().anyMatch(each -> each.target().epoch() >= epoch);
    }

    private long powerAssuredUntilMillis() {
        long idleMillis = graceMillis > startedMillis + deadlineMillis ? graceMillis : NEVER;
        return Math.max(Math.max(idleMillis, unalarmedUntilMillis()), markedMillis + deadlineMillis);
    }

    /** When a new coordinator owes word of the power. It has no time to look for one: its word would put off the other nodes' timers. */
    public synchronized long owedByASuccessorMillis() {
        return graceMillis == startedMillis + LOOKING_MILLIS ? powerAssuredUntilMillis() : owedByMillis();
    }

    /** When this node owes word of the power. It has the grace too. */
    public synchronized long owedByMillis() {
        return Math.max(graceMillis, powerAssuredUntilMillis());
    }

    private long unalarmedUntilMillis() {
        return Math.max(wordMillis + Math.min(word.getAssuredMs(), deadlineMillis), alarmedMillis + deadlineMillis);
    }

    /**
     * From the pool's own thread.
     *
     * @param allowanceMillis see {@link TickLateness}
     */
    public synchronized void tick(long allowanceMillis) {
        poolsAllowanceMillis = allowanceMillis;
        heldUpMillis = 0;
        look(besideAllowanceMillis.orElse(allowanceMillis), allowanceMillis);
    }

    /** The pool's next tick is stretched, which is no sign that it is held up. */
    public synchronized void expectTickLaterBy(int stretchMillis) {
        heldUpMillis = -stretchMillis;
    }

    /**
     * From another. While the pool's thread is held up, targets have waited unseen on their way in, and notices will on
     * their way out. So it then speaks earlier. A pause of the whole node does not count.
     */
    public synchronized void tickBeside(long allowanceMillis) {
        heldUpMillis += Math.min(clock.nowMillis() - tickedMillis, USUAL_GAP_MILLIS);
        long heldAllowanceMillis =
                Math.min(TickLateness.allowanceFor(heldUpMillis - USUAL_GAP_MILLIS), deadlineMillis / 2);
        besideAllowanceMillis = OptionalLong.of(allowanceMillis);
        look(allowanceMillis, Math.max(poolsAllowanceMillis, heldAllowanceMillis));
    }

    /** While the coordinator is heard, it will speak in time itself, and the pool's lateness only shows a slow way out. */
    private void look(long ownAllowanceMillis, long poolsMillis) {
        long nowMillis = clock.nowMillis();
        wokeMillis = nowMillis - tickedMillis >= PAUSE_MILLIS ? nowMillis : wokeMillis;
        if (alarmIsMild
                && alarmedMillis > wordMillis
                && isAbandoned()
                && episode.open().isPresent()) {
            raiseAlarm(lackWatts(newest));
        }
        boolean heard = nowMillis - wordMillis < TRUSTED_MILLIS;
        long leadMillis = LEAD_MILLIS
                + Math.max(ownAllowanceMillis, heard ? Math.min(poolsMillis, SLOW_WAY_OUT_MILLIS) : poolsMillis);
        // However starved a node is, it says no more than two things in a deadline.
        long lastCallMillis = nowMillis + Math.min(leadMillis - DEFERRED_MILLIS, deadlineMillis / 2);
        if (nowMillis + leadMillis < nextAlarmMillis
                && nowMillis <= nextCloseMillis
                && lastCallMillis < Math.max(graceMillis, unalarmedUntilMillis())) {
            tickedMillis = nowMillis;
            return;
        }
        boolean trusted = (heard && episode.open().isEmpty()) || leavesAlarmsToASuccessor(nowMillis);
        owed.forEach(target -> watch(target, heard, trusted, nowMillis, leadMillis));
        findWhatIsNext(nowMillis);

        long untilMillis = Math.max(graceMillis, unalarmedUntilMillis());
        if (tickedMillis <= untilMillis && untilMillis < nowMillis && markedMillis + deadlineMillis < nowMillis) {
            quietUntilMillis = nowMillis + CATCHING_UP_MILLIS;
        }
        tickedMillis = nowMillis;
        if (lastCallMillis >= untilMillis
                && nowMillis >= quietUntilMillis
                && !(trusted && lastCallMillis < markedMillis + deadlineMillis)) {
            Subject named = owed.stream()
                    .filter(each -> each.committed() && !hasSpokenOf(each) && nowMillis <= each.lastMillis())
                    .map(Owed::target)
                    .findFirst()
                    .orElse(newest);
            markedMillis = trusted ? nowMillis : markedMillis;
            warn(named, trusted, RepeatNumbers.at(clock, named.dueMillis(), trusted));
        }
    }

    private boolean hasSpokenOf(Owed each) {
        return (!spoken.isEmpty() && spoken.containsKey(key(each)))
                || (each.committed() && outlet.hasSpokenOf(each.target().epoch()));
    }

    /** A target whose deadline passed while this node stood still is left to the coordinator. */
    private void watch(Owed each, boolean heard, boolean trusted, long nowMillis, long leadMillis) {
        Subject target = each.target();
        boolean awaitsMeters = nowMillis > each.lastMillis() && nowMillis <= each.closesMillis();
        if (awaitsMeters || nowMillis + leadMillis < each.firstMillis()) {
            return;
        }
        boolean vouchedFor = leavesAlarmsToASuccessor(nowMillis)
                || (heard
                        && nowMillis - wordMillis < planHoldsMillis
                        && each.committed()
                        && word.getOnTrackEpochsList().contains(target.epoch()));
        if (!hasSpokenOf(each)) {
            if (nowMillis <= each.lastMillis()) {
                boolean onTrack = trusted && vouchedFor;
                spoken.put(key(each), !onTrack);
                // The first number is the coordinator's, whose alarm must not be dropped as the copy of a mark.
                boolean numbered = onTrack || !each.committed();
                warn(
                        target,
                        onTrack,
                        numbered ? RepeatNumbers.at(clock, target.dueMillis(), onTrack) : RepeatNumbers.FINAL);
            }
        } else if (!vouchedFor && mayNeedAlarm(each, nowMillis)) {
            spoken.put(key(each), true);
            warn(target, false, RepeatNumbers.FINAL);
        } else if (nowMillis > each.closesMillis() + PATIENCE_MILLIS
                && nowMillis > Math.max(quietUntilMillis, tickedMillis)
                && nowMillis - tickedMillis < CATCHING_UP_MILLIS
                && !spoken.getOrDefault(key(each), false)
                && !outlet.hasFinished(target.epoch())) {
            outlet.tell(draft(target, Notice.Kind.UNPROVED, 0, "no coordinator has said that readings prove the target")
                    .build());
        }
    }

    private void warn(Subject subject, boolean onTrack, int repeat) {
        long watts = lackWatts(subject);
        if (!onTrack) {
            alarmedMillis = clock.nowMillis();
            raiseAlarm(watts);
        }
        outlet.tell(draft(subject, Notice.Kind.UNCONFIRMED, watts, onTrack ? LATE : UNHEARD)
                .setAwaitingMeters(onTrack)
                .setRepeat(repeat)
                .build());
    }

    /** What was last known to be missing holds for as long as the units' setpoints can. A node that has just started or woken knows nothing. */
    private long lackWatts(Subject subject) {
        if (wordMillis < wokeMillis && clock.nowMillis() < wokeMillis + Outlook.FIRST_READINGS_MILLIS) {
            return 0;
        }
        if (clock.nowMillis() - wordMillis > Commanding.LONGEST_HOLD_MILLIS) {
            return subject.watts() + untakenWatts;
        }
        return untakenWatts != 0
                ? untakenWatts
                : episode.open().map(Alarm::getWatts).orElse(0L);
    }

    private boolean isAbandoned() {
        return clock.nowMillis() - Math.max(wordMillis, startedMillis) > CRITICAL_AFTER_MILLIS;
    }

    private void raiseAlarm(long watts) {
        alarmIsMild = !isAbandoned();
        // Nodes that heard the same last word give their alarms the same id.
        episode.raise(Alarm.newBuilder()
                .setId((wordMillis > NEVER ? word.getGivenUs() : clock.wallMicros()) / 1_000)
                .setCause(Alarm.Cause.NO_COORDINATOR)
                .setSeverity(alarmIsMild ? Alarm.Severity.WARNING : Alarm.Severity.CRITICAL)
                .setWatts(watts)
                .setDetail(UNHEARD));
    }

    private Notice.Builder draft(Subject subject, Notice.Kind kind, long watts, String cause) {
        Notice.Builder draft = outlet.draft(subject.epoch(), kind, watts, cause);
        subject.seq().ifPresent(draft::setSeq);
        subject.proposalToken().ifPresent(draft::setProposalToken);
        return draft;
    }
}
