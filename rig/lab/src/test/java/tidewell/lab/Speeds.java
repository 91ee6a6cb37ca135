package tidewell.lab;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;

/** The pools on which a rule must hold whichever planner steers the units. All have 40 batteries of 10 kW, and a deadline of five minutes. */
enum Speeds {
    QUICK(),
    SLOW("m1", "m2", "m3", "m4"),
    MIXED("m1", "m2");

    static final double RATED_KW = 400;

    private static final String BATTERY = "discharge_kw: 10, charge_kw: 10, capacity_kwh: 40, sim_house_kw: 0";
    private static final String LATE =
            "command_delay_ms: 30000, sim_command_delay_ms: 25000, reading_every_ms: 15000, sim_report_ms: 2000";

    private final String slowMakers;

    Speeds(String... slowMakers) {
        this.slowMakers = Arrays.stream(slowMakers)
                .map(maker -> maker + ": {" + LATE + "}")
                .collect(Collectors.joining(", "));
    }

    /** @param kwAt the target, by its time in seconds */
    PoolCase pool(String keys, DoubleUnaryOperator kwAt) {
        return pool(keys, "", kwAt);
    }

    /** @param columns more of them for every unit, each after a comma */
    PoolCase pool(String keys, String columns, DoubleUnaryOperator kwAt) {
        PoolCase pool = Hearing.pool(
                "units: 40, period_s: 4, deadline_s: 300, drops_per_h: 0, maker_shares: [40, 30, 20, 10], columns: {%s%s}, maker_columns: {%s}, %s"
                        .formatted(BATTERY, columns, slowMakers, keys));
        double soldKw = (double) pool.pool().soldWatts() / 1e3;
        return Hearing.withTargets(pool, at -> kwAt.applyAsDouble(at) / soldKw);
    }
}
