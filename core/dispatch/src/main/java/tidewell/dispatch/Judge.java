package tidewell.dispatch;

import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.wire.Summary;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.Standing;
import tidewell.protocol.log.Allocation;

/** All that a replica does so that no miss is silent: the verdict on each target, and the watch on the one in force. */
final class Judge {
    /** The last call comes this long before a deadline: a tick, and the notice's way to the operator. */
    private static final int LAST_CALL_LEAD_MILLIS = 350;

    /** A skimming follower's comes with its first tick after the coordinator's, whose verdict it has heard by then. */
    private static final int SKIMMING_LEAD_MILLIS = 270;

    /** By then the slowest unit has reported, a link that came back is trusted again, and every hold has run out. */
    private static final int RECOVERING_MILLIS = 15_000;

    private final TargetInForce target;
    private final PoolPlanner planner;
    private final Dating dating;
    private final Notices notices;
    private final Watch watch;
    private final CutWatch cuts;
    private final LapseWatch lapses;
    private final Tardiness tardiness = new Tardiness();
    private final Breaks breaks;
    private long wokeMillis = Long.MIN_VALUE;
    /** This replica's last break, or when its shards last did not know all units. */
    private long breakMillis;

    Judge(
            Surroundings world,
            PoolState state,
            PoolPlanner planner,
            TargetInForce target,
            Notices notices,
            Dating dating,
            Breaks breaks) {
        this.breaks = breaks;
        this.planner = planner;
        this.dating = dating;
        this.notices = notices;
        this.target = target;
        breakMillis = world.nowMillis();
        watch = new Watch(state, planner, target, notices, dating);
        cuts = new CutWatch(state, planner, target, notices);
        lapses = new LapseWatch(world, state, planner, target, notices, watch);
    }

    /** See {@link LapseWatch#resumed}. */
    void resumed() {
        lapses.resumed();
    }

    /** See {@link LapseWatch#assuredUntilMillis}. */
    long assuredUntilMillis() {
        return lapses.assuredUntilMillis();
    }

    void appended(Allocation allocation, long nowMillis) {
        watch.appended(allocation, nowMillis);
        cuts.appended(allocation);
    }

    Watch watch() {
        return watch;
    }

    /**
     * @param plannedMillis when this tick should have run
     * @param current false while the newest target in this replica's log is not the one in force
     */
    void tick(long nowMillis, long plannedMillis, Role place, boolean current) {
        if (breaks.hasStoodStill(nowMillis)) {
            wokeMillis = nowMillis;
            notices.astray(true);
        }
        breaks.tick(nowMillis, place != Role.CUT_OFF && current);
        breakMillis = Math.max(breakMillis, breaks.lastMillis(nowMillis));
        breakMillis = Math.max(breakMillis, planner.shards().unaccountedMillis(nowMillis));
        // Before a pool's first epoch there is nothing to miss.
        boolean recovering = nowMillis < breakMillis + RECOVERING_MILLIS && target.anyDueBy(breakMillis);
        Role role = place == Role.COORDINATOR && recovering ? Role.RECOVERING : place;
        tardiness.ticked(nowMillis - plannedMillis);
        long leadMillis =
                (role == Role.SKIMMING ? SKIMMING_LEAD_MILLIS : LAST_CALL_LEAD_MILLIS) + tardiness.allowanceMillis();
        watch.tick(nowMillis, leadMillis, role);
        cuts.tick(nowMillis, leadMillis, role);
        lapses.tick(nowMillis, leadMillis, role, current);
    }

    /** For the coordinator's summaries. */
    Verdicts verdicts(long nowMillis) {
        Verdicts.Builder verdicts =
                watch.verdicts().setAtRest(lapses.isAtRest(nowMillis)).setAstray(notices.isAstray());
        if (lapses.insideMillis() != Standing.NEVER) {
            verdicts.setInsideAgeMs(nowMillis - lapses.insideMillis());
        }
        return verdicts.build();
    }

    void heard(Summary summary, long nowMillis) {
        Verdicts verdicts = summary.getVerdicts();
        if (summary.hasVerdicts()) {
            lapses.coordinated(verdicts.getAtRest(), nowMillis);
            // What waited while this replica stood still may be older than an alarm that it has yet to read.
            boolean old = breaks.hasStoodStill(nowMillis) || nowMillis < wokeMillis + LapseWatch.CATCHING_UP_MILLIS;
            notices.astray(verdicts.getAstray() || old);
        }
        watch.heard(verdicts);
        if (verdicts.hasInsideAgeMs()) {
            lapses.heard(
                    verdicts.getLastEpoch(),
                    dating.earliestMillis(summary.getClock()) - verdicts.getInsideAgeMs(),
                    nowMillis);
        }
    }
}
