package tidewell.dispatch.notices;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.wire.Alarm;
import tidewell.dispatch.wire.AlarmIds;
import tidewell.protocol.Clock;

/**
 * A pool's newest alarm. It begins with the first reason, and ends once there has been none for a while, so that trouble
 * which comes and goes is one alarm. Any thread may use it.
 *
 * <p>A coordinator that is deposed unawares may begin or end one that its successor never hears of. So its stream shows
 * neither before a majority has.
 */
public final class AlarmEpisode {
    /** Longer than a deadline, in which a reason that lasts is given again. */
    public static final int CALM_MILLIS = 6_000;

    /** Long enough for every node's stream to tell an amount that was found only once. */
    private static final int AMOUNT_STANDS_MILLIS = 700;

    private static final int IDS_REMEMBERED = 16;
    private static final int ENDED_IDS_TOLD = 3;
    private static final String PASSED = "over by the estimate, and was: ";

    private final Clock clock;
    private final SequencedSet<Long> shownIds = new LinkedHashSet<>();
    private @Nullable Alarm newest;
    private @Nullable Alarm largest;
    /** The newest that no successor will take back. */
    private @Nullable Alarm settled;
    /** That one's id on this node's stream. */
    private long shownId;
    /** When the newest began or ended. */
    private long turnedMillis;

    private boolean endIsDoubted;
    private long raisedMillis;
    /** When its present cause was last given. */
    private long causedMillis;

    AlarmEpisode(Clock clock) {
        this.clock = clock;
    }

    /** @param reason with the id that it gets if it begins an episode. The worst of the latest reasons is shown */
    public synchronized void raise(Alarm.Builder reason) {
        raisedMillis = clock.nowMillis();
        boolean unjudged = reason.getCause() == Alarm.Cause.NO_COORDINATOR;
        // No coordinator has been heard for so long that what it last knew says nothing of the present.
        boolean abandoned = unjudged && reason.getSeverity() == Alarm.Severity.CRITICAL;
        if (unjudged && newest != null && newest.hasEndUs() && settled != null && !settled.hasEndUs()) {
            // Other nodes may have shown the end, so it stays proposed. Here the alarm stands until that is known.
            endIsDoubted = true;
            if (abandoned) {
                settled = reason.setId(settled.getId())
                        .setStartUs(settled.getStartUs())
                        .build();
            }
            return;
        }
        boolean goesOn = unjudged && proposedOpen().isPresent();
        if (unjudged) {
            // Followers may stream the proposed one already, though no majority is known to have had it.
            proposedOpen().ifPresent(proposed -> reason.setId(proposed.getId()));
            newest = settled;
        }
        Optional<Alarm> before = proposedOpen();
        if (before.isEmpty()) {
            turnedMillis = raisedMillis;
            reason.setId(goesOn ? reason.getId() : nextId(reason.getId(), unjudged))
                    .setStartUs(clock.wallMicros());
        } else if (unjudged && !abandoned && before.get().getCause() != reason.getCause()) {
            // The coordinator may still have this alarm, and knows more of it.
            return;
        } else if (abandoned
                || reason.getCauseValue() >= before.get().getCauseValue()
                || raisedMillis - causedMillis >= CALM_MILLIS) {
            reason.setId(before.get().getId()).setStartUs(before.get().getStartUs());
        } else {
            restate(reason.getWatts(), _ -> reason.getDetail());
            noteSize();
            return;
        }
        boolean known = before.isPresent() && before.equals(Optional.ofNullable(settled));
        newest = reason.build();
        noteSize();
        causedMillis = raisedMillis;
        if (unjudged || known) {
            settle();
        }
    }

    private void noteSize() {
        if (newest != null
                && (largest == null
                        || largest.getId() != newest.getId()
                        || Math.abs(newest.getWatts()) > Math.abs(largest.getWatts()))) {
            largest = newest;
        }
    }

    /** That alarm as it was when most was missing, of the times that this node raised it. */
    public synchronized Optional<Alarm> largest(long id) {
        return Optional.ofNullable(largest).filter(alarm -> alarm.getId() == id);
    }

    /** Ids rise, however the clocks that they come from differ. A coordinator's are even, so none is spent by a node's own alarm. */
    private long nextId(long wantedId, boolean ofThisNodeAlone) {
        long leastId = newest == null ? 0 : newest.getId() + 1;
        return ofThisNodeAlone ? odd(Math.max(wantedId - 1, leastId)) : odd(Math.max(wantedId, leastId) - 1) + 1;
    }

    /** A timer began it. The pool's alarm has that cause too, while no coordinator is heard. */
    public static boolean isOfOneNode(Alarm alarm) {
        return alarm.getCause() == Alarm.Cause.NO_COORDINATOR && alarm.getId() == odd(alarm.getId());
    }

    private static long odd(long leastId) {
        return leastId | 1;
    }

    /** The coordinator finds nothing wrong. */
    public synchronized void calm() {
        if (clock.nowMillis() - raisedMillis >= CALM_MILLIS) {
            end();
        } else if (clock.nowMillis() - raisedMillis >= AMOUNT_STANDS_MILLIS) {
            restate(0, detail -> detail.startsWith(PASSED) ? detail : PASSED + detail);
        }
    }

    /** A cause stands for a while after its reason. What is missing, and why, are of the present, and of the present target. */
    private void restate(long watts, UnaryOperator<String> detail) {
        proposedOpen()
                .filter(alarm ->
                        alarm.getCause() != Alarm.Cause.REFUSING && alarm.getCause() != Alarm.Cause.NO_COORDINATOR)
                .ifPresent(alarm -> {
                    boolean known = Objects.equals(alarm, settled);
                    newest = alarm.toBuilder()
                            .setWatts(watts)
                            .setDetail(detail.apply(alarm.getDetail()))
                            .build();
                    if (known) {
                        settle();
                    }
                });
    }

    /** A majority has had the coordinator's words up to this time. */
    public synchronized void heardUntil(long millis) {
        if (millis >= turnedMillis) {
            settle();
        }
    }

    /** The coordinator's alarm replaces this node's, and a node that succeeds it goes on with it. */
    synchronized void adopt(Optional<Alarm> coordinators) {
        if (coordinators.isEmpty()) {
            newest = settled;
            end();
        } else {
            newest = coordinators.get();
            raisedMillis = causedMillis = clock.nowMillis();
        }
        settle();
    }

    /** What a coordinator must know of this node's stream, to give its alarm an id that every node can show. */
    public synchronized Optional<AlarmIds> ids() {
        if (settled == null || settled.hasEndUs() || shownIds.size() < 2) {
            return Optional.empty();
        }
        var ids = AlarmIds.newBuilder().setStanding(shownId);
        Stream.concat(Stream.of(settled.getId()), shownIds.reversed().stream())
                .filter(id -> id != shownId)
                .limit(ENDED_IDS_TOLD)
                .forEach(ids::addEnded);
        return Optional.of(ids.build());
    }

    /** On a coordinator. If a replica has ended its alarm's id, the alarm goes on under the one that stands there, or else a new one. */
    public synchronized void avoidEnded(AlarmIds replicas) {
        proposedOpen()
                .filter(alarm -> replicas.getEndedList().contains(alarm.getId())
                        && !alarm.getDetail().startsWith(PASSED))
                .ifPresent(alarm -> {
                    long standing = replicas.getStanding();
                    boolean usable = standing > alarm.getId() && (standing == shownId || !shownIds.contains(standing));
                    long id = usable ? standing : nextId(shownIds.stream().reduce(standing, Math::max) + 1, false);
                    largest = largest(alarm.getId())
                            .map(worst -> worst.toBuilder().setId(id).build())
                            .orElse(null);
                    newest = alarm.toBuilder().setId(id).build();
                    settle();
                });
    }

    private void end() {
        proposedOpen().ifPresent(alarm -> {
            turnedMillis = clock.nowMillis();
            newest = alarm.toBuilder()
                    .setEndUs(Math.max(alarm.getStartUs(), clock.wallMicros()))
                    .build();
        });
    }

    /** An end is never taken back, and no trouble is hidden. So an alarm that has ended here comes back under the id of the one that stands, or a new one. */
    private void settle() {
        if (newest == null) {
            return;
        }
        if (settled == null || settled.getId() != newest.getId() || (settled.hasEndUs() && !newest.hasEndUs())) {
            boolean back = !newest.hasEndUs() && shownIds.contains(newest.getId());
            if (!back) {
                shownId = newest.getId();
            } else if (settled != null
                    && settled.hasEndUs()
                    && newest.getDetail().startsWith(PASSED)) {
                // Its trouble is over, so nothing is hidden if it stays ended here.
                return;
            } else if (settled == null || settled.hasEndUs()) {
                shownId = odd(Collections.max(shownIds) + 1);
            }
            shownIds.addLast(shownId);
        }
        if (shownIds.size() > IDS_REMEMBERED) {
            shownIds.removeFirst();
        }
        settled = newest;
        endIsDoubted = false;
    }

    /** For the coordinator's word. It may have ended. */
    public synchronized Optional<Alarm> proposed() {
        return Optional.ofNullable(newest);
    }

    /** For this node's stream. It may have ended. */
    public synchronized Optional<Alarm> newest() {
        return Optional.ofNullable(settled)
                .map(alarm -> alarm.getId() == shownId
                        ? alarm
                        : alarm.toBuilder().setId(shownId).build());
    }

    public synchronized Optional<Alarm> open() {
        return endIsDoubted ? Optional.ofNullable(settled) : proposedOpen();
    }

    private Optional<Alarm> proposedOpen() {
        return proposed().filter(alarm -> !alarm.hasEndUs());
    }
}
