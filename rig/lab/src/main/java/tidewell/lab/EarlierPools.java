package tidewell.lab;

import java.util.List;
import java.util.stream.IntStream;
import tidewell.planner.KindExchange;
import tidewell.planner.Planner;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;
import tidewell.scenario.Recipe;

/** Gives a trial what the catalog would have of its hardware, if other pools had worked with the same before. */
final class EarlierPools {
    private static final String REAL_POOL = "{pools: 1, units: 300, duration_s: 90, shape: sharp, hardware: real}";

    /** It is measured when it is first needed. */
    private static final class Real {
        static final Findings FINDINGS = measure(IntStream.range(9_000, 9_003)
                .mapToObj(seed -> PoolCase.of(
                                Recipe.parse(REAL_POOL).with("seed", seed).generate(), 0)
                        .getFirst())
                .toList());
    }

    private EarlierPools() {}

    /** What three pools of the real fleet have found in 90 s. */
    static Findings ofTheRealFleet() {
        return Real.FINDINGS;
    }

    /** Runs each, and keeps what its planners have measured by the catalog's rules. */
    static Findings measure(List<PoolCase> pools) {
        return Findings.NONE.with(IntStream.range(0, pools.size())
                .mapToObj(place -> measure(pools.get(place), "earlier" + place))
                .flatMap(List::stream)
                .toList());
    }

    /** Each seed's pools have the same names, and would else pass for one. */
    private static List<KindFinding> measure(PoolCase pool, String prefix) {
        var exchange = new KindExchange();
        new Trial(pool, pool.settings(), () -> Planner.create(exchange)).runPastTheLastTarget(0);
        return exchange.takeFound().stream()
                .map(found -> found.toBuilder().setLog(prefix + found.getLog()).build())
                .toList();
    }

    /** A node's, once the catalog has told it these. */
    static KindExchange exchangeWith(Findings findings) {
        var exchange = new KindExchange();
        exchange.stored(findings);
        return exchange;
    }
}
