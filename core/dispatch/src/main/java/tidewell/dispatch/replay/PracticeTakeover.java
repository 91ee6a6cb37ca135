package tidewell.dispatch.replay;

import java.util.Optional;
import java.util.function.Supplier;
import tidewell.planner.Planner;
import tidewell.planner.model.Plan;
import tidewell.protocol.Aim;

/**
 * A takeover of some of a follower's units, of which nothing comes but compiled code. It shares nothing that changes with
 * its follower, so any one thread may play it. See journal/decisions/full-size.md.
 */
public final class PracticeTakeover {
    /** Enough for every kind of unit to occur, and so few that their planner dies young. */
    public static final int UNITS = 1_024;

    /** By then units have answered commands, and most of the checkpoint has come. */
    static final int STEERED_MILLIS = 5_000;

    private static final int TICK_MILLIS = 300;

    private final Supplier<Planner> planners;
    private final PlannerCheckpoint checkpoint = new PlannerCheckpoint();
    private final PlannerInputLog inputLog;
    private final RecentReports reports;
    private final long nowMillis;

    private PracticeTakeover(
            Supplier<Planner> planners,
            PlannerCheckpoint learned,
            PlannerInputLog told,
            RecentReports heard,
            long nowMillis) {
        this.planners = planners;
        this.nowMillis = nowMillis;
        learned.piecesOf(0, UNITS).forEach(checkpoint::put);
        inputLog = told.ofFirst(UNITS);
        reports = heard.ofFirst(UNITS);
    }

    /** Empty while there is too little to practise on. */
    static Optional<PracticeTakeover> of(
            Supplier<Planner> planners,
            PlannerCheckpoint learned,
            PlannerInputLog told,
            RecentReports heard,
            long nowMillis) {
        return told.hasSteered(UNITS, nowMillis - STEERED_MILLIS) && heard.new Reader().next() != null
                ? Optional.of(new PracticeTakeover(planners, learned, told, heard, nowMillis))
                : Optional.empty();
    }

    /** Makes a new planner, and asks it what a leader first does. Gives its plan for the power that the units have. */
    public Plan play() {
        var replay = new Replay(planners.get(), checkpoint, inputLog, reports, nowMillis);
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
