package tidewell.dispatch.status;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.state.PoolState;
import tidewell.planner.figures.BesideSchedule;
import tidewell.planner.model.AnnouncedBaseline;
import tidewell.planner.model.Figures;
import tidewell.planner.verdict.BaselineDrift;
import tidewell.protocol.Baselines;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Declarations;

/**
 * Says which baselines a pool with a lead declares next, and what its units must add to their houses' power to keep to those
 * that it has declared. See journal/decisions/declared-baseline.md.
 */
public final class BaselineKeeper {
    /** An epoch's power is there after about so long. */
    private static final int AIMED_AHEAD_SECONDS = 2;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final BaselineDrift drift;

    private HouseForecast houses = new HouseForecast();

    public BaselineKeeper(ReplicaEnvironment environment, PoolState state, BaselineDrift drift) {
        this.environment = environment;
        this.state = state;
        this.drift = drift;
    }

    /** @param settled their leader has had the time to hear its units */
    void read(Figures figures, boolean settled, long nowMillis) {
        drift.advanceTo(nowMillis, state.settings().getDeadlineMs());
        if (state.settings().hasShard() || (leadSeconds() == 0 && !isInForce())) {
            houses = houses.isKnown() ? new HouseForecast() : houses;
            return;
        }
        boolean whole = figures.unheardBaseline().isPresent() || leadSeconds() == 0;
        if (settled && whole && figures.answering() > 0 && !Shards.isBeingSplit(state.settings())) {
            houses.read(figures, horizonMillis(), nowMillis);
        }
        if (isInForce()) {
            drift.add(new BaselineDrift.Reading(
                    nowMillis,
                    neededWatts(second()).orElse(0),
                    aimedWatts().orElse(0),
                    houses.isKnown()
                            ? houses.doubtWatts(horizonMillis(), nowMillis)
                            : state.settings().getSoldW()));
        }
    }

    /** Whether the pool is held to a declared baseline in this second. */
    public boolean isInForce() {
        return state.declared().wattsAt(second()).isPresent() && !state.isStopped();
    }

    /** What an epoch that begins now asks on top of its target, the energy schedule included. Empty where none is declared. */
    public OptionalLong aimedWatts() {
        OptionalLong ahead = neededWatts(second() + AIMED_AHEAD_SECONDS);
        OptionalLong now = neededWatts(second());
        return now.isPresent() && ahead.isPresent() ? ahead : now;
    }

    /** A replica that has not read the houses yet goes by the last epoch. */
    private OptionalLong neededWatts(long second) {
        OptionalLong declared = state.declared().wattsAt(second);
        return declared.isEmpty()
                ? declared
                : OptionalLong.of(
                        houses.isKnown()
                                ? declared.getAsLong() - Math.round(houses.watts())
                                : state.last().getScheduledW());
    }

    /** How far the last epochs may have been from what the declared baseline needed. */
    public long doubtWatts() {
        long nowMillis = environment.nowMillis();
        return isInForce() ? drift.doubtWatts(nowMillis - 1_000L * AIMED_AHEAD_SECONDS, nowMillis) : 0;
    }

    /** Those that the log lacks, and that can still be announced with the whole lead. */
    public Declarations due() {
        long firstSecond = second() + leadSeconds() + 1;
        boolean goesOn = state.declared().wattsAt(firstSecond - 1).isPresent();
        if (leadSeconds() == 0 || !houses.isKnown() || !(houses.hasSettled() || goesOn || isInForce())) {
            return Declarations.getDefaultInstance();
        }
        var due = Declarations.newBuilder();
        LongStream.range(firstSecond, firstSecond + Baselines.LOGGED_EARLY_SECONDS)
                .filter(second -> state.declared().wattsAt(second).isEmpty())
                .forEach(second -> due.addAtS(second)
                        .addWatts(Math.round(houses.forecastWatts())
                                + EnergySchedule.wattsAt(state.settings(), second * 1_000 + 500)));
        return due.build();
    }

    /** The figures as the operator sees them: delivery is all power beyond the declared baseline, or else the live one. */
    Figures shown(Figures all) {
        long second = second();
        boolean inForce = isInForce();
        long besideWatts =
                inForce ? neededWatts(second).orElse(0) : state.last().getScheduledW();
        Figures beside = new BesideSchedule(state.settings(), besideWatts, second).figures(all);
        if (leadSeconds() == 0 && !inForce) {
            return beside;
        }
        long aheadSecond = second + leadSeconds();
        Optional<AnnouncedBaseline> announced = state.declared().wattsAt(aheadSecond).stream()
                .mapToObj(watts -> new AnnouncedBaseline(aheadSecond, watts, houses.errorWatts()))
                .findAny();
        long declaredWatts =
                inForce ? state.declared().wattsAt(second).orElse(beside.baselineWatts()) : beside.baselineWatts();
        return beside.declaring(declaredWatts - beside.baselineWatts(), houses.errorWatts(), announced);
    }

    /** Delivery then rests on the baselines of silent units too. */
    MeterSumQuality shown(MeterSumQuality ofMeters) {
        boolean sure = !isInForce()
                || (houses.isKnown()
                        && houses.doubtWatts(horizonMillis(), environment.nowMillis())
                                <= Pools.bandWatts(
                                        state.settings(), state.last().getTargetW()));
        return sure || ofMeters == MeterSumQuality.SILENT || ofMeters == MeterSumQuality.UNKNOWN
                ? ofMeters
                : MeterSumQuality.LACKS_POWER;
    }

    private long horizonMillis() {
        return 1_000L * (leadSeconds() + Baselines.LOGGED_EARLY_SECONDS);
    }

    private int leadSeconds() {
        return state.settings().getBaselineLeadS();
    }

    private long second() {
        return environment.clock().wallSeconds();
    }
}
