package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.planner.KindExchange;
import tidewell.planner.Planner;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;

@Tag("slow")
class KnownKindsTest {
    private static final Findings OF_THREE_POOLS = EarlierPools.ofTheRealFleet();

    private static Hearing smallPool(int seed, KindExchange exchange) {
        PoolCase pool = Hearing.pool("seed: " + seed + ", units: 40, duration_s: 40, shape: sharp, hardware: real");
        var run = new Hearing(pool, pool.settings(), () -> Planner.create(exchange));
        run.trial.runPastTheLastTarget(4_200);
        return run;
    }

    private static double deliveredPercent(Findings findings) {
        var tally = new ScoreTally();
        IntStream.rangeClosed(1, 60)
                .parallel()
                .mapToObj(seed -> smallPool(seed, EarlierPools.exchangeWith(findings)))
                .forEach(run -> tally.add(run.pool, run.recording, run.score()));
        return tally.deliveredPercent();
    }

    @Test
    void aNewSmallPoolDeliversMoreForWhatOthersHaveMeasured() {
        assertThat(deliveredPercent(OF_THREE_POOLS)).isGreaterThan(deliveredPercent(Findings.NONE) + 3);
    }

    /** The homes of m3 ring by 20%, and those of m2 do not. */
    @Test
    void theirReadingsShowWhichKindsRing() {
        assertThat(OF_THREE_POOLS.knownTo("new", "m3", 4).orElseThrow().getDamping())
                .isLessThan(0.65f);
        assertThat(OF_THREE_POOLS.knownTo("new", "m2", 4).orElseThrow().getDamping())
                .isGreaterThan(0.7f);
    }

    @Test
    void onePoolsBadFitChangesNothingInAnother() {
        List<KindFinding> bad = OF_THREE_POOLS.all().stream()
                .map(found ->
                        found.toBuilder().setLog("bad").setDeadS(4).setWakeS(30).build())
                .toList();

        assertThat(smallPool(1, EarlierPools.exchangeWith(Findings.NONE.with(bad))).recording.samples)
                .isEqualTo(smallPool(1, new KindExchange()).recording.samples);
    }

    @Test
    void aPoolVouchesForNothingThatItWasOnlyTold() {
        KindExchange exchange = EarlierPools.exchangeWith(OF_THREE_POOLS);
        PoolCase idle = Hearing.withTargets(Hearing.pool("seed: 1, units: 40, duration_s: 4, hardware: real"), _ -> 0);

        new Trial(idle, idle.settings(), () -> Planner.create(exchange)).runPastTheLastTarget(0);

        assertThat(exchange.takeFound()).isEmpty();
    }

    @Test
    void aPoolThatAlreadyRunsLearnsOfThemToo() {
        var exchange = new KindExchange();
        PoolCase pool =
                Hearing.withTargets(Hearing.pool("seed: 1, units: 300, duration_s: 12, hardware: real"), _ -> 0);
        var told = new Hearing(pool, pool.settings(), () -> Planner.create(exchange));
        var untold = new Hearing(pool, pool.settings(), Planner::create);
        told.at(2_000, () -> exchange.stored(OF_THREE_POOLS));
        var toldFirst =
                new Hearing(pool, pool.settings(), () -> Planner.create(EarlierPools.exchangeWith(OF_THREE_POOLS)));
        long knownWatts = reachableWatts(toldFirst);

        assertThat(Math.abs(reachableWatts(told) - knownWatts))
                .isLessThan(Math.abs(reachableWatts(untold) - knownWatts) / 3);
    }

    private static long reachableWatts(Hearing run) {
        run.trial.runPastTheLastTarget(0);
        var up =
                run.trial.coordinator().replica.status().orElseThrow().figures().up();
        return up.inTimeWatts() + up.untestedWatts();
    }
}
