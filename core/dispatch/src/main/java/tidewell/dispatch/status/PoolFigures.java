package tidewell.dispatch.status;

import java.util.Optional;
import java.util.function.Consumer;
import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.shares.Statuses;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.verdict.ReportBreaks;
import tidewell.dispatch.wire.ShardStatus;
import tidewell.planner.model.Figures;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;

/** The figures for people. The leader works them out, and its followers show the last that they were told. */
public final class PoolFigures {
    private static final int EVERY_MILLIS = 950;

    /** A pool that is set aside reads no reports, so its figures have no news. */
    private static final int SET_ASIDE_EVERY_MILLIS = 4_000;

    /** A very large pool's last longer, so that they take the same small part of its thread. */
    private static final int UNITS_PER_MILLI = 60;

    /** Figures stand for this much longer than they should, which bridges a change of leader. */
    public static final int PATIENCE_MILLIS = 2_000;

    private final PoolState state;
    private final PoolPlanner planner;
    private final ReportBreaks breaks;
    private final Consumer<Figures> listener;

    private final BaselineKeeper baseline;
    private final SumWholeness wholeness = new SumWholeness();
    private final AwaitedUnits awaited = new AwaitedUnits();
    private Figures figures = Figures.NONE;
    private MeterSumQuality quality = MeterSumQuality.SILENT;
    private long enrolmentVersion = -1;
    private boolean told;
    private boolean setAside;
    private boolean justWoken;
    private long dueMillis = Long.MIN_VALUE;
    private long knownUntilMillis = Long.MIN_VALUE;

    public PoolFigures(
            PoolState state,
            PoolPlanner planner,
            ReportBreaks breaks,
            BaselineKeeper baseline,
            Consumer<Figures> listener) {
        this.baseline = baseline;
        this.breaks = breaks;
        this.listener = listener;
        this.state = state;
        this.planner = planner;
    }

    /** Only on a leader with a planner. */
    void workOutIfDue(long nowMillis) {
        if (nowMillis >= dueMillis && state.roster().defined()) {
            take(planner.figures(nowMillis), state.roster().version(), nowMillis, nowMillis);
            justWoken = breaks.hasJustWoken(nowMillis);
            baseline.read(figures, !justWoken, nowMillis, nowMillis);
            dueMillis = nowMillis + lifeMillis();
            told = false;
        }
    }

    /**
     * @param sentMillis at the earliest. Their age counts from then, since a pause or a cut can hold them up
     * @param stretchMillis of the leader's ticks, for which it waits to work the next out and again to send them
     * @param caughtUp whether this replica has applied what its log had committed when it started
     */
    public void heard(ShardStatus leaders, long sentMillis, long nowMillis, int stretchMillis, boolean caughtUp) {
        take(
                planner.adopt(leaders, nowMillis),
                leaders.getEnrolmentVersion(),
                nowMillis,
                sentMillis + 2L * stretchMillis);
        justWoken = leaders.getJustWoken();
        baseline.read(figures, caughtUp && !justWoken && areKnown(nowMillis), sentMillis, nowMillis);
    }

    private void take(Figures newer, long version, long nowMillis, long agingFromMillis) {
        figures = newer;
        awaited.follow(newer, !areKnown(nowMillis), nowMillis);
        if (Shards.isBeingSplit(state.settings())) {
            wholeness.unitsAreLeaving(nowMillis);
        }
        long ownVersion = state.roster().version();
        if (Shards.isBeingSplit(state.settings()) || planner.shards().enrolmentVersion(ownVersion) < ownVersion) {
            baseline.unitsAreBetweenLogs(nowMillis);
        }
        double bandWatts = Pools.bandWatts(state.settings(), state.last().getTargetW());
        quality = wholeness.of(newer, newer.units(), bandWatts, nowMillis);
        listener.accept(newer);
        enrolmentVersion = version;
        knownUntilMillis = agingFromMillis + lifeMillis() + PATIENCE_MILLIS;
    }

    BaselineKeeper baseline() {
        return baseline;
    }

    boolean areKnown(long nowMillis) {
        return nowMillis < knownUntilMillis;
    }

    /** While they are not known, no unit counts as answering. */
    Figures current(long nowMillis) {
        boolean known = areKnown(nowMillis);
        return awaited.markIn(known ? figures : PoolPlanner.allSilent(figures), known, nowMillis);
    }

    MeterSumQuality quality(long nowMillis) {
        if (!areKnown(nowMillis) || quality == MeterSumQuality.SILENT) {
            return MeterSumQuality.SILENT;
        }
        return justWoken || breaks.hasJustWoken(nowMillis) ? MeterSumQuality.UNKNOWN : quality;
    }

    /** Of the roster that they describe. */
    long enrolmentVersion() {
        return enrolmentVersion;
    }

    /** Like the next, only on a leader with a planner. */
    ShardStatus.Builder status(long nowMillis) {
        workOutIfDue(nowMillis);
        return Statuses.of(figures).setEnrolmentVersion(enrolmentVersion).setJustWoken(justWoken);
    }

    /** For its summaries: the figures, if the followers have not had them yet. */
    public Optional<ShardStatus> news(long nowMillis) {
        workOutIfDue(nowMillis);
        if (told || !state.roster().defined()) {
            return Optional.empty();
        }
        told = true;
        return Optional.of(status(nowMillis).build());
    }

    /** For a follower that may have just started. */
    public void tellAgain() {
        told = false;
    }

    public void setAside(boolean isSetAside) {
        setAside = isSetAside;
    }

    public void outdate() {
        dueMillis = Long.MIN_VALUE;
    }

    private int lifeMillis() {
        return Math.max(
                setAside ? SET_ASIDE_EVERY_MILLIS : EVERY_MILLIS, state.roster().size() / UNITS_PER_MILLI);
    }
}
