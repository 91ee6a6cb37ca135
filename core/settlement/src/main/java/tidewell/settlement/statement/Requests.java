package tidewell.settlement.statement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tidewell.protocol.Award;
import tidewell.protocol.Timeline;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.KeepChange;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Phase;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Schedule;
import tidewell.settlement.segment.Revisions;

/** What a pool was asked for, under the settings of the time. */
final class Requests {
    /** A target, in force until the next is due, the settings change, or the pool stops keeping it. */
    record Request(
            long fromMicros, long toMicros, long watts, long scheduledWatts, Phase phase, PoolSettings settings) {
        private Request endedBy(long micros) {
            return new Request(
                    Math.min(fromMicros, micros), Math.min(toMicros, micros), watts, scheduledWatts, phase, settings);
        }

        private Request endingAt(long micros) {
            return new Request(fromMicros, micros, watts, scheduledWatts, phase, settings);
        }
    }

    /**
     * An epoch's last revision, and the place of its last request.
     *
     * @param standingSinceMicros when its target was due, unless that had run out
     */
    private record Latest(long proposedMicros, int request, OptionalLong standingSinceMicros) {}

    private final List<Request> all = new ArrayList<>();
    /** Each that the pool had, oldest first. */
    private final List<PoolSettings> settingsSeen = new ArrayList<>();

    private final Map<Long, Latest> byEpoch = new HashMap<>();
    private PoolSettings lastSettings = PoolSettings.getDefaultInstance();
    private long epoch;
    private long untilMicros;
    private long lastNoticeMicros;
    /** The place of the last target's first request. New settings and the pool's own epochs made those after it. */
    private int targetsFirst;

    private final Edition edition;
    /** When the newest revision was made, if a disputed clock dated it and its target stood. */
    private OptionalLong disputedMicros = OptionalLong.empty();

    Requests(Edition edition) {
        this.edition = edition;
    }

    /** Takes the revisions of the pool's own log, in order. The first of a standing target need not be among them. */
    void add(Allocation logged, PoolSettings settings) {
        // Each is read by itself, since the one before it may not be among them.
        Allocation revision = Timeline.complete(logged, settings, Allocation.getDefaultInstance());
        boolean changed = settingsSeen.isEmpty() || !settings.equals(lastSettings);
        if (changed) {
            settingsSeen.add(toKeep(settings));
        }
        lastSettings = settings;
        // A revision may have been planned just before the settings that it follows in the log.
        changed |= revision.getPhase().getUntilUs() != untilMicros;
        untilMicros = revision.getPhase().getUntilUs();
        if (revision.getEpoch() > epoch) {
            epoch = revision.getEpoch();
            endBeforeALeap(revision.getDueUs());
            boolean isNewTarget = revision.getKeptMs() == 0;
            long fromMicros = endFrom(isNewTarget ? targetsFirst : all.size() - 1, revision.getDueUs(), settings);
            targetsFirst = isNewTarget ? all.size() : targetsFirst;
            add(revision, fromMicros, fromMicros);
        } else if (changed && revision.getProposedUs() < all.getLast().toMicros()) {
            add(revision, endFrom(all.size() - 1, revision.getProposedUs(), settings), revision.getDueUs());
        }
        OptionalLong since =
                hasRunOut(logged) || revision.getProposedUs() >= all.getLast().toMicros()
                        ? OptionalLong.empty()
                        : OptionalLong.of(revision.getDueUs() - Timeline.keptMicros(revision));
        byEpoch.put(epoch, new Latest(revision.getProposedUs(), all.size() - 1, since));
        disputedMicros = logged.getTimeInDoubt() && since.isPresent() && edition.includes(Edition.NINTH)
                ? OptionalLong.of(revision.getProposedUs())
                : OptionalLong.empty();
    }

    /** A target seems to have run out before the next, but no revision says so. If its clock was disputed, the time may have leapt. */
    private void endBeforeALeap(long nextDueMicros) {
        if (disputedMicros.isPresent() && nextDueMicros > all.getLast().toMicros()) {
            Request last = all.getLast();
            all.set(all.size() - 1, last.endedBy(Math.max(last.fromMicros(), disputedMicros.getAsLong())));
        }
    }

    /** A day can have thousands of settings, and their grid limits would fill the memory. */
    static PoolSettings toKeep(PoolSettings settings) {
        return settings.toBuilder().clearLimits().clearPrequalification().build();
    }

    /** After all revisions. A target that cannot be followed gets none, but later settings say when its keep changed. */
    void followKeepChanges(List<PoolSettings> settings) {
        List<KeepChange> changes = settings.stream()
                .flatMap(each -> each.getKeepChangesList().stream())
                .distinct()
                .toList();
        for (Latest latest : byEpoch.values()) {
            latest.standingSinceMicros().ifPresent(dueMicros -> follow(changes, latest, dueMicros));
        }
    }

    /**
     * Any node dates a change, by a clock that may be wrong. So the log's order says which changes count: those between
     * the target's last revision and the next request.
     */
    private void follow(List<KeepChange> allChanges, Latest latest, long dueMicros) {
        int place = latest.request();
        Request request = all.get(place);
        boolean isLast = place + 1 == all.size();
        long nextMicros = isLast ? Long.MAX_VALUE : all.get(place + 1).fromMicros();
        List<KeepChange> known = request.settings().getKeepChangesList();
        List<KeepChange> changes =
                isLast ? allChanges : withEarlier(all.get(place + 1).settings().getKeepChangesList(), allChanges);
        int firstNew = known.isEmpty() ? 0 : changes.indexOf(known.getLast()) + 1;
        long toMicros = request.toMicros();
        for (KeepChange change : changes.subList(firstNew, changes.size())) {
            long atMicros = Math.max(change.getFromUs(), latest.proposedMicros());
            if (atMicros < toMicros && nextMicros >= request.toMicros()) {
                toMicros = Math.min(nextMicros, Math.max(atMicros, dueMicros + change.getKeepTargetMs() * 1_000L));
            }
        }
        all.set(place, request.endingAt(Math.max(request.fromMicros(), toMicros)));
    }

    /** Settings hold only their latest changes, but those of each cut are kept. */
    private static List<KeepChange> withEarlier(List<KeepChange> latest, List<KeepChange> allChanges) {
        int end = latest.isEmpty() ? 0 : allChanges.indexOf(latest.getLast()) + 1;
        return end > latest.size() ? allChanges.subList(0, end) : latest;
    }

    /** After the keep's changes. Where a change of the keep has no time, as with 0.4.0, only the notice shows that a target ran out. */
    void add(Notice notice) {
        lastNoticeMicros = Math.max(lastNoticeMicros, notice.getRaisedUs());
        Latest latest = byEpoch.get(notice.getEpoch());
        if (notice.getKind() == Notice.Kind.OPERATOR_SILENT
                && latest != null
                && notice.getRaisedUs() > latest.proposedMicros() + Revisions.CLOCK_STEP_MICROS) {
            Request request = all.get(latest.request());
            all.set(latest.request(), request.endedBy(Math.max(request.fromMicros(), notice.getRaisedUs())));
        }
    }

    /** Last of all. What a target asks beyond the record's end, and the holds that outlast it, may not have come yet. */
    void endWithTheRecord(long lastProposedMicros) {
        if (!all.isEmpty()) {
            Request last = all.getLast();
            long endMicros = Math.max(last.fromMicros(), Math.max(lastProposedMicros, lastNoticeMicros));
            all.set(all.size() - 1, last.endedBy(endMicros + ScheduledPower.LONGEST_HOLD_MICROS));
        }
    }

    List<Request> all() {
        return all;
    }

    /**
     * An award may have been loaded while a target stood. Later settings still have it, since a load never changes the
     * past, unless they have forgotten that time.
     */
    Award awardAt(long second, Request request) {
        for (PoolSettings settings : settingsSeen.reversed()) {
            Schedule schedule = settings.getSchedule();
            if (Award.haveBegun(settings, second)
                    && Stream.of(schedule.getUp(), schedule.getDown())
                            .allMatch(steps -> steps.getFromSCount() == 0 || steps.getFromS(0) <= second)) {
                return Award.at(settings, second);
            }
        }
        return Award.at(request.settings(), second);
    }

    private void add(Allocation target, long fromMicros, long dueMicros) {
        PoolSettings settings = settingsSeen.getLast();
        long leftMicros = target.getPhase().getUntilUs() - target.getDueUs();
        all.add(new Request(
                fromMicros,
                Math.max(fromMicros, dueMicros + leftMicros),
                target.getTargetW(),
                target.getScheduledW(),
                target.getPhase(),
                settings));
    }

    /** A target that the pool gave up was still asked for. */
    private static boolean hasRunOut(Allocation target) {
        return target.hasRunOut() && !target.getRunOut().getGivenUp();
    }

    /**
     * Ends the requests from this place on, and gives the time from which the next counts. A target reaches the log after
     * it was due, so the one before it may have been revised or carried on meanwhile.
     */
    private long endFrom(int place, long atMicros, PoolSettings settings) {
        if (all.isEmpty()) {
            return atMicros;
        }
        Request last = all.getLast();
        // After a clock has gone back, the targets that follow must not all wait for the time that it showed.
        if (atMicros < last.fromMicros() - settings.getDeadlineMs() * 1_000L - Revisions.CLOCK_STEP_MICROS) {
            all.set(all.size() - 1, last.endedBy(last.fromMicros() + settings.getPeriodMs() * 1_000L));
            targetsFirst = all.size();
            return atMicros;
        }
        long nextMicros = Math.max(atMicros, all.get(place).fromMicros());
        all.subList(place, all.size()).replaceAll(request -> request.endedBy(nextMicros));
        return nextMicros;
    }
}
