package tidewell.dispatch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** Tells the operator at once, and sees to it that each warning also reaches the log. Good news is only told. */
final class Notices {
    private static final int MAX_REMEMBERED = 4_096;
    private static final int RETRY_MILLIS = 1_000;
    /** Several summaries' worth, so that a follower may lose some. */
    private static final int MET_PASSED_ON_MILLIS = 500;

    /** What clients drop repeats of. */
    private record Key(long epoch, Notice.Kind kind, int repeat) {
        static Key of(Notice notice) {
            return new Key(notice.getEpoch(), notice.getKind(), notice.getRepeat());
        }

        static Key first(long epoch, Notice.Kind kind) {
            return new Key(epoch, kind, Repeats.FIRST);
        }
    }

    private record Timed(Notice notice, long atMillis) {}

    private final Surroundings world;
    private final PoolState state;
    private final TargetInForce target;
    private final Trouble trouble = new Trouble();
    private final SequencedMap<Key, Notice> told = new LinkedHashMap<>();
    private final SequencedSet<Long> awaitedEpochs = new LinkedHashSet<>();
    /** With the time of the last try. */
    private final SequencedMap<Key, Timed> unlogged = new LinkedHashMap<>();

    private final Deque<Timed> latelyMet = new ArrayDeque<>();
    private long warnedMillis = -PeerClock.UNBOUNDED_MILLIS;
    private long shortMillis = -PeerClock.UNBOUNDED_MILLIS;

    Notices(Surroundings world, PoolState state, TargetInForce target) {
        this.target = target;
        this.world = world;
        this.state = state;
    }

    /** A notice of this node's, made now. */
    Notice.Builder draft(long epoch, Notice.Kind kind, long watts, String cause) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(kind)
                .setWatts(watts)
                .setCause(cause)
                .setRaisedUs(world.clock().wallMicros())
                .setNode(world.node());
    }

    /** Numbers a notice that is not its target's verdict. */
    void raiseLater(Notice.Builder draft) {
        raise(draft.setRepeat(
                Repeats.at(world.clock(), target.dueMillis(draft.getEpoch()), draft.getAwaitingMeters())));
    }

    void raise(Notice.Builder draft) {
        boolean followsMarked = draft.getKind() == Notice.Kind.UNCONFIRMED
                && draft.getRepeat() == Repeats.FIRST
                && !draft.getAwaitingMeters()
                && awaitedEpochs.contains(draft.getEpoch());
        pass(followsMarked ? draft.setRepeat(Repeats.FINAL) : draft);
    }

    /** For a verdict whose first number an unheard peer may have taken, with a notice that only awaits meters. */
    void raiseFinal(Notice.Builder draft) {
        long epoch = draft.getEpoch();
        if (!told.containsKey(Key.first(epoch, Notice.Kind.MET))
                && !told.containsKey(Key.first(epoch, Notice.Kind.SHORT))) {
            pass(draft.setRepeat(Repeats.FINAL));
        }
    }

    /** Takes a notice as it is, such as one of a peer. */
    void pass(Notice.Builder draft) {
        Notice notice = withSeq(draft);
        if (tell(notice) && !NoticeKinds.isGoodNews(notice.getKind()) && notice.getEpoch() > 0) {
            unlogged.put(Key.of(notice), new Timed(notice, world.nowMillis() - RETRY_MILLIS));
            if (unlogged.size() > MAX_REMEMBERED) {
                unlogged.pollFirstEntry();
            }
        }
    }

    /** @param news false for an entry that is read back after a restart */
    void logged(Notice notice, boolean news) {
        if (news) {
            tell(withSeq(notice.toBuilder()));
        } else {
            post(withSeq(notice.toBuilder().setReplayed(true)));
        }
        unlogged.remove(Key.of(notice));
    }

    private Notice withSeq(Notice.Builder notice) {
        if (!notice.hasSeq()) {
            state.seqOf(notice.getEpoch()).ifPresent(notice::setSeq);
        }
        return notice.build();
    }

    private boolean tell(Notice notice) {
        if (!post(notice)) {
            return false;
        }
        long nowMillis = world.nowMillis();
        long epoch = notice.getEpoch();
        switch (notice.getKind()) {
            case SHORT, UNCONFIRMED -> {
                trouble.warned(notice, nowMillis);
                if (state.isRecent(epoch) && !mayBeAnOldCopy(notice, nowMillis)) {
                    warnedMillis = Math.max(warnedMillis, raisedMillis(notice, nowMillis));
                    if (notice.getKind() == Notice.Kind.SHORT) {
                        shortMillis = Math.max(shortMillis, raisedMillis(notice, nowMillis));
                    }
                }
            }
            case MET -> {
                latelyMet.addLast(new Timed(notice, nowMillis));
                forgetMetBefore(nowMillis - MET_PASSED_ON_MILLIS);
                // A target that this replica cannot date may have been met long ago.
                long dueMillis = target.dueMillis(epoch).orElse(-PeerClock.UNBOUNDED_MILLIS);
                if (trouble.met(epoch, dueMillis + state.settings().getDeadlineMs())) {
                    raiseLater(restored(epoch, target.dueMillis(epoch)).setSeq(notice.getSeq()));
                }
            }
            case OPERATOR_SILENT, RESTORED, UNPROVED, UNRECOGNIZED -> {}
        }
        return true;
    }

    /** A verdict's key is the same at any time. Clients may have heard it long before a replica that catches up gives it. */
    private boolean mayBeAnOldCopy(Notice notice, long nowMillis) {
        long dueMillis = target.dueMillis(notice.getEpoch()).orElse(-PeerClock.UNBOUNDED_MILLIS);
        return Repeats.isVerdict(notice)
                && nowMillis > dueMillis + state.settings().getDeadlineMs();
    }

    /** A peer's warning was first heard when that peer raised it. Its wall clock may be ahead, so its number counts too. */
    private long raisedMillis(Notice notice, long nowMillis) {
        long millis = nowMillis - Math.max(0, (world.clock().wallMicros() - notice.getRaisedUs()) / 1_000);
        return notice.getNode() == world.node()
                ? millis
                : Math.min(
                        millis,
                        Repeats.raisedByMillis(notice, target.dueMillis(notice.getEpoch()))
                                .orElse(millis));
    }

    private boolean post(Notice notice) {
        if (notice.getAwaitingMeters() && notice.getRepeat() == Repeats.FIRST) {
            awaitedEpochs.add(notice.getEpoch());
            if (awaitedEpochs.size() > MAX_REMEMBERED) {
                awaitedEpochs.removeFirst();
            }
        }
        Notice twin = told.putIfAbsent(Key.of(notice), notice);
        if (twin != null) {
            // A client that heard the marked one first has dropped the alarm.
            if (notice.getAwaitingMeters() != twin.getAwaitingMeters()
                    && Repeats.isVerdict(twin)
                    && !notice.getReplayed()
                    && !twin.getReplayed()) {
                raiseFinal((twin.getAwaitingMeters() ? notice : twin).toBuilder());
            }
            return false;
        }
        if (told.size() > MAX_REMEMBERED) {
            told.pollFirstEntry();
        }
        world.notices().accept(notice);
        return true;
    }

    /** The meters show that power was in the band of the target in force, at this time or later. */
    void kept(long sinceMillis) {
        if (trouble.kept(sinceMillis)) {
            raiseLater(restored(state.last().getEpoch(), OptionalLong.of(sinceMillis)));
        }
    }

    /** No target is in force any more, so no warning stands. */
    void targetRanOut() {
        trouble.end();
    }

    /** Late meters say nothing of the present, so it says how old its proof may be. */
    private Notice.Builder restored(long epoch, OptionalLong sinceMillis) {
        String when = sinceMillis.isEmpty()
                ? ""
                : " within the last " + Math.ceilDiv(world.nowMillis() - sinceMillis.getAsLong(), 1_000) + " s";
        String what = epoch == state.last().getEpoch() && state.hasOutlivedTarget() ? "schedule" : "target";
        return draft(epoch, Notice.Kind.RESTORED, 0, "the meters show that the pool was back on its " + what + when);
    }

    /** While there are signs that power is outside the corridor now, no proof of an earlier time brings a restored. */
    void astray(boolean astray) {
        trouble.astray(astray);
    }

    boolean isAstray() {
        return trouble.isAstray();
    }

    Optional<Notice> trouble() {
        return trouble.at(world.nowMillis());
    }

    /** When the alarm that stands was last told. */
    Optional<Long> alarmedMillis() {
        return trouble.alarmedMillis();
    }

    /** Whether the target has had a warning for its verdict. */
    boolean hasWarnedOf(long epoch) {
        return told.containsKey(Key.first(epoch, Notice.Kind.SHORT))
                || told.containsKey(Key.first(epoch, Notice.Kind.UNCONFIRMED));
    }

    /** Whether some replica has said that the target's verdict awaits meters. */
    boolean awaitedMeters(long epoch) {
        return awaitedEpochs.contains(epoch);
    }

    /** When the operator was last warned about a target that was in force about then. */
    long warnedMillis() {
        return warnedMillis;
    }

    /** The same, by a short. */
    long shortMillis() {
        return shortMillis;
    }

    List<Notice> latelyMet() {
        forgetMetBefore(world.nowMillis() - MET_PASSED_ON_MILLIS);
        return latelyMet.stream().map(Timed::notice).toList();
    }

    private void forgetMetBefore(long oldestMillis) {
        latelyMet.removeIf(met -> met.atMillis() < oldestMillis);
    }

    /**
     * An entry was overwritten, and its epoch went to the target with this seq, which must get notices of its own. Those of
     * another target are void, since it was never accepted. A retry of the same one still owes them to the log.
     */
    void overwritten(long epoch, long seq) {
        told.keySet().removeIf(key -> key.epoch() == epoch);
        awaitedEpochs.remove(epoch);
        unlogged.values()
                .removeIf(waiting ->
                        waiting.notice().getEpoch() == epoch && waiting.notice().getSeq() != seq);
    }

    /** Passes on, once in a while, each notice of a committed epoch that the log still lacks. */
    void retry(Consumer<Notice> toLog) {
        long nowMillis = world.nowMillis();
        unlogged.values().removeIf(waiting -> isDue(waiting, nowMillis) && isOfAnotherTarget(waiting.notice()));
        unlogged.replaceAll((_, waiting) -> {
            if (!isDue(waiting, nowMillis)) {
                return waiting;
            }
            toLog.accept(waiting.notice());
            return new Timed(waiting.notice(), nowMillis);
        });
    }

    private boolean isDue(Timed waiting, long nowMillis) {
        return waiting.notice().getEpoch() <= state.last().getEpoch() && nowMillis - waiting.atMillis() >= RETRY_MILLIS;
    }

    /** A replica that has left never learned that the epoch went to another. */
    private boolean isOfAnotherTarget(Notice notice) {
        return notice.hasSeq() && state.seqOf(notice.getEpoch()).orElse(notice.getSeq()) != notice.getSeq();
    }

    /** All that the log still lacks, for a replica that stops. */
    List<Notice> unlogged() {
        return unlogged.values().stream().map(Timed::notice).toList();
    }

    Stream<Long> unloggedEpochs() {
        return unlogged.keySet().stream().map(Key::epoch);
    }
}
