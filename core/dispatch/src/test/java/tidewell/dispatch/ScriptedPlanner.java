package tidewell.dispatch;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidewell.planner.Planner;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.planner.model.Proof;
import tidewell.planner.model.Troubles;
import tidewell.protocol.Aim;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Report;

/** Gives each target to unit 0, and says of it whatever the test wants. */
public final class ScriptedPlanner implements Planner {

    public static final Outlook ON_TRACK = new Outlook.Unconfirmed(0, "the meters are late", true);

    public final List<Report> heard = new ArrayList<>();
    final List<Integer> closed = new ArrayList<>();
    final List<Long> commandedMillis = new ArrayList<>();
    public final List<Integer> keepingRecords = new ArrayList<>();
    public Outlook outlook = new Outlook.Met();
    final Map<Long, Outlook> outlookByEpoch = new HashMap<>();
    /** Null while power is proved to be inside the corridor. */
    public @Nullable Outlook lapse;

    /** In a lapse, power lies between the former aim and this one, which is inside the corridor until the deadline. */
    boolean halfway;

    /** If set, power is proved to be zero from this time on, and a target is judged by that. */
    @Nullable
    Long zeroSinceMillis;

    boolean dark;
    public long dueMillis;

    public Figures figures = Figures.NONE;
    public ByteString known = ByteString.EMPTY;
    int timesMade;
    int cloudsHeard;
    long cloudHeardMillis;
    public int proofAgeMillis = 500;
    int fenceMillis;
    int slot;
    public int revisionsDue;
    public long heldWatts;
    public long shortWatts;
    Aim aim = Aim.REST;

    private final NavigableMap<Long, Runnable> aimsByEpoch = new TreeMap<>(Map.of(0L, () -> aim = Aim.REST));
    Runnable whileRevising = () -> {};
    Runnable whileHearing = () -> {};

    /** It forgets what it has heard, and keeps its script. */
    ScriptedPlanner anew() {
        timesMade++;
        heard.clear();
        closed.clear();
        commandedMillis.clear();
        return this;
    }

    @Override
    public void enrol(PoolSettings settings, List<Unit> changed) {}

    @Override
    public void heard(ReportRow report, long heardMillis) {
        heard.add(RowObjects.report(report));
        whileHearing.run();
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        cloudsHeard++;
        cloudHeardMillis = heardMillis;
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        closed.add(slot);
    }

    @Override
    public void keepsStoredRecords(int slot, long heardMillis) {
        keepingRecords.add(slot);
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        commandedMillis.add(nowMillis);
    }

    @Override
    public ByteString lessons(int fromSlot, int toSlot, int step, long nowMillis) {
        return known;
    }

    @Override
    public void learn(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {
        known = lessons;
    }

    @Override
    public void commandsMissed(long nowMillis) {}

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        aimsByEpoch.put(epoch, () -> aim(epoch, aim, dueMillis));
        this.aim = aim;
        this.dueMillis = dueMillis;
    }

    @Override
    public void withdrawAimsAfter(long epoch) {
        aimsByEpoch.tailMap(epoch, false).clear();
        aimsByEpoch.lastEntry().getValue().run();
    }

    @Override
    public Plan plan(long nowMillis) {
        long watts = aim.watts() - heldWatts - shortWatts;
        var setpoints =
                Setpoints.newBuilder().addSlots(slot).addWatts((int) watts).addHoldMs(5_000);
        return new Plan(setpoints.setFenceMs(fenceMillis).build(), watts, heldWatts, shortWatts);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        if (revisionsDue == 0) {
            return Optional.empty();
        }
        revisionsDue--;
        whileRevising.run();
        return Optional.of(plan(nowMillis));
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        if (zeroSinceMillis != null && zeroSinceMillis < Math.min(nowMillis, dueMillis + Bench.POOL.getDeadlineMs())) {
            return new Outlook.Met();
        }
        return outlookByEpoch.getOrDefault(epoch, outlook);
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        var none = Aggregate.Side.NONE;
        return new Aggregate(none, none, 0, List.of(), List.of(), 0, 0);
    }

    /** Its units give power, which is wrong only once the pool is at rest. */
    boolean goesOn;

    @Override
    public Optional<Outlook> unrest(long nowMillis) {
        if (goesOn) {
            return Optional.of(new Outlook.Unconfirmed(-50_000, "its units go on"));
        }
        return Optional.ofNullable(lapse).filter(own -> own instanceof Outlook.Unconfirmed doubt && !doubt.onTrack());
    }

    /** Its estimate is outside the corridor, however briefly. */
    public boolean astray;

    @Override
    public CorridorStanding standing(long nowMillis) {
        boolean inside = lapse == null || (halfway && nowMillis < dueMillis + Bench.POOL.getDeadlineMs());
        return new CorridorStanding(
                inside ? nowMillis - proofAgeMillis : CorridorStanding.NEVER,
                lapse == null ? ON_TRACK : lapse,
                astray,
                dark);
    }

    @Override
    public Proof proof(long nowMillis) {
        return zeroSinceMillis == null
                ? Proof.NONE
                : Proof.atRest(zeroSinceMillis, (int) Math.max(0, nowMillis - zeroSinceMillis) / Proof.TICK_MILLIS);
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        return Troubles.NONE;
    }

    @Override
    public Figures figures(long nowMillis) {
        return figures;
    }
}
