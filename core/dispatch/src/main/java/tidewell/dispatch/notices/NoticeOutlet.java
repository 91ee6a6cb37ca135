package tidewell.dispatch.notices;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidewell.protocol.Clock;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Notice;

/** Streams each of a pool's notices once, and keeps each warning until the log has it. Any thread may use it. */
public final class NoticeOutlet {
    private static final int MAX_REMEMBERED = 4_096;

    /** Fewer, so that their copies in the node's files are known to be settled when those come. The files have the rest. */
    private static final int MAX_WAITING = MAX_REMEMBERED / 2;

    /** A hand-over of this many leaves room for the node's own warnings. */
    public static final int MAX_HANDED_OVER = MAX_WAITING / 2;

    /** Each node has one under way at most. */
    private static final int MAX_HANDOVERS = 16;

    private static final int RETRY_MILLIS = 1_000;

    /** What clients drop repeats of. */
    private record Key(long epoch, Notice.Kind kind, int repeat) {
        static Key of(Notice notice) {
            return new Key(notice.getEpoch(), notice.getKind(), notice.getRepeat());
        }
    }

    /** How far the notices of a target's verdict have come. */
    private enum Stage {
        UNSPOKEN,
        AWAITS_METERS,
        FINISHED,
        CLOSED;

        static Stage after(Notice notice) {
            boolean first = notice.getRepeat() == RepeatNumbers.FIRST;
            return switch (notice.getKind()) {
                case MET, SHORT, UNPROVED -> first ? CLOSED : UNSPOKEN;
                case UNCONFIRMED ->
                    !RepeatNumbers.isVerdict(notice)
                            ? UNSPOKEN
                            : first && !NoticeKinds.isAlarm(notice) ? AWAITS_METERS : FINISHED;
                case OPERATOR_SILENT, RESTORED, OVERRIDDEN, UNRECOGNIZED -> UNSPOKEN;
            };
        }
    }

    /**
     * @param replayed it was only read back from the log
     * @param settled the log has it, or never will
     */
    private record Told(boolean replayed, boolean settled) {}

    private record Waiting(Notice notice, long tryMillis) {}

    private final int node;
    private final Clock clock;
    private final Consumer<Notice> stream;

    /** What each hand-over still waits for. {@link #told} may forget a key before its sender asks again. */
    private final SequencedMap<List<Key>, Set<Key>> handovers = new LinkedHashMap<>();

    private final SequencedMap<Key, Told> told = new LinkedHashMap<>();
    private final SequencedMap<Long, Stage> stageByEpoch = new LinkedHashMap<>();
    private final SequencedMap<Key, Waiting> unlogged = new LinkedHashMap<>();
    private final AwaitedRestorations restoration = new AwaitedRestorations();

    public NoticeOutlet(int node, Clock clock, Consumer<Notice> stream) {
        this.node = node;
        this.clock = clock;
        this.stream = stream;
    }

    /** A notice of this node's, made now. */
    public Notice.Builder draft(long epoch, Notice.Kind kind, long watts, String cause) {
        return Notice.newBuilder()
                .setEpoch(epoch)
                .setKind(kind)
                .setWatts(watts)
                .setCause(cause)
                .setRaisedUs(clock.wallMicros())
                .setTimeInDoubt(clock.isInDoubt())
                .setNode(node);
    }

    public AwaitedRestorations restoration() {
        return restoration;
    }

    /** False for a repeat. */
    public synchronized boolean tell(Notice notice) {
        return tell(notice, clock.nowMillis(), false);
    }

    /** Another replica's. One of a mere proposal is streamed only once it is logged: its epoch may go to another target. */
    public synchronized void passOn(Notice notice) {
        if (!notice.hasProposalToken()) {
            tell(notice);
        } else if (!isSettled(notice)) {
            await(notice, clock.nowMillis());
        }
    }

    /**
     * The coordinator logs its own notices, unless it is lost first. They are news, even if a replica that is behind has
     * taken their entries for old ones.
     */
    public synchronized void echo(Notice coordinators) {
        tell(coordinators, clock.nowMillis() + RETRY_MILLIS, true);
    }

    private boolean tell(Notice notice, long tryMillis, boolean news) {
        Told twin = told.get(Key.of(notice));
        if (twin != null && !(news && twin.replayed())) {
            return false;
        }
        told.put(Key.of(notice), new Told(notice.getReplayed(), twin != null && twin.settled()));
        if (!hasReached(notice.getEpoch(), Stage.after(notice))) {
            stageByEpoch.put(notice.getEpoch(), Stage.after(notice));
        }
        if (twin == null && isForTheLog(notice)) {
            await(notice, tryMillis);
        }
        trim(told, MAX_REMEMBERED);
        trim(stageByEpoch, MAX_REMEMBERED);
        if (!notice.getReplayed()) {
            restoration.told(notice, clock.nowMillis());
        }
        stream.accept(notice);
        return true;
    }

    /** As the log has it, whose epochs are all committed. */
    public static Notice published(Notice notice) {
        return notice.hasProposalToken()
                ? notice.toBuilder().clearProposalToken().build()
                : notice;
    }

    private static boolean isForTheLog(Notice notice) {
        return !NoticeKinds.isGoodNews(notice.getKind()) && notice.getEpoch() > 0;
    }

    private void await(Notice notice, long tryMillis) {
        unlogged.putIfAbsent(
                Key.of(notice), new Waiting(notice.toBuilder().clearReplayed().build(), tryMillis));
        trim(unlogged, MAX_WAITING);
    }

    private static void trim(SequencedMap<?, ?> kept, int most) {
        if (kept.size() > most) {
            kept.pollFirstEntry();
        }
    }

    /** @param news false for an entry that is read back after a restart */
    public synchronized void logged(Notice notice, boolean news) {
        boolean handedOver = handovers.values().stream().anyMatch(awaited -> awaited.contains(Key.of(notice)));
        tell(notice.toBuilder().setReplayed(!news || handedOver).build());
        settled(notice);
    }

    /** The log has it, or never will. */
    public synchronized void settled(Notice notice) {
        Key key = Key.of(notice);
        unlogged.remove(key);
        told.computeIfPresent(key, (_, twin) -> new Told(twin.replayed(), true));
        handovers.values().forEach(awaited -> awaited.remove(key));
    }

    /** False also if it is forgotten. */
    public synchronized boolean isSettled(Notice notice) {
        Told twin = told.get(Key.of(notice));
        return twin != null && twin.settled();
    }

    /** Takes warnings that another replica has streamed, and says whether the log is done with them all. */
    public synchronized boolean log(List<Notice> old) {
        List<Key> keys = old.stream().map(Key::of).toList();
        Set<Key> awaited = handovers.computeIfAbsent(keys, _ -> new HashSet<>(keys));
        old.stream()
                .filter(notice -> isSettled(notice) || !isForTheLog(notice))
                .map(Key::of)
                .forEach(awaited::remove);
        for (Notice notice : old) {
            if (awaited.contains(Key.of(notice))) {
                passOn(notice.toBuilder().setReplayed(true).build());
                await(notice, clock.nowMillis());
            }
        }
        if (awaited.isEmpty()) {
            handovers.remove(keys);
        }
        trim(handovers, MAX_HANDOVERS);
        return awaited.isEmpty();
    }

    /** Whether a target has had any notice for its verdict. */
    public synchronized boolean hasSpokenOf(long epoch) {
        return hasReached(epoch, Stage.AWAITS_METERS);
    }

    /** Whether a target has had a notice that may be its last: any but one that awaits meters. */
    public synchronized boolean hasFinished(long epoch) {
        return hasReached(epoch, Stage.FINISHED);
    }

    /** Whether a target has had a notice that no readings can change. */
    public synchronized boolean hasClosed(long epoch) {
        return hasReached(epoch, Stage.CLOSED);
    }

    private boolean hasReached(long epoch, Stage stage) {
        return stageByEpoch.getOrDefault(epoch, Stage.UNSPOKEN).compareTo(stage) >= 0;
    }

    /**
     * The warnings to offer to the log now. Each comes once in a while until it is {@link #logged}.
     *
     * @param committedEpoch later ones may yet go to another target
     * @param isOfItsEpoch false for one whose epoch did
     */
    public synchronized List<Notice> dueForLog(long committedEpoch, Predicate<Notice> isOfItsEpoch) {
        if (unlogged.isEmpty()) {
            return List.of();
        }
        long nowMillis = clock.nowMillis();
        List<Notice> due = unlogged.values().stream()
                .filter(waiting -> waiting.notice().getEpoch() <= committedEpoch && waiting.tryMillis() <= nowMillis)
                .map(Waiting::notice)
                .toList();
        due.forEach(notice -> unlogged.put(Key.of(notice), new Waiting(notice, nowMillis + RETRY_MILLIS)));
        due.stream().filter(isOfItsEpoch.negate()).forEach(this::settled);
        return due.stream()
                .filter(notice -> unlogged.containsKey(Key.of(notice)))
                .toList();
    }

    public synchronized List<Notice> unlogged() {
        return unlogged.isEmpty()
                ? List.of()
                : unlogged.values().stream().map(Waiting::notice).toList();
    }
}
