package tidewell.settlement.ledger;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Supplier;
import tidewell.protocol.Clock;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.Entry;
import tidewell.protocol.log.LoggedAlarm;

/** Works out, on a coordinator, what its log still lacks of the pool's alarm and of the acknowledgements that have come. */
final class AlarmClerk {
    /** An alarm that only grows is logged again each time that it has grown by this much, and at its end. */
    private static final double GROWTH = 1.25;

    /** Whoever sent one that is dropped asks again. */
    private static final int MAX_WAITING = 64;

    private record Wanted(long alarm, Acknowledgement acknowledgement) {}

    private final Clock clock;
    private final SequencedSet<Wanted> waiting = new LinkedHashSet<>();
    private Lapses lapses = new Lapses();
    private Supplier<Optional<LoggedAlarm>> source = Optional::empty;
    private Optional<LoggedAlarm> worstSeen = Optional.empty();

    AlarmClerk(Clock clock) {
        this.clock = clock;
    }

    void follow(Supplier<Optional<LoggedAlarm>> newest) {
        source = newest;
    }

    /** On every replica, since any may come to lead. */
    void revised(Entry revision) {
        lapses.revised(revision);
    }

    /** On every replica too: an entry of this token has changed the logged alarms. */
    void logged(long token) {
        lapses.alarmLogged(token);
    }

    /** A snapshot skips revisions, which is no lapse. */
    void restored(Optional<Entry> lastRevision, RecentAlarms logged) {
        lapses = new Lapses();
        lastRevision.ifPresent(lapses::revised);
        lapses.alarmsRestored(logged);
    }

    void acknowledge(long alarm, Acknowledgement acknowledgement) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Wanted(alarm, acknowledgement));
        }
    }

    /** If they do not get into the log, the next call has the alarm's events again, but not the acknowledgements. */
    List<AlarmEvent> news(RecentAlarms logged) {
        var events = new ArrayList<AlarmEvent>();
        Optional<LoggedAlarm> seen = look(logged);
        for (LoggedAlarm alarm : logged.all()) {
            // This coordinator never heard of it, or has gone on to another. So it knows only that it is over by now.
            if (!alarm.hasEndUs()
                    && seen.filter(own -> own.getId() == alarm.getId()).isEmpty()) {
                long endMicros = Math.max(alarm.getStartUs(), clock.wallMicros());
                events.add(event(
                        AlarmEvent.Kind.ENDED,
                        alarm.toBuilder().setEndUs(endMicros).build()));
            }
        }
        seen.ifPresent(
                now -> kindOfNews(logged.find(now.getId()), now).ifPresent(kind -> events.add(event(kind, now))));
        RecentAlarms after = logged;
        for (AlarmEvent event : events) {
            after = after.with(event.getAlarm());
        }
        lapses.unlogged(after, clock).ifPresent(lapse -> events.add(event(AlarmEvent.Kind.ENDED, lapse)));
        while (!waiting.isEmpty()) {
            Wanted wanted = waiting.removeFirst();
            after.find(wanted.alarm)
                    .filter(alarm -> !alarm.getAcknowledgementsList().contains(wanted.acknowledgement))
                    .ifPresent(alarm -> events.add(event(AlarmEvent.Kind.ACKNOWLEDGED, alarm, wanted.acknowledgement)));
        }
        return events.stream().map(this::dated).toList();
    }

    private Optional<LoggedAlarm> look(RecentAlarms logged) {
        worstSeen = source.get().map(now -> {
            LoggedAlarm seen = worstSeen
                    .filter(before -> before.getId() == now.getId())
                    .map(before -> LoggedAlarms.worstOf(before, now))
                    .orElse(now);
            return logged.find(now.getId())
                    .map(before -> LoggedAlarms.worstOf(before, seen))
                    .orElse(seen);
        });
        return worstSeen;
    }

    /** One that is over and was never logged needed nobody, or was only this node's own while it was cut off. */
    private static Optional<AlarmEvent.Kind> kindOfNews(Optional<LoggedAlarm> logged, LoggedAlarm now) {
        if (logged.isEmpty()) {
            return Optional.of(AlarmEvent.Kind.RAISED).filter(_ -> !now.hasEndUs());
        }
        LoggedAlarm before = logged.get();
        if (now.hasEndUs()) {
            return Optional.of(AlarmEvent.Kind.ENDED).filter(_ -> !before.hasEndUs());
        }
        boolean changed = before.hasEndUs()
                || LoggedAlarms.GRAVITY.compare(now, before) > 0
                || !LoggedAlarms.origin(now).equals(LoggedAlarms.origin(before))
                || Math.abs(now.getWatts()) > GROWTH * (double) Math.abs(before.getWatts());
        return Optional.of(AlarmEvent.Kind.CHANGED).filter(_ -> changed);
    }

    private static AlarmEvent event(AlarmEvent.Kind kind, LoggedAlarm alarm, Acknowledgement... added) {
        return AlarmEvent.newBuilder()
                .setKind(kind)
                .setAlarm(alarm.toBuilder().clearAcknowledgements().addAllAcknowledgements(List.of(added)))
                .build();
    }

    private AlarmEvent dated(AlarmEvent event) {
        return event.toBuilder()
                .setTakenUs(clock.wallMicros())
                .setTimeInDoubt(clock.isInDoubt())
                .build();
    }
}
