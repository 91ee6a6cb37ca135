package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.planner.Planner;
import tidewell.protocol.log.Order;
import tidewell.protocol.log.Schedule;
import tidewell.protocol.log.Steps;

/** The operator goes from 40 to 300 kW, and that target is ended before slow units have reached it. Then 40 kW are due. */
@Tag("slow")
class EndedTargetsTest {
    private static final long ENDED_MILLIS = 49_000;

    enum Logs {
        ONE,
        ONE_THAT_FAILS_OVER,
        SHARDS_THAT_FAIL_OVER;

        PoolCase of(Speeds speeds) {
            PoolCase pool = speeds.pool(
                    "duration_s: 240"
                            + (this != ONE
                                    ? ", events: [{at_s: 90, do: kill, node: 0, for_s: 5}, {at_s: 140, do: kill, node: 1, for_s: 5}]"
                                    : ""),
                    at -> at >= 40 && at < 50 ? 300 : 40);
            return this == SHARDS_THAT_FAIL_OVER ? pool.with(Sharding.of(2, 3, -1)) : pool;
        }
    }

    static List<Arguments> pools() {
        List<Arguments> pools = new ArrayList<>();
        for (Speeds speeds : Speeds.values()) {
            for (Logs logs : Logs.values()) {
                pools.add(Arguments.of(speeds, logs));
            }
        }
        return pools;
    }

    private static Hearing hearing(PoolCase pool) {
        return new Hearing(pool, pool.settings(), Planner::create);
    }

    private static long wallSecond(Hearing run) {
        return run.trial.cluster.time.wallMicros() / 1_000_000;
    }

    private static void order(Hearing run, long atMillis, Order.Builder order) {
        run.at(atMillis, () -> {
            long last = run.trial
                    .coordinator()
                    .replica
                    .status()
                    .orElseThrow()
                    .order()
                    .getNumber();
            run.trial.coordinator().replica.order(order.setAfter(last).build(), _ -> {});
        });
    }

    /** What was sent before the end has landed and gone again by then. */
    private static void assertStaysEnded(Hearing run, long fromMillis) {
        run.trial.runPastTheLastTarget(0);

        assertThat(run.kw(fromMillis, 236_000).max().orElseThrow()).isBetween(35.0, 60.0);
    }

    @ParameterizedTest
    @MethodSource("pools")
    void byAManualOrder(Speeds speeds, Logs logs) {
        Hearing run = hearing(logs.of(speeds));
        order(
                run,
                ENDED_MILLIS,
                Order.newBuilder()
                        .setKind(Order.Kind.MANUAL)
                        .setWatts(40_000)
                        .setUntilUs((wallSecond(run) + 3_600) * 1_000_000));

        assertStaysEnded(run, 90_000);
    }

    @ParameterizedTest
    @MethodSource("pools")
    void byAStopAndAResume(Speeds speeds, Logs logs) {
        Hearing run = hearing(logs.of(speeds));
        order(run, 45_000, Order.newBuilder().setKind(Order.Kind.STOP));
        order(run, 110_000, Order.newBuilder().setKind(Order.Kind.RESUME));

        assertStaysEnded(run, 110_000);
    }

    /** An earlier target that was reached would not come back anyway, so this one runs out while it is on its way. */
    @ParameterizedTest
    @MethodSource("pools")
    void byRunningOut(Speeds speeds, Logs logs) {
        PoolCase all = logs.of(speeds);
        PoolCase pool = Hearing.withTargets(
                all,
                all.targets().stream()
                        .filter(target -> target.atSeconds() < 46 || target.atSeconds() > 120)
                        .toList());

        assertStaysEnded(hearing(pool), 120_000);
    }

    /** The newest target is within the new award, and only the one before it is not. */
    @ParameterizedTest
    @MethodSource("pools")
    void byALowerAward(Speeds speeds, Logs logs) {
        PoolCase pool = logs.of(speeds);
        var run = new Hearing(
                pool,
                pool.settings().toBuilder()
                        .setLimitToAward(true)
                        .setSchedule(award(300_000))
                        .build(),
                Planner::create);
        run.at(53_000, () -> run.trial.cluster.schedule(award(50_000)));

        assertStaysEnded(run, 95_000);
    }

    /** Only a target is owed until its deadline. The schedule that was on top of it is not. */
    @ParameterizedTest
    @MethodSource("pools")
    void norDoesAScheduleThatWasWithdrawn(Speeds speeds, Logs logs) {
        PoolCase pool = logs.of(speeds);
        Hearing run = hearing(
                Hearing.withTargets(pool, _ -> 40e3 / (double) pool.pool().soldWatts()));
        run.at(40_000, () -> trade(run, 260_000));
        run.at(ENDED_MILLIS, () -> trade(run, 0));

        assertStaysEnded(run, 90_000);
    }

    private static void trade(Hearing run, long watts) {
        var energy = Steps.newBuilder().addFromS(0).addWatts(watts);
        run.trial.cluster.schedule(Schedule.newBuilder().setEnergy(energy).build());
    }

    private static Schedule award(long watts) {
        return Schedule.newBuilder()
                .setUp(Steps.newBuilder().addFromS(0).addWatts(watts))
                .build();
    }
}
