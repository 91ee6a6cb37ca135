package tidewell.verification.pool;

import static tidewell.protocol.log.Notice.Kind.MET;
import static tidewell.protocol.log.Notice.Kind.OPERATOR_SILENT;
import static tidewell.protocol.log.Notice.Kind.RESTORED;
import static tidewell.protocol.log.Notice.Kind.SHORT;
import static tidewell.protocol.log.Notice.Kind.UNCONFIRMED;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tidewell.protocol.Award;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.NoticeKinds;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.PoolSettings;
import tidewell.verification.pool.Truth.Told;
import tidewell.verification.world.Check;
import tidewell.verification.world.Life;
import tidewell.verification.world.Timeline;

/** Holds every notice that is left after dropping repeats against true power, and true power against the notices. */
final class NoticeChecker {
    private static final long SECOND = 1_000_000;
    private static final long STEP_MICROS = 100_000;

    /** How long after its deadline a verdict may wait for readings, and so how old the power is that a notice speaks of. */
    private static final long LATE_MICROS = 9 * SECOND;

    private static final long HOLD_MICROS = 10 * SECOND;

    /** A new setting is in the log within this time, or the pool has no coordinator. */
    private static final long SETTING_MICROS = 14 * SECOND;

    private static final long FLEET_WATTS = (long) Scene.UNITS * Battery.RATED_WATTS;

    /** A size may be off by a band, or by this share. */
    private static final double SIZE_SHARE = 0.2;

    /** A target from which power stays this far is an unalarmed miss, unless an alarm is within one deadline of it. */
    private static final double PLAIN_MISS_BANDS = 1.5;

    private record Span(double lowWatts, double highWatts) {
        boolean meets(LongSummaryStatistics power) {
            return power.getMax() >= lowWatts && power.getMin() <= highWatts;
        }
    }

    private final Scene scene;
    private final Timeline timeline;
    private final Truth truth;
    private final PoolSettings pool;
    private final long deadlineMicros;
    private final NavigableMap<Long, Allocation> firstByEpoch = new TreeMap<>();
    private final NavigableMap<Long, Allocation> targetByDueMicros = new TreeMap<>();
    private final NavigableMap<Long, Integer> keepMillisFromMicros;

    /** The ends of the deadlines through which some replica ran. */
    private final List<Long> witnessedMicros = new ArrayList<>();

    NoticeChecker(Scene scene, PoolSettings pool) {
        this.scene = scene;
        this.pool = pool;
        timeline = scene.timeline;
        truth = scene.audit.truth;
        deadlineMicros = truth.deadlineMicros();
        keepMillisFromMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, pool.getKeepTargetMs()));
        timeline.every(STEP_MICROS / 1_000, this::lookForWitnesses);
    }

    void due(Target target) {
        truth.due(target);
    }

    void keptFor(int millis) {
        keepMillisFromMicros.put(timeline.nowMicros(), millis);
    }

    private void lookForWitnesses() {
        long sinceMicros = timeline.nowMicros();
        List<Life> lives =
                scene.pool().running().stream().map(replica -> replica.life).toList();
        timeline.at(sinceMicros + deadlineMicros + STEP_MICROS, () -> {
            if (lives.stream().anyMatch(life -> life.ranSince(sinceMicros))) {
                witnessedMicros.add(timeline.nowMicros());
            }
        });
    }

    void finish(boolean exactMeters) {
        for (Allocation first : scene.audit.record().targets()) {
            firstByEpoch.put(first.getEpoch(), first);
            if (first.getKeptMs() == 0) {
                targetByDueMicros.put(dueMicros(first), first);
            }
        }
        targetByDueMicros.values().forEach(this::checkVerdict);
        truth.told(MET).forEach(this::checkMet);
        truth.told(SHORT).forEach(this::checkShort);
        truth.told(RESTORED).forEach(this::checkRestored);
        truth.told(OPERATOR_SILENT).forEach(this::checkStaysOut);
        witnessedMicros.forEach(this::checkLapse);
        checkLastWord(exactMeters);
    }

    /** A target that was not reached has an alarm, and a notice that awaits meters is never the last word. */
    private void checkVerdict(Allocation first) {
        List<Notice> said = truth.told(MET, SHORT, UNCONFIRMED, Notice.Kind.UNPROVED).stream()
                .map(Told::notice)
                .filter(notice -> notice.getEpoch() == first.getEpoch() && notice.getSeq() == first.getSeq())
                .toList();
        if (said.stream().anyMatch(Notice::getAwaitingMeters)) {
            scene.audit.count("targets that awaited meters");
        }
        timeline.require(
                said.stream().anyMatch(notice -> !notice.getAwaitingMeters()),
                Check.NEVER_SILENT,
                "epoch %d (seq %d) got no final verdict, but %d notices that await meters",
                first.getEpoch(),
                first.getSeq(),
                said.size());
        if (said.stream().noneMatch(notice -> notice.getKind() == MET || NoticeKinds.isAlarm(notice))) {
            scene.audit.count("targets left unproved");
            long dueMicros = dueMicros(first);
            long nearMicros = (band(first, PLAIN_MISS_BANDS).meets(powerInTime(first)) ? 2 : 1) * deadlineMicros;
            timeline.require(
                    band(first).meets(powerInTime(first))
                            || truth.warnings().stream()
                                    .anyMatch(told -> NoticeKinds.isAlarm(told.notice())
                                            && Math.abs(told.atMicros() - dueMicros) <= nearMicros),
                    Check.NEVER_SILENT,
                    "epoch %d was only called unproved, with no alarm near it, and power was %s",
                    first.getEpoch(),
                    powerInTime(first));
        }
    }

    private void checkMet(Told met) {
        scene.audit.count("targets said to be met");
        Allocation first = firstOf(met);
        require(band(first).meets(powerInTime(first)), Check.TRUE_NOTICES, met, "power was " + powerInTime(first));
    }

    private void checkShort(Told told) {
        Allocation first = firstOf(told);
        boolean verdict = told.notice().getRepeat() == 0;
        if (told.notice().getCause().contains("is not followed")) {
            checkGivenUp(told, first);
            return;
        }
        if (told.notice().getCause().equals("the pool is limited to its award")) {
            checkCut(
                    told,
                    first,
                    verdict ? dueMicros(first) + deadlineMicros - STEP_MICROS : told.atMicros() - deadlineMicros);
            return;
        }
        scene.audit.count(verdict ? "targets said to be short" : "lapses said to be short");
        long fromMicros = verdict ? dueMicros(first) : told.atMicros() - deadlineMicros;
        long toMicros = verdict ? fromMicros + deadlineMicros : told.atMicros();
        LongSummaryStatistics power = truth.power(fromMicros, toMicros);
        long askedWatts = verdict ? first.getTargetW() + first.getScheduledW() : askedWatts(first, told.atMicros());
        double bandWatts = truth.bandWatts(askedWatts - first.getScheduledW());
        Span band = new Span(askedWatts - bandWatts, askedWatts + bandWatts);
        boolean held = power.getMin() >= band.lowWatts() && power.getMax() <= band.highWatts();
        require(
                verdict ? !stayedIn(band, fromMicros, toMicros, SECOND / 2) : !held,
                Check.TRUE_NOTICES,
                told,
                "power was " + power);

        long watts = told.notice().getWatts();
        double slackWatts = Math.max(bandWatts, SIZE_SHARE * Math.abs(watts));
        long impliedWatts = askedWatts - watts;
        LongSummaryStatistics near = truth.power(fromMicros, Math.max(toMicros, told.atMicros() + deadlineMicros));
        if (verdict && Math.abs(impliedWatts + watts) > FLEET_WATTS) {
            // Units may trip unseen just before it is told, or after.
            near.accept(Long.signum(watts) * FLEET_WATTS);
        }
        // One that is told at once is about what the pool could give, which a newer target may keep it from giving.
        boolean forecast = verdict
                && !targetByDueMicros.subMap(fromMicros, false, toMicros, false).isEmpty();
        require(
                forecast || new Span(impliedWatts - slackWatts, impliedWatts + slackWatts).meets(near),
                Check.TRUE_NOTICES,
                told,
                "its size is wrong: power was " + near);
    }

    /** Once a target has run out, the pool owes what is left of its ramp. */
    private long askedWatts(Allocation first, long atMicros) {
        return scene.audit.record().allocations().stream()
                .filter(revision -> revision.getEpoch() == first.getEpoch() && revision.getProposedUs() <= atMicros)
                .reduce((_, newer) -> newer)
                .filter(Allocation::hasRunOut)
                .map(revision -> tidewell.protocol.Timeline.aim(revision).watts())
                .orElse(first.getTargetW() + first.getScheduledW());
    }

    /** The pool says what it does, and units may hold the target for a while yet. */
    private void checkGivenUp(Told told, Allocation first) {
        long watts = told.notice().getWatts();
        require(
                (watts == first.getTargetW() || watts == first.getTargetW() + first.getScheduledW())
                        && Math.abs(watts) > truth.bandWatts(first.getTargetW()),
                Check.TRUE_NOTICES,
                told,
                "that is not what was given up, or is within the band");
    }

    /** Its size is what lies beyond the award. What else the pool may lack is told apart. */
    private void checkCut(Told told, Allocation first, long otherMicros) {
        scene.audit.count("targets cut to the award");
        var beyond = LongStream.of(told.atMicros(), (told.atMicros() + otherMicros) / 2, otherMicros)
                .map(at -> Math.abs(
                        first.getTargetW() - Award.at(pool, at / SECOND).limit(first.getTargetW())))
                .summaryStatistics();
        long watts = Math.abs(told.notice().getWatts());
        long surelyWatts = told.notice().getRepeat() == 0 ? beyond.getMin() : beyond.getMax();
        require(
                surelyWatts > 2 * truth.bandWatts(first.getTargetW())
                        && watts >= beyond.getMin()
                        && watts <= beyond.getMax(),
                Check.TRUE_NOTICES,
                told,
                "beyond the award were " + beyond);
    }

    /** Power that only passes through the band on its way to another target has not made a short false. */
    private boolean stayedIn(Span band, long fromMicros, long toMicros, long forMicros) {
        return LongStream.iterate(fromMicros, at -> at + forMicros <= toMicros, at -> at + STEP_MICROS)
                .mapToObj(at -> truth.power(at, at + forMicros))
                .anyMatch(power -> power.getMin() >= band.lowWatts() && power.getMax() <= band.highWatts());
    }

    private void checkRestored(Told restored) {
        scene.audit.count("shortfalls said to have ended");
        long fromMicros = restored.atMicros() - deadlineMicros - LATE_MICROS;
        require(
                LongStream.iterate(fromMicros, at -> at < restored.atMicros(), at -> at + STEP_MICROS)
                        .anyMatch(at -> corridor(at, at + STEP_MICROS).meets(truth.power(at, at + STEP_MICROS))),
                Check.TRUE_NOTICES,
                restored,
                "power was never in the corridor");
    }

    /** A target within two bands of zero cannot be told from rest by power, but the log shows any. */
    private void checkStaysOut(Told silent) {
        long watts = Math.clamp(silent.notice().getWatts(), -pool.getSoldW() / 2, pool.getSoldW() / 2);
        long fromMicros = silent.atMicros() + pool.getRampDownMs() * 1_000L + HOLD_MICROS;
        Long nextMicros =
                targetByDueMicros.higherKey(truth.dueMicros(silent.notice().getSeq()));
        require(
                scene.audit.record().allocations().stream()
                        .filter(revision -> revision.getSeq() == silent.notice().getSeq())
                        .dropWhile(revision -> !revision.hasRunOut())
                        .allMatch(revision -> revision.hasRunOut() || revision.getTargetW() == 0),
                Check.STAYS_OUT,
                silent,
                "a later revision follows it again");
        List<Long> followedWatts = scene.audit.record().allocations().stream()
                .filter(revision -> revision.getSeq() == silent.notice().getSeq() && revision.hasRunOut())
                .map(revision -> Math.abs(revision.getPhase().getFollowedW()))
                .toList();
        require(
                followedWatts.equals(followedWatts.stream().sorted().toList().reversed()),
                Check.STAYS_OUT,
                silent,
                "more of it was followed again: " + followedWatts);
        if (nextMicros != null && nextMicros > fromMicros && Math.abs(watts) > 2 * truth.bandWatts(watts)) {
            scene.audit.count("targets that ran out");
            Span schedule = schedule(fromMicros - HOLD_MICROS, nextMicros);
            double edgeWatts =
                    (watts > 0 ? Math.max(0, schedule.highWatts()) : Math.min(0, schedule.lowWatts())) + 0.9 * watts;
            var back = watts > 0 ? new Span(edgeWatts, Double.MAX_VALUE) : new Span(-Double.MAX_VALUE, edgeWatts);
            LongSummaryStatistics power = truth.power(fromMicros, nextMicros);
            // A move to the schedule may be overshot for a moment by more than a small target. One that is back stays.
            boolean backInCalm = LongStream.iterate(fromMicros, at -> at < nextMicros, at -> at + STEP_MICROS)
                    .filter(at -> back.meets(truth.power(at, Math.min(nextMicros, at + STEP_MICROS))))
                    .anyMatch(at -> stoodOnItsSchedule(at - HOLD_MICROS, at));
            require(
                    !backInCalm && !stayedIn(back, fromMicros, nextMicros, 2 * SECOND),
                    Check.STAYS_OUT,
                    silent,
                    "power was later " + power);
        }
    }

    /** Neither did the schedule move, nor did a fault take half of it away. */
    private boolean stoodOnItsSchedule(long fromMicros, long toMicros) {
        Span schedule = schedule(fromMicros, toMicros);
        LongSummaryStatistics power = truth.power(fromMicros, toMicros);
        double watts = schedule.lowWatts();
        boolean fell = (watts > 0 && power.getMin() < watts / 2) || (watts < 0 && power.getMax() > watts / 2);
        return watts == schedule.highWatts() && !fell;
    }

    /** No deadline passes with power outside the corridor and no warning, however long the lapse has lasted. */
    private void checkLapse(long toMicros) {
        long fromMicros = toMicros - deadlineMicros - STEP_MICROS;
        boolean outside = LongStream.iterate(fromMicros, at -> at < toMicros, at -> at + STEP_MICROS)
                .noneMatch(at -> corridor(at, at + STEP_MICROS).meets(truth.power(at, at + STEP_MICROS)));
        // Nothing is watched once neither a target nor the schedule asks for power.
        Long dueMicros = targetByDueMicros.floorKey(toMicros);
        boolean asked = (dueMicros != null && !mayHaveRunOut(dueMicros, toMicros))
                || EnergySchedule.wattsAt(pool, fromMicros / 1_000) != 0;
        if (outside && asked) {
            scene.audit.count("deadlines outside the corridor");
            timeline.require(
                    truth.warnings().stream()
                            .anyMatch(told -> told.atMicros() >= fromMicros && told.atMicros() <= toMicros),
                    Check.NEVER_SILENT,
                    "from %d to %d ms power was outside the corridor with no warning: %s",
                    fromMicros / 1_000,
                    toMicros / 1_000,
                    truth.power(fromMicros, toMicros));
        }
    }

    /** An alarm is told again or ends in good news. So few late meters may never prove a target, but exact ones must. */
    private void checkLastWord(boolean exactMeters) {
        Allocation standing = targetByDueMicros.lastEntry().getValue();
        // One node's met answers another's doubt about that target, whichever came first.
        boolean met = truth.told(MET).stream().anyMatch(told -> told.notice().getSeq() == standing.getSeq());
        truth.told(SHORT, UNCONFIRMED, MET, RESTORED).stream()
                .filter(told -> !met
                        || told.notice().getKind() != UNCONFIRMED
                        || told.notice().getRepeat() > 1)
                .filter(told -> told.notice().getSeq() == standing.getSeq())
                .max(Comparator.comparingLong(Told::atMicros))
                .ifPresent(last -> require(
                        List.of(MET, RESTORED).contains(last.notice().getKind())
                                || ((!exactMeters || last.notice().getAwaitingMeters())
                                        && last.atMicros() > timeline.nowMicros() - 2 * deadlineMicros),
                        Check.RECOVERS,
                        last,
                        "it is the last word on a sound pool at " + scene.watts() + " W"));
    }

    /** All that may have been asked within a deadline before these times, widened by its band. */
    private Span corridor(long fromMicros, long toMicros) {
        long sinceMicros = fromMicros - deadlineMicros;
        var asked = new LongSummaryStatistics();
        var before = targetByDueMicros.floorEntry(sinceMicros);
        asked.accept(before == null ? 0 : before.getValue().getTargetW());
        long dueMicros = before == null ? sinceMicros : before.getKey();
        boolean ranOut = false;
        for (var next :
                targetByDueMicros.subMap(sinceMicros, false, toMicros, true).entrySet()) {
            ranOut |= mayHaveRunOut(dueMicros, next.getKey());
            dueMicros = next.getKey();
            asked.accept(next.getValue().getTargetW());
        }
        if (ranOut
                || mayHaveRunOut(dueMicros, toMicros)
                || wasDroppedBetween(before == null ? 0 : before.getKey(), toMicros)) {
            asked.accept(0);
        }
        // A step of the schedule may wait 2.5 s for a target.
        Span schedule = schedule(sinceMicros - 3 * SECOND, toMicros);
        double bandWatts = Math.max(truth.bandWatts(Math.max(-asked.getMin(), asked.getMax())), truth.bandWatts((long)
                Math.max(-schedule.lowWatts(), schedule.highWatts())));
        return new Span(
                asked.getMin() + schedule.lowWatts() - bandWatts, asked.getMax() + schedule.highWatts() + bandWatts);
    }

    /** As a target is after a restart of all, under a schedule. */
    private boolean wasDroppedBetween(long fromMicros, long toMicros) {
        return firstByEpoch.values().stream()
                .anyMatch(first -> first.getKeptMs() > 0
                        && first.getTargetW() == 0
                        && first.getDueUs() >= fromMicros
                        && first.getDueUs() <= toMicros);
    }

    /** A setting may reach the log long after it was made, so the one before it counts too. */
    private boolean mayHaveRunOut(long dueMicros, long atMicros) {
        return keepMillisFromMicros
                .subMap(keepMillisFromMicros.floorKey(dueMicros - SETTING_MICROS), true, atMicros, true)
                .values()
                .stream()
                .anyMatch(millis -> atMicros - dueMicros > millis * 1_000L - STEP_MICROS);
    }

    private Span schedule(long fromMicros, long toMicros) {
        var watts = LongStream.concat(
                        LongStream.iterate(fromMicros, at -> at < toMicros, at -> at + SECOND), LongStream.of(toMicros))
                .map(at -> EnergySchedule.wattsAt(pool, at / 1_000))
                .summaryStatistics();
        return new Span(watts.getMin(), watts.getMax());
    }

    private Span band(Allocation first) {
        return band(first, 1);
    }

    private Span band(Allocation first, double bands) {
        long watts = first.getTargetW() + first.getScheduledW();
        double bandWatts = bands * truth.bandWatts(first.getTargetW());
        return new Span(watts - bandWatts, watts + bandWatts);
    }

    private LongSummaryStatistics powerInTime(Allocation first) {
        return truth.power(dueMicros(first), dueMicros(first) + deadlineMicros);
    }

    private long dueMicros(Allocation first) {
        return first.getKeptMs() == 0 ? truth.dueMicros(first.getSeq()) : first.getDueUs();
    }

    private Allocation firstOf(Told told) {
        return firstByEpoch.getOrDefault(told.notice().getEpoch(), Allocation.getDefaultInstance());
    }

    private void require(boolean holds, Check check, Told told, String but) {
        Notice notice = told.notice();
        Allocation first = firstOf(told);
        timeline.require(
                holds,
                check,
                "at %d ms node %d said %s (repeat %d, %d W, %s) of epoch %d (seq %d, %d W and %d W scheduled), but %s",
                told.atMicros() / 1_000,
                notice.getNode(),
                notice.getKind(),
                notice.getRepeat(),
                notice.getWatts(),
                notice.getCause(),
                notice.getEpoch(),
                first.getSeq(),
                first.getTargetW(),
                first.getScheduledW(),
                but);
    }
}
