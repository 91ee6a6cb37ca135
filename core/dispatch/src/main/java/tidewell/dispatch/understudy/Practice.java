package tidewell.dispatch.understudy;

import java.util.Optional;
import java.util.function.Supplier;
import tidewell.planner.Plan;
import tidewell.planner.Planner;
import tidewell.protocol.Aim;

/**
 * A takeover of some of a follower's units, of which nothing comes but compiled code. It shares nothing that changes with
 * its follower, so any one thread may play it. See journal/decisions/full-size.md.
 */
public final class Practice {
    /** Enough for every kind of unit to occur, and so few that their planner dies young. */
    public static final int UNITS = 1_024;

    /** By then units have answered commands, and most of the checkpoint has come. */
    static final int STEERED_MILLIS = 5_000;

    private static final int TICK_MILLIS = 300;

    private final Supplier<Planner> planners;
    private final Checkpoint checkpoint = new Checkpoint();
    private final Script script;
    private final RecentReports reports;
    private final long nowMillis;

    private Practice(Supplier<Planner> planners, Checkpoint learned, Script told, RecentReports heard, long nowMillis) {
        this.planners = planners;
        this.nowMillis = nowMillis;
        learned.piecesOf(0, UNITS).forEach(checkpoint::put);
        script = told.ofFirst(UNITS);
        reports = heard.ofFirst(UNITS);
    }

    /** Empty while there is too little to practise on. */
    static Optional<Practice> of(
            Supplier<Planner> planners, Checkpoint learned, Script told, RecentReports heard, long nowMillis) {
        return told.hasSteered(UNITS, nowMillis - STEERED_MILLIS) && heard.new Reader().next() != null
                ? Optional.of(new Practice(planners, learned, told, heard, nowMillis))
                : Optional.empty();
    }

    /** Makes a new planner, and asks it what a leader first does. Gives its plan for the power that the units have. */
    public Plan play() {
        var replay = new Replay(planners.get(), checkpoint, script, reports, nowMillis);
        while (replay.step()) {}
        Planner planner = replay.planner();
        planner.aim(1, new Aim(planner.aggregate(nowMillis).forecastWatts().getFirst(), 0), nowMillis);
        Plan plan = planner.plan(nowMillis);
        planner.charge(plan.setpoints(), nowMillis);
        var _ = planner.revise(nowMillis + TICK_MILLIS);
        var _ = planner.outlook(1, nowMillis + TICK_MILLIS, false);
        var _ = planner.figures(nowMillis + TICK_MILLIS);
        var _ = planner.lessons(0, UNITS, 1, nowMillis + TICK_MILLIS);
        return plan;
    }
}
