package tidewell.dispatch.status;

import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.status.HouseForecast.Membership;
import tidewell.planner.figures.BesideSchedule;
import tidewell.planner.model.AnnouncedBaseline;
import tidewell.planner.model.Figures;
import tidewell.planner.model.LateBaselines;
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

    /** The leader's figures have the newest of every shard after so long. */
    private static final int SHARDS_SUMMED_MILLIS = 5_000;

    /** Figures come more often than this, unless a pool is set aside or its leader has only just woken. */
    private static final int READ_EVERY_MILLIS = 3_000;

    private final ReplicaEnvironment environment;
    private final PoolState state;
    private final BaselineDrift drift;

    private @Nullable HouseForecast houses;
    private long wholeFromMillis = Long.MIN_VALUE;
    private long splitUntilMillis = Long.MIN_VALUE;
    private long changingUntilMillis = Long.MIN_VALUE;
    private long version = -1;

    public BaselineKeeper(ReplicaEnvironment environment, PoolState state, BaselineDrift drift) {
        this.environment = environment;
        this.state = state;
        this.drift = drift;
    }

    /** Some of the pool's units may be in the figures of none of its logs. */
    void unitsAreBetweenLogs(long nowMillis) {
        wholeFromMillis = nowMillis + SHARDS_SUMMED_MILLIS;
    }

    /** @param settled their leader has had the time to hear its units, and this replica has what the log has declared */
    void read(Figures figures, boolean settled, long summedMillis, long nowMillis) {
        drift.advanceTo(nowMillis, state.settings().getDeadlineMs());
        followEnrolment(nowMillis);
        if (state.settings().hasShard()
                || (leadSeconds() == 0 && state.declared().newestSecond() < second())) {
            houses = null;
        } else if (settled && figures.answering() > 0) {
            figures.unheardBaseline().ifPresent(unheard -> count(HouseCount.Sums.of(figures, unheard), summedMillis));
        }
        if (houses != null) {
            houses.advanceTo(second());
        }
        if (!isInForce()) {
            drift.end(nowMillis);
            return;
        }
        long neededWatts = neededWatts(second()).orElse(0);
        long aimedWatts = aimedWatts().orElse(0);
        drift.add(
                houses == null
                        ? new BaselineDrift.Reading(
                                nowMillis,
                                neededWatts,
                                aimedWatts,
                                state.settings().getSoldW(),
                                nowMillis,
                                LateBaselines.NONE)
                        : new BaselineDrift.Reading(
                                nowMillis,
                                neededWatts,
                                aimedWatts,
                                houses.doubtWatts(horizonMillis(), nowMillis),
                                houses.readMillis(),
                                houses.late()));
    }

    private void followEnrolment(long nowMillis) {
        if (Shards.isBeingSplit(state.settings())) {
            splitUntilMillis = nowMillis + SHARDS_SUMMED_MILLIS;
        }
        if (version != state.roster().version()) {
            version = state.roster().version();
            changingUntilMillis = nowMillis + SHARDS_SUMMED_MILLIS;
        }
    }

    private Membership membership(long summedMillis) {
        if (summedMillis >= wholeFromMillis) {
            return Membership.WHOLE;
        }
        return summedMillis >= splitUntilMillis && summedMillis < changingUntilMillis
                ? Membership.CHANGING
                : Membership.UNSETTLED;
    }

    private void count(HouseCount.Sums sums, long summedMillis) {
        Membership membership = membership(summedMillis);
        if (houses != null) {
            houses.read(sums, membership, state.declared().newestSecond(), horizonMillis(), summedMillis);
        } else if (membership == Membership.WHOLE) {
            houses = new HouseForecast(sums, latelyDeclaredHouseWatts(), summedMillis);
            houses.resume(state.declared().joined());
        }
    }

    private OptionalDouble latelyDeclaredHouseWatts() {
        long second = state.declared().newestSecond();
        return state.declared().wattsAt(second).stream()
                .filter(_ -> second > second() - Baselines.LONGEST_LEAD_SECONDS)
                .mapToDouble(watts -> (double) (watts - scheduledWatts(second)))
                .findAny();
    }

    private long scheduledWatts(long second) {
        return EnergySchedule.wattsAt(state.settings(), second * 1_000 + 500);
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
                        houses != null
                                ? declared.getAsLong() - Math.round(houses.watts(second))
                                : state.last().getScheduledW());
    }

    /** How far the last epochs may have been from what the declared baseline needed. */
    public long doubtWatts() {
        long nowMillis = environment.nowMillis();
        return isInForce()
                ? drift.doubtWatts(nowMillis - 1_000L * AIMED_AHEAD_SECONDS, nowMillis) + unreadWatts(nowMillis)
                : 0;
    }

    /** What the houses can have done, while no figures show them. A verdict waits for those instead. */
    private long unreadWatts(long nowMillis) {
        if (houses != null && nowMillis <= houses.readMillis() + READ_EVERY_MILLIS) {
            return 0;
        }
        return Baselines.unreadWatts(state.declared().wattsAt(second()).orElse(0), state.settings());
    }

    /** Those that the log lacks, and that can still be announced with the whole lead. */
    public Declarations due() {
        long firstSecond = second() + leadSeconds() + 1;
        boolean goesOn = state.declared().wattsAt(firstSecond - 1).isPresent();
        if (leadSeconds() == 0 || houses == null || !(houses.hasSettled() || goesOn || isInForce())) {
            return Declarations.getDefaultInstance();
        }
        long housesWatts = Math.round(houses.forecastWatts());
        var due = Declarations.newBuilder();
        LongStream.range(firstSecond, firstSecond + Baselines.LOGGED_EARLY_SECONDS)
                .filter(second -> state.declared().wattsAt(second).isEmpty())
                .forEach(second -> due.addAtS(second).addWatts(housesWatts + scheduledWatts(second)));
        List<Declarations.Joined> joined = houses.joined();
        if (!state.declared().joined().containsAll(joined)) {
            due.addAllJoined(joined);
        }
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
        long errorWatts = houses == null ? 0 : houses.errorWatts();
        long aheadSecond = second + leadSeconds();
        Optional<AnnouncedBaseline> announced = state.declared().wattsAt(aheadSecond).stream()
                .mapToObj(watts -> new AnnouncedBaseline(aheadSecond, watts, errorWatts))
                .findAny();
        long declaredWatts =
                inForce ? state.declared().wattsAt(second).orElse(beside.baselineWatts()) : beside.baselineWatts();
        return beside.declaring(declaredWatts - beside.baselineWatts(), errorWatts, announced);
    }

    /** Delivery then rests on the baselines of silent units too. */
    MeterSumQuality shown(MeterSumQuality ofMeters) {
        boolean sure = !isInForce()
                || (houses != null
                        && houses.doubtWatts(horizonMillis(), environment.nowMillis())
                                        + unreadWatts(environment.nowMillis())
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
