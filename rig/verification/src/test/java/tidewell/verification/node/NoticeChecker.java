package tidewell.verification.node;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidewell.verification.node.Books.Asked;
import tidewell.verification.node.Books.Told;
import tidewell.verification.node.Rows.Row;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Promise 3. Holds what the operator was told against true power, once a run is over. */
record NoticeChecker(Town town, Books books, Map<Long, Row> firstByEpoch) {
    /** From the operator to a node, and from the node back. */
    static final long WAY_MICROS = 20_000;

    /** The latest meter's lag and refresh, a report's period, and the second that an alarm may take. */
    private static final long READ_AND_ALARMED_MICROS = 3_700_000;

    private static final long HELD_MICROS = 500_000;
    private static final double PLAIN_MISS_BANDS = 1.5;

    void check(List<Row> logged) {
        Set<Long> loggedEpochs = logged.stream()
                .filter(row -> List.of("short", "unconfirmed").contains(row.text("kind")))
                .map(row -> row.whole("epoch"))
                .collect(Collectors.toSet());
        long firstMicros = books.targets.stream()
                .mapToLong(target -> target.acceptedMicros)
                .min()
                .orElseThrow();
        for (Asked target : books.targets) {
            if (target.dueMicros > firstMicros && town.wasCalm(target.dueMicros, books.deadlineMicros(target))) {
                town.count("targets in a calm");
                town.timeline.require(
                        target.epoch > 0,
                        Check.RECOVERS,
                        "%s: %s came in a calm, and was not accepted",
                        books.name,
                        target);
            }
            Row first = firstByEpoch.get(target.epoch);
            if (first != null && first.whole("seq") == target.seq) {
                judge(target, first.watts("scheduled_kw"), loggedEpochs.contains(target.epoch));
            }
        }
    }

    /** A node with no replica cannot name the target. */
    private boolean isInTime(Told told, Asked target) {
        return isInTime(told, target, 0);
    }

    private boolean isInTime(Told told, Asked target, long laterMicros) {
        return told.atMicros() >= target.dueMicros
                && told.atMicros() <= books.deadlineMicros(target) + laterMicros + WAY_MICROS
                && (told.seq() == null || told.isOf(target));
    }

    /** Power that only passes through the band, or leaves it again, has not made a short false. Nor has a unit that the desk added since, or a grid limit that it raised since.  */
    private void checkShort(Told told, Asked target, long scheduledWatts) {
        town.count("targets said to be short");
        long deadlineMicros = books.deadlineMicros(target);
        LongSummaryStatistics power = books.power(deadlineMicros - HELD_MICROS, deadlineMicros);
        long watts = target.watts + scheduledWatts;

        town.timeline.require(
                !isHeld(target, watts, power)
                        || gainedAUnitSince(told, target)
                        || isOfALimitRaisedSince(told, target, watts)
                        || isTrueByItself(told),
                Check.TRUE_NOTICES,
                "%s: %s was held at its deadline, and said to be short: %s",
                books.name,
                target,
                told);
    }

    /** It says that the target is no longer kept, so power was not in the band for all of the deadline before it. */
    private void checkRepeatedShort(Told told, Asked target) {
        long fromMicros = told.raisedMicros() - books.deadlineMillis * 1_000L - Books.CLOCKS_APART_MICROS;
        if (fromMicros > target.dueMicros && fromMicros < told.atMicros()) {
            town.count("lapses said to be short");
            LongSummaryStatistics delivery = books.delivery(
                    fromMicros, Math.min(told.atMicros(), told.raisedMicros() + Books.CLOCKS_APART_MICROS));
            town.timeline.require(
                    !isHeld(target, target.watts, delivery) || isTrueByItself(told),
                    Check.TRUE_NOTICES,
                    "%s: %s was held for a deadline, and said to be short: %s",
                    books.name,
                    target,
                    told);
        }
    }

    /** It says that the pool does not aim for the target. */
    private boolean isTrueByItself(Told told) {
        return told.cause().contains("is not followed")
                || (told.cause().equals("the pool is limited to its award") && told.atMicros() > books.limitedMicros);
    }

    private boolean isHeld(Asked target, long watts, LongSummaryStatistics power) {
        return Math.max(power.getMax() - watts, watts - power.getMin())
                <= books.bandWatts(target.watts, Books.LEAST_BAND_PCT);
    }

    private boolean gainedAUnitSince(Told told, Asked target) {
        return books.joinedMicros.stream()
                .anyMatch(
                        micros -> micros >= told.raisedMicros() && micros <= books.deadlineMicros(target) + WAY_MICROS);
    }

    private boolean isOfALimitRaisedSince(Told told, Asked target, long towardWatts) {
        return told.cause().contains("the grid limits")
                && town.raisedLimits(towardWatts).stream()
                        .anyMatch(raise -> raise.meets(told.raisedMicros(), books.deadlineMicros(target)));
    }

    /** How far power stayed from the target, signed like what is missing. */
    private double gapWatts(Asked target, long scheduledWatts) {
        LongSummaryStatistics power = books.power(target.dueMicros, books.deadlineMicros(target) + WAY_MICROS);
        long watts = target.watts + scheduledWatts;
        return (double) (watts - Math.clamp(watts, power.getMin(), power.getMax()));
    }

    /** Of a target's verdict. A unit that the desk added since, or a limit that it raised since, can only lessen the gap. */
    private void checkBounds(Told told, Asked target, double gapWatts) {
        double bandWatts = books.widestBandWatts(target.watts);
        if (told.repeat() <= 1 && told.bounds().isPresent()) {
            town.count("verdicts with bounds");
            Books.Bounds bounds = told.bounds().get();
            double beyondWatts =
                    gapWatts - Math.clamp(gapWatts, bounds.leastWatts() - bandWatts, bounds.mostWatts() + bandWatts);
            int sign = bounds.leastWatts() + bounds.mostWatts() > 0 ? 1 : -1;
            boolean lackedLess = beyondWatts * sign < 0 && gapWatts * sign >= -bandWatts;
            town.timeline.require(
                    beyondWatts == 0
                            || (lackedLess
                                    && (gainedAUnitSince(told, target) || isOfALimitRaisedSince(told, target, sign))),
                    Check.TRUE_NOTICES,
                    "%s: %s lacked %.0f W, which is outside the bounds of %s",
                    books.name,
                    target,
                    gapWatts,
                    told);
        }
    }

    /** One of its own, or the pool's alarm stood between its due time and so long after its deadline. */
    private boolean hadAnAlarm(Asked target, long laterMicros) {
        return books.notices.stream().anyMatch(told -> told.isAlarm() && isInTime(told, target, laterMicros))
                || books.alarmedMicros.stream()
                        .anyMatch(micros -> micros >= target.dueMicros
                                && micros <= books.deadlineMicros(target) + laterMicros + WAY_MICROS);
    }

    private void judge(Asked target, long scheduledWatts, boolean warningIsLogged) {
        Timeline timeline = town.timeline;
        long deadlineMicros = books.deadlineMicros(target);
        List<Told> said = books.notices.stream()
                .filter(told -> told.epoch() == target.epoch && told.isOf(target))
                .toList();
        timeline.require(
                !target.watched || books.notices.stream().anyMatch(told -> isInTime(told, target)),
                Check.NEVER_SILENT,
                "%s: %s had no verdict in time: %s",
                books.name,
                target,
                said);
        timeline.require(
                warningIsLogged || !said.isEmpty() || books.mayHaveLostItsVerdict(target),
                Check.NEVER_SILENT,
                "%s: %s never got a verdict",
                books.name,
                target);
        said.stream()
                .filter(told -> told.kind().equals("short") && told.repeat() <= 1)
                .forEach(told -> checkShort(told, target, scheduledWatts));
        said.stream()
                .filter(told -> told.kind().equals("short") && told.repeat() > 1)
                .forEach(told -> checkRepeatedShort(told, target));
        double gapWatts = gapWatts(target, scheduledWatts);
        said.forEach(told -> checkBounds(told, target, gapWatts));
        if (books.touches(target, scheduledWatts, target.dueMicros, deadlineMicros + WAY_MICROS)) {
            town.count("targets reached");
            return;
        }
        String miss = "%s: %s with %d W scheduled was missed, at %s"
                .formatted(books.name, target, scheduledWatts, books.power(target.dueMicros, deadlineMicros));
        timeline.require(
                said.stream().noneMatch(told -> told.kind().equals("met")),
                Check.TRUE_NOTICES,
                "%s, and said to be met: %s",
                miss,
                said);
        if (target.watched) {
            town.count("misses that were owed a notice in time");
            boolean warned = books.notices.stream().anyMatch(told -> told.warns() && isInTime(told, target));
            timeline.require(warned, Check.NEVER_SILENT, "%s, with no warning in time: %s", miss, said);
            if (Math.abs(gapWatts) > PLAIN_MISS_BANDS * books.widestBandWatts(target.watts)) {
                town.count("plain misses");
                // Behind late meters it may be "not known yet" in time, and have its alarm with the readings.
                boolean awaitedMeters = town.makersWithLateMeters > 0
                        && said.stream().anyMatch(told -> told.marked() && isInTime(told, target))
                        && hadAnAlarm(target, READ_AND_ALARMED_MICROS);
                timeline.require(
                        hadAnAlarm(target, 0) || awaitedMeters,
                        Check.NEVER_SILENT,
                        "%s, with no alarm in time: %s",
                        miss,
                        said);
            }
        } else if (!books.mayHaveLostItsVerdict(target)) {
            town.count("misses with no watcher");
            timeline.require(
                    warningIsLogged || said.stream().anyMatch(Told::warns),
                    Check.NEVER_SILENT,
                    "%s, and never got a warning",
                    miss);
        }
    }
}
