package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tidewell.planner.Planner;
import tidewell.planner.model.Figures;
import tidewell.protocol.Shards;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Prequalification;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.Unit.Standing;

/** A pool is asked for 300 kW, and all its units share a bound of 100 kW. It holds whichever planners steer them. */
@Tag("slow")
class SharesOfPlannersTest {
    private static final double BOUND_KW = 100;

    /** What the grid bears. */
    private static final double MOST_KW = 1.03 * BOUND_KW;

    private static final long CHANGED_MILLIS = 100_000;

    /** In a mixed pool the first are slow, and the others quick. */
    enum Half {
        FIRST("m1", "m2"),
        SECOND("m3", "m4");

        private final String one;
        private final String other;

        Half(String one, String other) {
            this.one = one;
            this.other = other;
        }

        boolean has(Unit unit) {
            return List.of(one, other).contains(unit.getMaker());
        }

        String dies() {
            return Stream.of(one, other)
                    .map(maker -> "{at_s: 95, do: agent_dies, units: {maker: " + maker + "}}")
                    .toList()
                    .toString();
        }
    }

    static List<Arguments> halves() {
        List<Arguments> halves = new ArrayList<>();
        for (Speeds speeds : Speeds.values()) {
            halves.add(Arguments.of(speeds, Half.FIRST));
        }
        halves.add(Arguments.of(Speeds.MIXED, Half.SECOND));
        return halves;
    }

    private static Hearing hearing(PoolCase pool) {
        return new Hearing(pool, pool.settings(), Planner::create);
    }

    /** As the catalog does it, the limit's ratings follow the units that are active. */
    private static void limit(Hearing run, Predicate<Unit> active, Standing otherwise, long fromSecond) {
        long ratedWatts = run.pool.roster().stream()
                .filter(active)
                .mapToLong(Unit::getDischargeW)
                .sum();
        var side = AreaLimit.Side.newBuilder()
                .setLimit(Steps.newBuilder().addFromS(fromSecond).addWatts((long) (BOUND_KW * 1e3)))
                .setPart(1)
                .setRatedW(ratedWatts);
        UnaryOperator<PoolSettings> limited = pool -> pool.toBuilder()
                .clearLimits()
                .addLimits(AreaLimit.newBuilder().setArea("north").setUp(side))
                .build();
        run.trial.cluster.settings(limited);
        stand(run, active, otherwise);
    }

    private static void stand(Hearing run, Predicate<Unit> active, Standing otherwise) {
        run.trial.cluster.amend(unit -> unit.toBuilder()
                .setArea("north")
                .setStanding(active.test(unit) ? Standing.ACTIVE : otherwise)
                .build());
    }

    private static void assertUsedAndKept(Hearing run, long againMillis) {
        run.trial.runPastTheLastTarget(0);

        assertThat(run.kw(80_000, 90_000)).as("before").allMatch(kw -> kw > 0.85 * BOUND_KW);
        assertThat(run.kw(0, 400_000).max().orElseThrow()).isLessThan(MOST_KW);
        assertThat(run.kw(againMillis, againMillis + 10_000))
                .as("in the end")
                .isNotEmpty()
                .allMatch(kw -> kw > 0.85 * BOUND_KW);
    }

    @ParameterizedTest
    @MethodSource("halves")
    void whenLoadedUnitsAreSuspended(Speeds speeds, Half suspended) {
        Hearing run = hearing(speeds.pool("duration_s: 300", _ -> 300));
        limit(run, _ -> true, Standing.SUSPENDED, 0);
        run.at(CHANGED_MILLIS, () -> limit(run, unit -> !suspended.has(unit), Standing.SUSPENDED, 0));

        assertUsedAndKept(run, 280_000);
    }

    @ParameterizedTest
    @MethodSource("halves")
    void whenUnitsJoinBesideLoadedOnes(Speeds speeds, Half loaded) {
        Hearing run = hearing(speeds.pool("duration_s: 300", _ -> 300));
        limit(run, loaded::has, Standing.SUSPENDED, 0);
        run.at(CHANGED_MILLIS, () -> limit(run, _ -> true, Standing.SUSPENDED, 0));

        assertUsedAndKept(run, 280_000);
    }

    @ParameterizedTest
    @MethodSource("halves")
    void whenThoseAgentsHaveDiedAndLeftTheirSetpoints(Speeds speeds, Half loaded) {
        Hearing run =
                hearing(speeds.pool("duration_s: 340, events: " + loaded.dies(), ", sim_revert_ms: 60000", _ -> 300));
        limit(run, loaded::has, Standing.SUSPENDED, 0);
        run.at(CHANGED_MILLIS, () -> limit(run, unit -> !loaded.has(unit), Standing.SUSPENDED, 0));

        assertUsedAndKept(run, 320_000);
    }

    @ParameterizedTest
    @MethodSource("halves")
    void soDoesTheUnfencedPower(Speeds speeds, Half loaded) {
        PoolCase pool = speeds.pool("duration_s: 200, events: " + loaded.dies(), ", sim_revert_ms: never", _ -> 300);
        var run = new Hearing(
                pool,
                pool.settings().toBuilder()
                        .setUnfencedW((long) (BOUND_KW * 1e3))
                        .build(),
                Planner::create);
        stand(run, loaded::has, Standing.RETIRED);
        run.at(CHANGED_MILLIS, () -> stand(run, _ -> true, Standing.RETIRED));

        assertUsedAndKept(run, 180_000);
    }

    /** The dead agents' units have all of the limit, and the tested group earns its share of that all the same. */
    @ParameterizedTest
    @MethodSource("halves")
    void whenAGroupIsTestedBesideThem(Speeds speeds, Half loaded) {
        Hearing run =
                hearing(speeds.pool("duration_s: 200, events: " + loaded.dies(), ", sim_revert_ms: 300000", _ -> 300));
        limit(run, loaded::has, Standing.SUSPENDED, 0);
        run.at(CHANGED_MILLIS, () -> {
            limit(run, _ -> true, Standing.SUSPENDED, 0);
            long fromSecond = run.trial.cluster.time.wallMicros() / 1_000_000 + 30;
            var test = Prequalification.newBuilder()
                    .setGroup("others")
                    .addAllSlots(run.pool.roster().stream()
                            .filter(unit -> !loaded.has(unit))
                            .map(Unit::getSlot)
                            .toList())
                    .addParts(Prequalification.Part.newBuilder()
                            .setShard(Shards.NONE)
                            .setUp(1)
                            .setDown(1))
                    .setFromS(fromSecond)
                    .setUntilS(fromSecond + 60)
                    .setSteps(Steps.newBuilder().addFromS(0).addWatts(80_000));
            test.setUnits(test.getSlotsCount());
            run.trial.cluster.settings(
                    pool -> pool.toBuilder().setPrequalification(test).build());
        });

        assertUsedAndKept(run, 180_000);
    }

    /** Nothing can show that before a reading does. */
    @ParameterizedTest
    @EnumSource
    void invertersThatGiveTooMuchAreTurnedDown(Speeds speeds) {
        for (String gain : List.of("1.1", "1.3")) {
            Hearing run = hearing(speeds.pool("duration_s: 400", ", sim_gain: " + gain, _ -> 300));
            limit(run, _ -> true, Standing.SUSPENDED, 0);
            run.trial.runPastTheLastTarget(0);

            assertThat(run.kw(130_000, 396_000).max().orElseThrow()).as(gain).isBetween(0.85 * BOUND_KW, MOST_KW);
        }
    }

    @ParameterizedTest
    @EnumSource
    void figuresAllowForALimitThatIsToCome(Speeds speeds) {
        Hearing run = hearing(speeds.pool("duration_s: 40", _ -> 20));
        limit(run, _ -> true, Standing.SUSPENDED, run.trial.cluster.time.wallMicros() / 1_000_000 + 600);
        run.trial.runPastTheLastTarget(0);

        Figures.Direction up =
                run.trial.coordinator().replica.status().orElseThrow().figures().up();
        assertThat((double) up.usableWatts()).isGreaterThan(3e3 * BOUND_KW);
        assertThat(up.lastingWatts()).isPositive();
        assertThat(List.of(up.lastingWatts(), up.sellableQuarterHourWatts(), up.sellableFourHoursWatts()))
                .allMatch(watts -> watts < 1e3 * BOUND_KW);
        assertThat(up.withheld().names()).containsExactly("north");
    }

    @ParameterizedTest
    @EnumSource
    void aNoticeNamesTheArea(Speeds speeds) {
        Hearing run = hearing(speeds.pool("duration_s: 40", _ -> 300));
        limit(run, _ -> true, Standing.SUSPENDED, 0);
        run.at(
                0,
                () -> run.trial.cluster.settings(
                        pool -> pool.toBuilder().setDeadlineMs(40_000).build()));
        run.trial.runPastTheLastTarget(10_000);

        assertThat(run.told).anyMatch(told -> told.notice().getCause().contains("the grid limits area north"));
    }
}
