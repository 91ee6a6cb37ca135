package tidewell.dispatch.replay;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Hindrance;
import tidewell.planner.model.InForce;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.planner.model.Proof;
import tidewell.planner.model.Troubles;
import tidewell.protocol.Aim;
import tidewell.protocol.Clock;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/**
 * Stands in a planner's place. On a follower it only keeps what it is told, and answers no question. When its replica comes
 * to lead, it makes a planner of that and of the {@link PlannerCheckpoint}. See journal/decisions/leader-only.md.
 */
public final class ReplayingPlanner implements Planner {
    /** Far more than a pool has makers. Without TLS a client may give any name. */
    private static final int MOST_CLOUDS = 1_024;

    /** Longer than any unit's period. */
    private static final int LINGERS_MILLIS = 12_000;

    private final Supplier<Planner> planners;
    private final PlannerCheckpoint checkpoint;
    private final Clock clock;
    private final PlannerInputLog inputLog = new PlannerInputLog();
    private final RecentReports reports = new RecentReports();

    /** A new box for each message would be a mark for the collector each time. */
    private final Map<String, long[]> heardMillisByCloud = new HashMap<>();

    private Map<Integer, UnreadUnit> unread = Map.of();
    private boolean leading;
    private long lingersUntilMillis = Long.MIN_VALUE;
    private @Nullable Replay replay;
    private @Nullable Hindrance hindrance;

    /** It has been told everything. */
    private @Nullable Planner planner;

    public ReplayingPlanner(Supplier<Planner> planners, PlannerCheckpoint checkpoint, Clock clock) {
        this.planners = planners;
        this.checkpoint = checkpoint;
        this.clock = clock;
    }

    /** Works toward a planner until about that time, and says whether there is one. Only then may it be asked anything. */
    public boolean lead(long untilMillis) {
        leading = true;
        if (!make(untilMillis)) {
            return false;
        }
        reports.clear();
        return true;
    }

    private boolean make(long untilMillis) {
        if (planner != null) {
            return true;
        }
        if (replay == null) {
            replay = new Replay(planners.get(), checkpoint, inputLog, reports, clock.nowMillis());
        }
        while (replay.step()) {
            long nowMillis = clock.nowMillis();
            replay = replay.keptInTime(planners, nowMillis);
            if (nowMillis >= untilMillis) {
                return false;
            }
        }
        planner = replay.planner();
        replay = null;
        for (var cloud : heardMillisByCloud.entrySet()) {
            planner.cloudHeard(cloud.getKey(), cloud.getValue()[0]);
        }
        if (hindrance != null) {
            planner.hindered(hindrance);
        }
        return true;
    }

    /** At each tick while another leads, or none. A former leader keeps its planner until it has enough reports for another. */
    public void follow(long nowMillis) {
        lingersUntilMillis = leading ? nowMillis + LINGERS_MILLIS : lingersUntilMillis;
        leading = false;
        replay = null;
        planner = nowMillis < lingersUntilMillis ? planner : null;
        inputLog.tick(nowMillis);
        reports.dropOld(nowMillis);
    }

    /** Empty on a leader, which keeps no reports. */
    public Optional<PracticeTakeover> practice() {
        return PracticeTakeover.of(planners, checkpoint, inputLog, reports, clock.nowMillis());
    }

    // ---- What it is told ----

    @Override
    public void heard(ReportRow report, long heardMillis) {
        inputLog.heard(heardMillis);
        if (planner == null || !leading) {
            keep(report, heardMillis);
        }
        if (planner != null) {
            planner.heard(report, heardMillis);
        }
    }

    private void keep(ReportRow report, long heardMillis) {
        if (replay == null && reports.isOverfull()) {
            reports.dropOld(clock.nowMillis());
        }
        // A replay that cannot keep up loses reports, as any overloaded leader does.
        if (!reports.isOverfull()) {
            reports.add(report, heardMillis);
        }
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        long[] newest = heardMillisByCloud.get(maker);
        if (newest != null) {
            newest[0] = Math.max(newest[0], heardMillis);
        } else if (heardMillisByCloud.size() < MOST_CLOUDS) {
            heardMillisByCloud.put(maker, new long[] {heardMillis});
        }
        if (planner != null) {
            planner.cloudHeard(maker, heardMillis);
        }
    }

    @Override
    public void hindered(Hindrance next) {
        hindrance = next;
        if (planner != null) {
            planner.hindered(next);
        }
    }

    /** Each further report of the unit brings this again, so it is not kept. */
    @Override
    public void keepsStoredRecords(int slot, long heardMillis) {
        if (planner != null) {
            planner.keepsStoredRecords(slot, heardMillis);
        }
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {
        var enrolled = new PlannerInput.Enrolled(settings, changed);
        reports.grow(enrolled.slots());
        take(enrolled);
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        take(new PlannerInput.Passing(its -> its.linkClosed(slot, nowMillis)));
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        take(new PlannerInput.Commanded(stamp, setpoints, nowMillis));
    }

    @Override
    public void commandsMissed(long nowMillis) {
        take(new PlannerInput.Missed(its -> its.commandsMissed(nowMillis)));
    }

    @Override
    public void charge(Setpoints setpoints, long leftByMillis) {
        take(new PlannerInput.Missed(its -> its.charge(setpoints, leftByMillis)));
    }

    @Override
    public void chargeInFull(long leftByMillis) {
        take(new PlannerInput.Missed(its -> its.chargeInFull(leftByMillis)));
    }

    @Override
    public void mayHaveCommanded(Setpoints setpoints, long leftMillis) {
        take(new PlannerInput.Missed(its -> its.mayHaveCommanded(setpoints, leftMillis)));
    }

    @Override
    public void learn(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {
        take(new PlannerInput.Passing(its -> its.learn(fromSlot, toSlot, lessons, takenMillis)));
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void loggedUnread(Map<Integer, UnreadUnit> bySlot) {
        if (bySlot != unread) {
            unread = bySlot;
            take(new PlannerInput.Unread(bySlot));
        }
    }

    @Override
    public void metered(long watts, long nowMillis) {
        take(new PlannerInput.Passing(its -> its.metered(watts, nowMillis)));
    }

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        take(new PlannerInput.Aimed(epoch, aim, dueMillis));
    }

    @Override
    public void withdrawAimsAfter(long epoch) {
        inputLog.withdrawAimsAfter(epoch);
        take(new PlannerInput.Passing(its -> its.withdrawAimsAfter(epoch)));
    }

    @Override
    public void giveUpEarlierAims() {
        take(new PlannerInput.GaveUpEarlierAims());
    }

    private void take(PlannerInput input) {
        var line = new PlannerInputLog.Line(input, clock.nowMillis(), reports.nextNumber());
        inputLog.add(line);
        if (replay != null) {
            replay.add(line);
        } else if (planner != null) {
            input.tell(planner);
        }
    }

    // ---- What it is asked ----

    private Planner planner() {
        if (planner == null) {
            throw new IllegalStateException("a replica that has no planner was asked what only a leader knows");
        }
        planner.dated(clock.wallMicros() / 1_000, clock.nowMillis());
        return planner;
    }

    @Override
    public ByteString lessons(int fromSlot, int toSlot, int step, long nowMillis) {
        return planner().lessons(fromSlot, toSlot, step, nowMillis);
    }

    @Override
    public Optional<UnreadChanges> unreadChanges(long nowMillis) {
        return planner().unreadChanges(nowMillis);
    }

    @Override
    public void addInForce(InForce into, long nowMillis) {
        planner().addInForce(into, nowMillis);
    }

    @Override
    public void beside(Occupancy others) {
        planner().beside(others);
    }

    @Override
    public void ordered(long watts) {
        planner().ordered(watts);
    }

    @Override
    public Plan plan(long nowMillis) {
        return planner().plan(nowMillis);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        return planner().revise(nowMillis);
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        return planner().outlook(epoch, nowMillis, lastCall);
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        return planner().aggregate(nowMillis);
    }

    @Override
    public double[] lingeringWatts(int stepMillis) {
        return planner().lingeringWatts(stepMillis);
    }

    @Override
    public Optional<Outlook> unrest(long nowMillis) {
        return planner().unrest(nowMillis);
    }

    @Override
    public CorridorStanding standing(long nowMillis) {
        return planner().standing(nowMillis);
    }

    @Override
    public Proof proof(long nowMillis) {
        return planner().proof(nowMillis);
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        return planner().troubles(nowMillis, offset, limit);
    }

    @Override
    public Figures figures(long nowMillis) {
        return planner().figures(nowMillis);
    }
}
