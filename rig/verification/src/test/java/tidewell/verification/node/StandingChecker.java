package tidewell.verification.node;

import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.LongStream;
import tidewell.protocol.Stamp;
import tidewell.verification.node.Books.Asked;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;

/** Checks what becomes of a target until the next that the record has. */
record StandingChecker(Town town, Books books, Map<Long, Row> firstByEpoch) {
    private static final long SECOND = 1_000_000;
    private static final long LONGEST_RAMP_MICROS = 8 * SECOND;
    private static final long OLDEST_PROOF_MICROS = 9 * SECOND;
    private static final long HOLD_MICROS = 13 * SECOND;
    /** Longer than a shard's units rest in a split. */
    private static final long LONGEST_REST_MICROS = 30 * SECOND;
    /** Power that is this far from zero cannot be mistaken for rest. */
    private static final long PLAIN_WATTS = 5_000;

    void check() {
        var recorded = new TreeSet<Long>();
        firstByEpoch.values().forEach(first -> recorded.add(first.whole("seq")));
        for (Asked target : books.targets) {
            Long next = recorded.higher(target.seq);
            long endMicros = next == null ? town.timeline.nowMicros() : books.targets.get(next.intValue()).dueMicros;
            if (target.epoch > 0
                    && endMicros > target.dueMicros
                    && books.losses.stream().noneMatch(loss -> loss.meets(target.dueMicros, endMicros))) {
                var keeps = books.keepMillis
                        .between(target.dueMicros, endMicros)
                        .mapToLong(millis -> millis * 1_000L)
                        .summaryStatistics();
                long standsUntilMicros = Math.min(endMicros, target.dueMicros + keeps.getMin());
                checkLapses(target, standsUntilMicros);
                books.notices.stream()
                        .filter(told -> told.isOf(target)
                                && raisedMicros(told, target) < standsUntilMicros - Books.CLOCKS_APART_MICROS)
                        .forEach(told -> checkNotice(told, target));
                if (Math.abs(target.watts) > PLAIN_WATTS) {
                    checkFollowed(target, standsUntilMicros);
                    checkStaysOut(target, target.dueMicros + keeps.getMax(), endMicros);
                }
            }
        }
    }

    /** No deadline passes with power off the target and no warning, while some node runs that knows the pool. */
    private void checkLapses(Asked target, long untilMicros) {
        long lengthMicros = books.deadlineMillis * 1_000L + 5 * NoticeChecker.WAY_MICROS;
        long standsMicros = standsFromMicros(target);
        for (long toMicros : books.witnessedMicros) {
            long fromMicros = toMicros - lengthMicros;
            if (fromMicros >= standsMicros
                    && toMicros <= untilMicros
                    && !books.mayTouch(target, fromMicros, toMicros)) {
                town.count("deadlines off a standing target");
                boolean warned = books.notices.stream()
                        .anyMatch(told -> told.warns() && told.atMicros() >= fromMicros && told.atMicros() <= toMicros);
                require(warned, Check.NEVER_SILENT, target, "stood, and had no warning", fromMicros, toMicros);
            }
        }
    }

    /** From its deadline, or once an answer or a command shows that it is committed. The answer may have been lost. */
    private long standsFromMicros(Asked target) {
        long deadlineMicros = books.deadlineMicros(target);
        if (target.acceptedMicros <= deadlineMicros) {
            return deadlineMicros;
        }
        return books.commands.entrySet().stream()
                .filter(command -> Stamp.epoch(command.getKey().stamp()) == target.epoch)
                .mapToLong(command -> Math.max(deadlineMicros, command.getValue().sentMicros))
                .reduce(target.acceptedMicros, Math::min);
    }

    /** A node that has just started dates its alarms by its own clock. If that is behind, the time of hearing stands in. */
    private static long raisedMicros(Books.Told told, Asked target) {
        return told.raisedMicros() < target.dueMicros ? told.atMicros() : told.raisedMicros();
    }

    /** It was raised while the target stood. */
    private void checkNotice(Books.Told told, Asked target) {
        long fromMicros = raisedMicros(told, target) - books.deadlineMillis * 1_000L - OLDEST_PROOF_MICROS;
        if (told.kind().equals("restored") && fromMicros > books.deadlineMicros(target)) {
            town.count("lapses said to have ended");
            require(
                    books.mayTouch(target, fromMicros, told.atMicros()),
                    Check.TRUE_NOTICES,
                    target,
                    "was said to be restored",
                    fromMicros,
                    raisedMicros(told, target));
        }
        require(
                !told.kind().equals("operator_silent"),
                Check.TRUE_NOTICES,
                target,
                "was said to have run out, and stood",
                target.dueMicros,
                raisedMicros(told, target));
    }

    /** Whatever else is done to the pool, only a fault brings it to rest for long. */
    private void checkFollowed(Asked target, long untilMicros) {
        for (long fromMicros = target.dueMicros;
                fromMicros + LONGEST_REST_MICROS <= untilMicros;
                fromMicros += SECOND) {
            long toMicros = fromMicros + LONGEST_REST_MICROS;
            if (books.limitedMicros > toMicros
                    && town.wasCalm(target.dueMicros, toMicros)
                    && hasSoundUnits(fromMicros, toMicros)) {
                town.count("seconds of a standing target in a calm");
                require(
                        !rests(fromMicros, toMicros),
                        Check.RECOVERS,
                        target,
                        "stood in a calm, and was not followed",
                        fromMicros,
                        toMicros);
            }
        }
    }

    private boolean hasSoundUnits(long fromMicros, long toMicros) {
        return town.homes.stream()
                        .filter(home -> home.pool().equals(books.name)
                                && home.troubles.stream().noneMatch(spell -> spell.meets(fromMicros, toMicros)))
                        .count()
                >= 2;
    }

    private void checkStaysOut(Asked target, long surelyOutMicros, long endMicros) {
        long outMicros = books.notices.stream()
                .filter(told -> told.kind().equals("operator_silent") && told.isOf(target))
                .mapToLong(Books.Told::atMicros)
                .reduce(surelyOutMicros, Math::min);
        long restMicros = LongStream.iterate(
                        outMicros, at -> at < outMicros + LONGEST_RAMP_MICROS + HOLD_MICROS, at -> at + SECOND)
                .filter(at -> rests(at, at + SECOND))
                .findFirst()
                .orElse(outMicros + LONGEST_RAMP_MICROS + HOLD_MICROS);
        long woundDownMicros = Math.max(restMicros, outMicros + LONGEST_RAMP_MICROS);
        // Setpoints that only run out, one after another, can pass any value. To follow a target takes a command.
        long loadedMicros = books.commands.values().stream()
                .filter(sent -> sent.watts != 0 && sent.sentMicros >= woundDownMicros - 2 * SECOND)
                .mapToLong(sent -> sent.sentMicros)
                .reduce(outMicros + LONGEST_RAMP_MICROS + HOLD_MICROS, Math::min);
        long fromMicros = Math.max(woundDownMicros, loadedMicros);
        if (fromMicros < endMicros) {
            town.count("targets that ran out");
            require(
                    !isFollowed(target, fromMicros, endMicros),
                    Check.STAYS_OUT,
                    target,
                    "had run out, and was followed",
                    fromMicros,
                    endMicros);
        }
    }

    /** While a schedule ramps, its power alone can pass for the target. */
    private boolean isFollowed(Asked target, long fromMicros, long toMicros) {
        return LongStream.iterate(fromMicros, at -> at < toMicros, at -> at + SECOND)
                .anyMatch(at -> {
                    long endMicros = Math.min(at + SECOND, toMicros);
                    LongSummaryStatistics schedule = books.schedule(at, endMicros);
                    long watts = target.watts + schedule.getMin();
                    // A fault leaves any part of a schedule.
                    long beyondWatts =
                            watts - Math.clamp(watts, Math.min(0, schedule.getMin()), Math.max(0, schedule.getMax()));
                    return schedule.getMin() == schedule.getMax()
                            && Math.abs(beyondWatts) > PLAIN_WATTS
                            && books.touches(target, schedule.getMin(), at, endMicros);
                });
    }

    private boolean rests(long fromMicros, long toMicros) {
        LongSummaryStatistics power = books.delivery(fromMicros, toMicros);
        return Math.max(power.getMax(), -power.getMin()) < PLAIN_WATTS / 10;
    }

    private void require(boolean holds, Check check, Asked target, String what, long fromMicros, long toMicros) {
        town.timeline.require(
                holds,
                check,
                "%s: %s %s from %d to %d ms: %s",
                books.name,
                target,
                what,
                fromMicros / 1_000,
                toMicros / 1_000,
                books.power(fromMicros, toMicros));
    }
}
