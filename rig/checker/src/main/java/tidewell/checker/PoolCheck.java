package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidewell.checker.Journals.Exported;
import tidewell.common.Numbers;
import tidewell.scenario.Target;

/** Scores each pool's targets against its true power, and checks promise 3. */
final class PoolCheck {
    private final Drill drill;
    private final Journals journals;
    private final Summary summary;
    private final Map<Target, Offered> offered;
    private final Suspects suspects;
    private final Map<InPool, List<Exported>> firstRevisions;
    private final Map<String, List<Journals.Notice>> alarmsByPool;

    PoolCheck(Drill drill, Journals journals, Summary summary, Map<Target, Offered> offered, Suspects suspects) {
        this.suspects = suspects;
        this.drill = drill;
        this.journals = journals;
        this.summary = summary;
        this.offered = offered;
        firstRevisions = journals.revisions().stream()
                .filter(row -> row.revision().number() == 0)
                .collect(groupingBy(row -> new InPool(row.pool(), row.revision().epoch())));
        alarmsByPool =
                journals.notices().stream().filter(Journals.Notice::isAlarm).collect(groupingBy(Journals.Notice::pool));
    }

    List<Judged> run() {
        journals.revisions().forEach(this::checkSum);
        PhysicsCheck physics = new PhysicsCheck(drill, summary);
        physics.checkFleet();
        return drill.targetsByPool.entrySet().stream()
                .map(pool ->
                        judge(pool.getKey(), pool.getValue(), physics.checkedPower(pool.getKey(), pool.getValue())))
                .toList();
    }

    private void checkSum(Exported row) {
        double totalKw = row.allocatedKw() + row.heldKw() + row.shortKw();
        boolean adds = Math.abs(totalKw - row.targetKw()) <= Rules.bandKw(drill.soldKw(row.pool()), row.targetKw());
        if (!adds) {
            breach(row.revision().of(row.pool()) + " accounts for " + share(totalKw, row.targetKw()));
        }
    }

    private Judged judge(String pool, List<Target> targets, PowerTrace power) {
        PoolScore score = PoolScore.judge(drill.soldKw(pool), drill.scenario.deadlineMillis(pool), targets, power);
        List<Judged.Outcome> outcomes =
                score.verdicts().stream().map(this::outcome).toList();
        List<Offered> offers = outcomes.stream().map(Judged.Outcome::offered).toList();
        score.lapses().forEach(lapse -> checkTold(pool, lapse, offers));
        AlarmScore alarms = AlarmScore.judge(
                score,
                drill.scenario.deadlineMillis(pool),
                target -> offers.get(target).accepted(),
                alarmsByPool.getOrDefault(pool, List.of()).stream()
                        .map(notice -> Math.round(notice.receivedMicros()) - drill.zeroMicros)
                        .toList());
        return new Judged(pool, power, score, alarms, outcomes);
    }

    /**
     * The notice must name a target that was in force about then. A target that was not accepted tells as much, and a
     * lapse that began in the warm-up may be told at any time since.
     */
    private void checkTold(String pool, PoolScore.Lapse lapse, List<Offered> offers) {
        double allowedMicros = offers.getFirst().allowedMicros();
        double startMicros = (double) (drill.zeroMicros + lapse.startMicros());
        double scoredMicros = offers.getFirst().dueMicros() + Rules.WARM_UP_SECONDS * Rules.SECOND_MICROS;
        double sinceMicros = startMicros - allowedMicros;
        double untilMicros = Math.max(startMicros, scoredMicros) + allowedMicros;
        if ((double) (drill.zeroMicros + lapse.endMicros()) <= untilMicros) {
            return;
        }
        for (int i = 0; i < offers.size() && offers.get(i).dueMicros() <= untilMicros; i++) {
            boolean near = i + 1 == offers.size() || offers.get(i + 1).dueMicros() >= sinceMicros;
            if (near && (!offers.get(i).accepted() || offers.get(i).warnedBetween(sinceMicros, untilMicros))) {
                return;
            }
        }
        breach(String.format(
                Locale.ROOT,
                "%s was outside the corridor for %.1f s from %.1f s, with no notice in time",
                pool,
                (lapse.endMicros() - lapse.startMicros()) / 1e6,
                lapse.startMicros() / 1e6));
    }

    private Judged.Outcome outcome(PoolScore.Verdict verdict) {
        Target target = verdict.target();
        Offered offer = Objects.requireNonNull(offered.get(target));
        boolean inFault = drill.scenario.events().stream()
                .anyMatch(event -> event.atSeconds() <= target.atSeconds()
                        && target.atSeconds() <= drill.endSeconds(event) + Rules.AFTER_FAULT_SECONDS);
        Judged.Outcome outcome = new Judged.Outcome(
                offer,
                verdict,
                checkAllocated(offer, verdict.bandKw()),
                inFault,
                latencyMillis(offer, verdict),
                verdict.delivered(offer.accepted()) ? List.of() : suspects.of(verdict));
        if (outcome.silentMiss()) {
            breach(Offered.name(target) + " was a silent miss");
        }
        return outcome;
    }

    /** Returns whether a notice was owed. */
    private boolean checkAllocated(Offered offer, double bandKw) {
        Target target = offer.target();
        boolean owed = false;
        for (Exported row : firstRevisions.getOrDefault(new InPool(target.pool(), offer.epoch()), List.of())) {
            if (offer.accepted() && Math.abs(row.allocatedKw() - target.kw()) > bandKw) {
                owed = true;
                if (!offer.warned()) {
                    breach(Offered.name(target) + " had " + share(row.allocatedKw(), target.kw())
                            + " allocated, and no notice in time");
                }
            }
        }
        return owed;
    }

    /** Timed by the lowest revision that was sent. A target that needed no move is timed to its answer. */
    private double latencyMillis(Offered offer, PoolScore.Verdict verdict) {
        PoolSummary pool = summary.pool(offer.target().pool());
        NavigableMap<Long, Double> lastArrivalMicros = new TreeMap<>();
        for (long epoch : offer.epochs()) {
            for (LogSummary log : pool.logs.values()) {
                log.arrivals
                        .subMap(new Revision(epoch, Long.MIN_VALUE), new Revision(epoch, Long.MAX_VALUE))
                        .forEach((revision, span) ->
                                lastArrivalMicros.merge(revision.number(), span.lastMicros(), Math::max));
            }
            if (!lastArrivalMicros.isEmpty()) {
                break;
            }
        }
        var lowest = lastArrivalMicros.firstEntry();
        boolean neededNoMove = verdict.metWhenDue() && !pool.epochsWithFirstCommands.contains(offer.epoch());
        double unsentMicros = verdict.reached() ? offer.answeredMicros() : Double.POSITIVE_INFINITY;
        double doneMicros = lowest == null || (lowest.getKey() > 0 && neededNoMove) ? unsentMicros : lowest.getValue();
        return (doneMicros - offer.dueMicros()) / 1000;
    }

    private static String share(double partKw, double wholeKw) {
        return Numbers.plain(Math.rint(partKw * 1000) / 1000) + " of " + Numbers.plain(wholeKw) + " kW";
    }

    private void breach(String example) {
        summary.findings.breach(Promise.ACCOUNTED, example);
    }
}
