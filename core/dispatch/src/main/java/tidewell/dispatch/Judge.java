package tidewell.dispatch;

import tidewell.dispatch.shares.PoolPlanner;
import tidewell.dispatch.wire.Summary;
import tidewell.dispatch.wire.Verdicts;
import tidewell.planner.Standing;

/** All that a replica does so that no miss is silent: the verdict on each target, and the watch on the one in force. */
final class Judge {
    /** The last call comes this long before a deadline: a tick, and the notice's way to the operator. */
    private static final int LAST_CALL_LEAD_MILLIS = 350;

    /** A skimming follower's comes with its first tick after the coordinator's, whose verdict it has heard by then. */
    private static final int SKIMMING_LEAD_MILLIS = 270;

    /** By then the slowest unit has reported, and a link that came back with this process is trusted again. */
    private static final int STARTING_MILLIS = 15_000;

    private final long startedMillis;
    private final Dating dating;
    private final Watch watch;
    private final LapseWatch lapses;
    private final Tardiness tardiness = new Tardiness();

    Judge(PoolState state, PoolPlanner planner, TargetInForce target, Notices notices, Dating dating, long nowMillis) {
        this.dating = dating;
        startedMillis = nowMillis;
        watch = new Watch(state, planner, notices, dating);
        lapses = new LapseWatch(state, planner, target, notices, watch, nowMillis);
    }

    Watch watch() {
        return watch;
    }

    /**
     * @param plannedMillis when this tick should have run
     * @param current false while the newest target in this replica's log is not the one in force
     */
    void tick(long nowMillis, long plannedMillis, Role place, boolean current) {
        Role role = place == Role.FOLLOWER && nowMillis < startedMillis + STARTING_MILLIS ? Role.STARTING : place;
        tardiness.ticked(nowMillis - plannedMillis);
        long leadMillis =
                (role == Role.SKIMMING ? SKIMMING_LEAD_MILLIS : LAST_CALL_LEAD_MILLIS) + tardiness.allowanceMillis();
        watch.tick(nowMillis, leadMillis, role);
        if (current) {
            lapses.tick(nowMillis, leadMillis, role);
        }
    }

    /** For the coordinator's summaries. */
    Verdicts verdicts(long nowMillis) {
        Verdicts.Builder verdicts = watch.verdicts();
        if (lapses.insideMillis() != Standing.NEVER) {
            verdicts.setInsideAgeMs(nowMillis - lapses.insideMillis());
        }
        return verdicts.build();
    }

    void heard(Summary summary, long nowMillis) {
        Verdicts verdicts = summary.getVerdicts();
        watch.heard(verdicts);
        if (verdicts.hasInsideAgeMs()) {
            lapses.heard(dating.earliestMillis(summary.getClock()) - verdicts.getInsideAgeMs(), nowMillis);
        }
    }
}
