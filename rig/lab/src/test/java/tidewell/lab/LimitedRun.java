package tidewell.lab;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tidewell.checker.AreaJudge;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;
import tidewell.scenario.GridLimit;

/** A trial of one pool whose units lie in areas at random. It follows the true power of those that have a limit. */
final class LimitedRun {
    private static final int SAMPLE_MILLIS = 100;

    /**
     * The first so many areas have a limit each way.
     *
     * @param share of an area's ratings
     * @param loadedSecond when the desk loads them
     */
    record Limits(int areas, int limited, double share, int loadedSecond, int fromSecond, int untilSecond) {
        static Limits lasting(int areas, int limited, double share) {
            return new Limits(areas, limited, share, -2, -2, Integer.MAX_VALUE);
        }
    }

    final Trial trial;
    private final PoolCase pool;
    private final Limits limits;
    private final List<Watch> watches;
    private int judgedFromSecond = Integer.MIN_VALUE;

    LimitedRun(PoolCase pool, Limits limits) {
        this.pool = pool;
        this.limits = limits;
        trial = new Trial(pool, pool.settings(), Contender.TIDEWELL::create);
        List<Unit> roster = pool.roster();
        int[] areas = new SplittableRandom(pool.seed())
                .ints(roster.size(), 0, limits.areas)
                .toArray();
        trial.cluster.amend(
                unit -> unit.toBuilder().setArea(name(areas[unit.getSlot()])).build());
        watches = IntStream.range(0, limits.limited)
                .mapToObj(area -> new Watch(
                        name(area),
                        roster.stream()
                                .filter(unit -> areas[unit.getSlot()] == area)
                                .toList()))
                .toList();
        trial.at(limits.loadedSecond * 1000L, this::load);
        trial.at(limits.fromSecond * 1000L, this::sample);
    }

    /** That of UTC, for one of the scenario. */
    long wallSecond(int second) {
        return (trial.cluster.time.wallMicros() / 1000 - trial.nowMillis()) / 1000 + second;
    }

    private static String name(int area) {
        return "a%03d".formatted(area);
    }

    Run run() {
        Recording recording = trial.runPastTheLastTarget(pool.deadlineMillis() + 200);
        return new Run(pool, trial.coordinator(), recording, pool.judge(recording));
    }

    /** The longest time for which any area passed its limit by more than the tolerance. */
    long longestExcessMillis() {
        return watches.stream()
                .mapToLong(watch -> Math.round(1e3 * watch.judge.longestOverSeconds()))
                .max()
                .orElse(0);
    }

    /** Leaves out the time before the desk confirms a limit that is loaded late. */
    LimitedRun judgedOnceConfirmed() {
        judgedFromSecond = limits.loadedSecond + AreaLimits.LEAD_SECONDS;
        return this;
    }

    /** Whether a unit lies in an area that has a limit. */
    boolean isLimited(int slot) {
        return watches.stream().flatMap(watch -> watch.units.stream()).anyMatch(unit -> unit.getSlot() == slot);
    }

    /** The share of their limits that the areas use now. */
    double usedShare(int sign) {
        return watches.stream().mapToDouble(watch -> sign * watch.watts()).sum()
                / watches.stream()
                        .mapToDouble(watch -> limits.share * watch.ratedWatts(sign))
                        .sum();
    }

    private void load() {
        List<AreaLimit> all = watches.stream().map(Watch::limit).toList();
        trial.cluster.settings(
                settings -> settings.toBuilder().addAllLimits(all).build());
    }

    private void sample() {
        if (trial.nowMillis() < limits.untilSecond * 1000L) {
            if (trial.nowMillis() >= judgedFromSecond * 1000L) {
                watches.forEach(Watch::sample);
            }
            trial.at(trial.nowMillis() + SAMPLE_MILLIS, this::sample);
        }
    }

    private final class Watch {
        private final String name;
        private final List<Unit> units;
        private final AreaJudge judge;

        Watch(String name, List<Unit> units) {
            this.name = name;
            this.units = units;
            double kwPerWatt = limits.share / 1e3;
            judge = new AreaJudge(List.of(new GridLimit(
                    name,
                    limits.fromSecond,
                    limits.untilSecond,
                    kwPerWatt * ratedWatts(1),
                    kwPerWatt * ratedWatts(-1))));
        }

        double ratedWatts(int sign) {
            ToLongFunction<Unit> rating = sign > 0 ? Unit::getDischargeW : Unit::getChargeW;
            return (double) units.stream().mapToLong(rating).sum();
        }

        double watts() {
            return units.stream()
                    .mapToDouble(unit -> trial.trueWatts(unit.getSlot()))
                    .sum();
        }

        AreaLimit limit() {
            return AreaLimit.newBuilder()
                    .setArea(name)
                    .setUp(side(1))
                    .setDown(side(-1))
                    .build();
        }

        private AreaLimit.Side.Builder side(int sign) {
            var steps = Steps.newBuilder()
                    .addFromS(wallSecond(limits.fromSecond))
                    .addWatts((long) (limits.share * ratedWatts(sign)))
                    .addFromS(wallSecond(limits.untilSecond) + 1)
                    .addWatts(-1);
            return AreaLimit.Side.newBuilder().setLimit(steps).setPart(1).setRatedW((long) ratedWatts(sign));
        }

        void sample() {
            judge.sample((double) trial.nowMillis() / 1e3, watts() / 1e3);
        }
    }
}
