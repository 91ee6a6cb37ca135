package tidewell.checker;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidewell.checker.Journals.Exported;
import tidewell.input.Numbers;
import tidewell.scenario.Target;

/** Scores each pool's targets against its true power, and checks promise 3. */
final class PoolCheck {
    private final Drill drill;
    private final Journals journals;
    private final Summary summary;
    private final Map<Target, Offered> offered;
    private final Map<InPool, List<Exported>> firstRevisions;

    PoolCheck(Drill drill, Journals journals, Summary summary, Map<Target, Offered> offered) {
        this.drill = drill;
        this.journals = journals;
        this.summary = summary;
        this.offered = offered;
        firstRevisions = journals.revisions().stream()
                .filter(row -> row.revision().number() == 0)
                .collect(groupingBy(row -> new InPool(row.pool(), row.revision().epoch())));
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
        PoolScore score = PoolScore.judge(drill.soldKw(pool), targets, power);
        return new Judged(
                pool, power, score, score.verdicts().stream().map(this::outcome).toList());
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
                latencyMillis(offer, verdict.reached()));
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

    /** Timed by the lowest revision that was sent. A target that was reached with no command is timed to its answer. */
    private double latencyMillis(Offered offer, boolean reached) {
        var lowest =
                summary.pool(offer.target().pool()).arrivals.ceilingEntry(new Revision(offer.epoch(), Long.MIN_VALUE));
        double unsent = reached ? offer.answeredMicros() : Double.POSITIVE_INFINITY;
        double doneMicros = lowest != null && lowest.getKey().epoch() == offer.epoch()
                ? lowest.getValue().lastMicros()
                : unsent;
        return (doneMicros - offer.dueMicros()) / 1000;
    }

    private static String share(double partKw, double wholeKw) {
        return Numbers.plain(Math.rint(partKw * 1000) / 1000) + " of " + Numbers.plain(wholeKw) + " kW";
    }

    private void breach(String example) {
        summary.findings.breach(Promise.ACCOUNTED, example);
    }
}
