package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.planner.Planner;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.ShortfallSize;
import tidewell.protocol.Aim;
import tidewell.testkit.ManySeeds;

/** Every size that a planner gives has the truth between its least and its most, however far off its estimate is. */
@Tag("slow")
class SizeBoundsTest {
    /** Of the sold power. Bounds are by the units' meters, which are up to 1% off. */
    private static final double SPARE_SHARE = 0.01;

    private record Aimed(long watts, long dueMillis) {}

    /** It is about how near power came to the aim between two times of the scenario. */
    private record Said(Aimed aimed, long fromMillis, long toMillis, ShortfallSize size, boolean alarm) {}

    private final List<Said> said = new ArrayList<>();
    private LongSupplier clock = () -> 0;

    private Hearing run(Agents agents, String keys, DoubleUnaryOperator shareAt) {
        PoolCase pool = Hearing.withTargets(Hearing.pool(keys), shareAt);
        var run = new Hearing(pool, pool.settings(), () -> overheard(agents.planner()));
        clock = run.trial::nowMillis;
        run.trial.runPastTheLastTarget(4_500);
        return run;
    }

    private Planner overheard(Planner planner) {
        NavigableMap<Long, Aimed> aims = new TreeMap<>();
        return (Planner) Proxy.newProxyInstance(
                Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, (_, method, arguments) -> {
                    Object answer = method.invoke(planner, arguments);
                    if (method.getName().equals("aim")) {
                        aims.put((long) arguments[0], new Aimed(((Aim) arguments[1]).watts(), (long) arguments[2]));
                    } else if (answer instanceof CorridorStanding standing && !aims.isEmpty()) {
                        note(aims.lastEntry().getValue(), true, (long) arguments[0], standing.otherwise());
                    } else if (answer instanceof Outlook outlook) {
                        Aimed aimed = aims.get((long) arguments[0]);
                        if (aimed != null) {
                            note(aimed, false, (long) arguments[1], outlook);
                        }
                    }
                    return answer;
                });
    }

    private void note(Aimed aimed, boolean standing, long nowMillis, Outlook outlook) {
        ShortfallSize size = switch (outlook) {
            case Outlook.Shortfall lack -> lack.size();
            case Outlook.Unconfirmed doubt -> doubt.size();
            case Outlook.ReadOff read -> read.size();
            case Outlook.Met _, Outlook.Open _ -> null;
        };
        if (size != null) {
            long fromMillis = clock.getAsLong() - nowMillis + (standing ? size.asOfMillis() - 100 : aimed.dueMillis);
            boolean alarm = !(outlook instanceof Outlook.Unconfirmed doubt && doubt.onTrack());
            said.add(new Said(aimed, fromMillis, fromMillis + (standing ? 100 : 4_000), size, alarm));
        }
    }

    private void assertBoundsHold(Hearing run) {
        double spareWatts = SPARE_SHARE * (double) run.pool.pool().soldWatts();
        assertThat(said).anyMatch(Said::alarm);
        for (Said each : said) {
            DoubleSummaryStatistics kw = run.kw(each.fromMillis, each.toMillis).summaryStatistics();
            double aimedWatts = (double) each.aimed.watts;
            assertThat(aimedWatts - Math.clamp(aimedWatts, 1e3 * kw.getMin(), 1e3 * kw.getMax()))
                    .as("the watts that were missing, of %s", each)
                    .isBetween(
                            (double) each.size.leastWatts() - spareWatts, (double) each.size.mostWatts() + spareWatts);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WITH_OPEN_RECORDS", "WITH_NOTHING_BUT_READINGS"})
    void behindLateMeters(Agents agents) {
        assertBoundsHold(run(agents, """
                seed: 1, units: 150, duration_s: 36, columns: {sim_meter_ms: 1000, meter_lag_ms: 7000},
                events: [{at_s: 21.3, do: ignore, units: {share: 0.4}}]""", _ -> 0.9));
    }

    /** The next target turns power back before the deadline, and has not been sent when the size is first told. */
    @ParameterizedTest
    @CsvSource({"1, 3.5", "2, 3.5", "3, 3.5", "3, 6.5"})
    void forABriefTargetFarBeyondAllUnits(int seed, double share) {
        assertBoundsHold(run(
                Agents.WITH_OPEN_RECORDS,
                "seed: " + seed + ", units: 120, duration_s: 40, hardware: real",
                seconds -> seconds < 29.9 ? -1 : seconds < 31.9 ? share : 0.9));
    }

    @Test
    void andInManyFleetsForFiveTimesTheSoldPower() {
        ManySeeds.upTo(80).allPass(seed -> new SizeBoundsTest().forABriefTargetFarBeyondAllUnits(seed, 5));
    }

    /** No reading has shown how slow its units are. */
    @Test
    void inAPoolThatHasNeverMoved() {
        assertBoundsHold(run(
                Agents.WITH_OPEN_RECORDS,
                "seed: 2, units: 120, duration_s: 40, hardware: real",
                seconds -> seconds < 29.9 ? 0 : 3.5));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "do: ignore, units: {share: 1}",
                "do: ignore, units: {share: 0.7}",
                "do: trip, units: {share: 0.3}, for_s: 10",
                "do: silence, units: {share: 1}, for_s: 10",
                "do: derate, to_pct: 20, units: {share: 1}",
                "do: kill, node: [0, 1, 2], for_s: 0.5}, {at_s: 33, do: trip, units: {maker: m1}, for_s: 10"
            })
    void throughFaults(String event) {
        assertBoundsHold(run(
                Agents.WITH_OPEN_RECORDS,
                "seed: 1, units: 300, duration_s: 50, hardware: real, events: [{at_s: 31.3, " + event + "}]",
                seconds -> 0.8 + 0.05 * Math.sin(seconds / 3)));
    }

    /** Readings that have come pin it down. */
    @Test
    void theyAreCloseOnceALastingShortfallIsRead() {
        Hearing run = run(Agents.WITH_OPEN_RECORDS, """
                seed: 1, units: 300, duration_s: 50, events: [{at_s: 21.3, do: derate, to_pct: 20, units: {share: 1}}]""", _ -> 0.9);

        assertThat(said)
                .filteredOn(each -> each.toMillis - each.fromMillis == 4_000 && each.size.leastWatts() > 0)
                .hasSizeGreaterThan(10)
                .allMatch(each -> each.size.mostWatts() < 1.5 * (double) each.size.leastWatts());
        assertBoundsHold(run);
    }
}
