package tidewell.planner;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.planner.limit.Gate;
import tidewell.planner.limit.Occupancy;
import tidewell.planner.model.Aggregate;
import tidewell.planner.model.AggregateSum;
import tidewell.planner.model.CorridorStanding;
import tidewell.planner.model.Figures;
import tidewell.planner.model.Hindrance;
import tidewell.planner.model.InForce;
import tidewell.planner.model.Outlook;
import tidewell.planner.model.Plan;
import tidewell.planner.model.Proof;
import tidewell.planner.model.Troubles;
import tidewell.planner.slow.SlowSteering;
import tidewell.planner.slow.SlowUnits;
import tidewell.planner.tuning.SteeringTuning;
import tidewell.planner.verdict.Verdicts;
import tidewell.protocol.Aim;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;
import tidewell.protocol.log.UnreadChanges;
import tidewell.protocol.log.UnreadUnit;

/**
 * Steers a log's slow units beside its quick ones. To the quick units' planner they are retired, and it is aimed at what they
 * leave of each target. Verdicts rest on the sums of both. With no slow unit, every call goes straight to that planner.
 * Every plan passes the {@link Gate}.
 */
final class MixedPlanner implements Planner {
    /** The quick units are aimed anew once their part has moved by so much. */
    private static final double AIMED_ANEW_BANDS = 0.05;

    /** Every open target is judged at each tick, and all can go by the same sums. */
    private static final int SUMMED_EVERY_MILLIS = 100;

    /** A slow unit's reports have little news, so in a log that paces its units it is asked for few. */
    private static final int SLOW_PACE_MILLIS = 1_000;

    private record Aimed(long epoch, Aim aim, long dueMillis) {}

    private record Taken<T>(T value, long atMillis) {}

    private final Planner quick;
    private final Consumer<RuntimeException> bugs;
    private final Gate gate;
    private final SharedBounds bounds;
    private final SlowUnits slow = new SlowUnits();
    private final SlowSteering steering = new SlowSteering(slow);
    private final Verdicts verdicts = new Verdicts();
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private @Nullable Aimed aimed;

    /** The last of an earlier epoch. Only one epoch is proposed at a time. */
    private @Nullable Aimed aimedBefore;

    /** What the quick units were last aimed at, and how much less than the whole that is. */
    private Aim quickAim = Aim.REST;

    private long offsetWatts;

    /** The offset under which they last gave up their earlier aims. */
    private long soughtOffsetWatts;

    /** Up to this epoch the quick units may have been aimed at a part only, so their planner's verdicts are of other targets. */
    private long sharedEpoch = Long.MIN_VALUE;

    /** Until then such a part may be in their planner's corridor. */
    private long sharedUntilMillis = Long.MIN_VALUE;

    private Plan quickPlan = Plan.nothingOf(0);
    private @Nullable Taken<Aggregate> summed;
    private @Nullable Taken<Proof> proved;

    MixedPlanner(Planner quick, Consumer<RuntimeException> bugs) {
        this.quick = quick;
        this.bugs = bugs;
        gate = new Gate(bugs);
        bounds = new SharedBounds(quick, slow, gate);
    }

    @Override
    public Planner forTrial() {
        return new MixedPlanner(quick.forTrial(), bugs);
    }

    // ---- What it is told ----

    @Override
    public void enrol(PoolSettings next, List<Unit> changed) {
        boolean hadNone = slow.isEmpty();
        List<Unit> forTheQuick = slow.enrol(next, changed);
        settings = next;
        summed = null;
        proved = null;
        steering.settings(next);
        gate.enrol(next, changed);
        bounds.enrolled(next);
        if (hadNone && slow.isEmpty()) {
            quick.enrol(next, changed);
            return;
        }
        quick.enrol(
                next.toBuilder()
                        .setUnfencedW(next.getUnfencedW() - slow.unfencedWatts())
                        .build(),
                forTheQuick);
        quick.loggedUnread(slow.loggedOfTheQuick());
        if (slow.isEmpty() && aimed != null) {
            aimQuick(aimed, aimed.aim);
        }
    }

    @Override
    public void heard(ReportRow report, long heardMillis) {
        if (slow.has(report.getSlot())) {
            slow.heard(report, heardMillis / 1e3);
        } else {
            quick.heard(report, heardMillis);
        }
    }

    @Override
    public void cloudHeard(String maker, long heardMillis) {
        quick.cloudHeard(maker, heardMillis);
    }

    @Override
    public void hindered(Hindrance hindrance) {
        slow.readUntil(hindrance.readThroughMillis() / 1e3);
        quick.hindered(hindrance);
    }

    @Override
    public void dated(long wallMillis, long nowMillis) {
        slow.dated(wallMillis / 1e3, nowMillis / 1e3);
        quick.dated(wallMillis, nowMillis);
        gate.dated(wallMillis / 1e3, nowMillis / 1e3);
        bounds.share(nowMillis);
    }

    @Override
    public void beside(Occupancy others) {
        bounds.beside(others);
    }

    @Override
    public void linkClosed(int slot, long nowMillis) {
        if (slow.has(slot)) {
            slow.linkClosed(slot);
        } else {
            quick.linkClosed(slot, nowMillis);
        }
    }

    @Override
    public void keepsStoredRecords(int slot, long heardMillis) {
        quick.keepsStoredRecords(slot, heardMillis);
    }

    @Override
    public void commanded(long stamp, Setpoints setpoints, long nowMillis) {
        if (!slow.isEmpty()) {
            slow.commanded(stamp, setpoints, nowMillis / 1e3);
        }
        gate.commanded(setpoints);
        quick.commanded(stamp, ofTheQuick(setpoints), nowMillis);
    }

    private Setpoints ofTheQuick(Setpoints all) {
        return slow.isEmpty() ? all : joined(all, Setpoints.getDefaultInstance());
    }

    /** The commands of the first for quick units, and all of the second, by rising slot. */
    private Setpoints joined(Setpoints quicks, Setpoints slows) {
        var joined = Setpoints.newBuilder().setFenceMs(quicks.getFenceMs());
        for (int q = 0, s = 0; q < quicks.getSlotsCount() || s < slows.getSlotsCount(); ) {
            boolean isSlow = q == quicks.getSlotsCount()
                    || (s < slows.getSlotsCount() && slows.getSlots(s) < quicks.getSlots(q));
            Setpoints from = isSlow ? slows : quicks;
            int i = isSlow ? s++ : q++;
            if (slow.has(from.getSlots(i)) == isSlow) {
                joined.addSlots(from.getSlots(i)).addWatts(from.getWatts(i)).addHoldMs(from.getHoldMs(i));
                if (quicks.getPaceMsCount() > 0) {
                    joined.addPaceMs(isSlow ? SLOW_PACE_MILLIS : quicks.getPaceMs(i));
                }
            }
        }
        return joined.build();
    }

    @Override
    public void commandsMissed(long nowMillis) {
        slow.commandsMissed();
        quick.commandsMissed(nowMillis);
    }

    @Override
    public void charge(Setpoints setpoints, long leftByMillis) {
        quick.charge(ofTheQuick(setpoints), leftByMillis);
    }

    @Override
    public void chargeInFull(long leftByMillis) {
        quick.chargeInFull(leftByMillis);
    }

    @Override
    public void mayHaveCommanded(Setpoints setpoints, long leftMillis) {
        quick.mayHaveCommanded(ofTheQuick(setpoints), leftMillis);
    }

    @Override
    public void ordered(long watts) {
        quick.ordered(watts - slow.setpointWatts());
    }

    @Override
    public void learn(int fromSlot, int toSlot, ByteString lessons, long takenMillis) {
        quick.learn(fromSlot, toSlot, slow.learn(fromSlot, toSlot, lessons, takenMillis / 1e3), takenMillis);
    }

    @Override
    public void loggedUnread(Map<Integer, UnreadUnit> bySlot) {
        slow.logged(bySlot);
        quick.loggedUnread(slow.loggedOfTheQuick());
    }

    @Override
    public void metered(long watts, long nowMillis) {
        quick.metered(watts - offsetWatts, nowMillis);
    }

    @Override
    public void aim(long epoch, Aim aim, long dueMillis) {
        aimedBefore = aimed != null && epoch > aimed.epoch ? aimed : aimedBefore;
        aimed = new Aimed(epoch, aim, dueMillis);
        // Also with no slow unit, since one may be enrolled while this stands.
        verdicts.aim(settings, epoch, aim, dueMillis);
        steering.aim(epoch, aim, dueMillis / 1e3);
        aimQuick(
                aimed,
                offsetWatts == 0
                        ? aim
                        : new Aim(
                                aim.targetWatts(),
                                aim.scheduledWatts() - offsetWatts,
                                aim.scheduleAlone(),
                                aim.atLimit()));
    }

    private void aimQuick(Aimed whole, Aim part) {
        quickAim = part;
        if (offsetWatts != 0 || !slow.isEmpty()) {
            sharedEpoch = whole.epoch;
            sharedUntilMillis = Long.MAX_VALUE;
        }
        offsetWatts = whole.aim.watts() - part.watts();
        quick.aim(whole.epoch, part, whole.dueMillis);
        if (Math.abs(offsetWatts - soughtOffsetWatts) > whole.aim.bandWatts(settings)) {
            soughtOffsetWatts = offsetWatts;
            quick.giveUpEarlierAims();
        }
    }

    @Override
    public void withdrawAimsAfter(long epoch) {
        aimed = aimed != null && aimed.epoch > epoch ? aimedBefore : aimed;
        verdicts.withdrawAimsAfter(epoch);
        steering.withdrawAimsAfter(epoch);
        quick.withdrawAimsAfter(epoch);
    }

    @Override
    public void giveUpEarlierAims() {
        steering.giveUpEarlierAims();
        quick.giveUpEarlierAims();
    }

    // ---- What it is asked ----

    @Override
    public Plan plan(long nowMillis) {
        return throughTheGate(planned(nowMillis), nowMillis);
    }

    @Override
    public Optional<Plan> revise(long nowMillis) {
        return revised(nowMillis).map(plan -> throughTheGate(plan, nowMillis));
    }

    private Plan throughTheGate(Plan plan, long nowMillis) {
        return gate.pass(plan, inForce -> addInForce(inForce, nowMillis), nowMillis);
    }

    private Plan planned(long nowMillis) {
        slow.led();
        if (slow.isEmpty() || aimed == null) {
            return quick.plan(nowMillis);
        }
        steer(aimed, nowMillis);
        quickPlan = quick.plan(nowMillis);
        return withSlow(aimed.aim, quickPlan.setpoints(), steering.commands(true, nowMillis / 1e3), nowMillis);
    }

    private Optional<Plan> revised(long nowMillis) {
        slow.led();
        if (slow.isEmpty() || aimed == null) {
            return quick.revise(nowMillis);
        }
        steer(aimed, nowMillis);
        Optional<Plan> revised = quick.revise(nowMillis);
        quickPlan = revised.orElse(quickPlan);
        Setpoints slows = steering.commands(revised.isPresent(), nowMillis / 1e3);
        if (revised.isEmpty() && slows.getSlotsCount() == 0) {
            return revised;
        }
        Setpoints quicks = revised.map(Plan::setpoints)
                .orElse(Setpoints.newBuilder()
                        .setFenceMs(quickPlan.setpoints().getFenceMs())
                        .build());
        return Optional.of(withSlow(aimed.aim, quicks, slows, nowMillis));
    }

    private void steer(Aimed whole, long nowMillis) {
        steering.decide(
                () -> quick.figures(nowMillis),
                () -> (double) Aggregate.at(quick.aggregate(nowMillis).forecastWatts(), 0),
                nowMillis / 1e3);
        Aim part = steering.quickPart(whole.aim, nowMillis / 1e3);
        boolean ends = part.scheduledWatts() == 0 && quickAim.scheduledWatts() != 0;
        boolean limits = part.atLimit() != quickAim.atLimit();
        if (ends
                || limits
                || Math.abs(part.watts() - quickAim.watts()) > AIMED_ANEW_BANDS * whole.aim.bandWatts(settings)) {
            aimQuick(whole, part);
        }
    }

    private Plan withSlow(Aim aim, Setpoints quicks, Setpoints slows, long nowMillis) {
        long allocatedWatts = quickPlan.allocatedWatts() + steering.allocatedWatts();
        long heldWatts = quickPlan.heldWatts() + slow.sums(nowMillis / 1e3).heldWatts();
        long restWatts = aim.watts() - allocatedWatts - heldWatts;
        return new Plan(
                joined(quicks, slows),
                allocatedWatts,
                heldWatts,
                Math.abs(restWatts) < SteeringTuning.ALLOCATED_BAND_SHARE * aim.bandWatts(settings) ? 0 : restWatts,
                quickPlan.ifHeardWatts(),
                quickPlan.unknownWatts());
    }

    @Override
    public ByteString lessons(int fromSlot, int toSlot, int step, long nowMillis) {
        return slow.lessons(quick.lessons(fromSlot, toSlot, step, nowMillis), fromSlot, toSlot, step, nowMillis / 1e3);
    }

    @Override
    public Optional<UnreadChanges> unreadChanges(long nowMillis) {
        Optional<UnreadChanges> quicks = quick.unreadChanges(nowMillis);
        if (slow.isEmpty()) {
            return quicks;
        }
        var changes = quicks.orElse(UnreadChanges.getDefaultInstance()).toBuilder();
        slow.addChanges(changes, nowMillis / 1e3);
        return Optional.of(changes.build()).filter(all -> all.getUnitsCount() + all.getEndedSlotsCount() > 0);
    }

    @Override
    public void addInForce(InForce into, long nowMillis) {
        quick.addInForce(into, nowMillis);
        slow.addInForce(into, nowMillis / 1e3);
    }

    @Override
    public Aggregate aggregate(long nowMillis) {
        if (slow.isEmpty()) {
            return quick.aggregate(nowMillis);
        }
        if (summed == null || nowMillis >= summed.atMillis + SUMMED_EVERY_MILLIS) {
            summed = new Taken<>(
                    AggregateSum.of(
                            quick.aggregate(nowMillis),
                            slow.sums(nowMillis / 1e3).aggregate()),
                    nowMillis);
        }
        return summed.value;
    }

    @Override
    public double[] lingeringWatts(int stepMillis) {
        return quick.lingeringWatts(stepMillis);
    }

    @Override
    public Proof proof(long nowMillis) {
        if (isQuickAlone(nowMillis)) {
            return quick.proof(nowMillis);
        }
        if (proved == null || nowMillis >= proved.atMillis + SUMMED_EVERY_MILLIS) {
            Proof ofAll = slow.sums(nowMillis / 1e3).beside(quick.proof(nowMillis));
            proved = new Taken<>(slow.former.beside(ofAll, nowMillis / 1e3), nowMillis);
        }
        return proved.value;
    }

    /** Whether the quick units' planner has had all units for as long as a proof reaches back. */
    private boolean isQuickAlone(long nowMillis) {
        return !slow.former.areInTheProof(nowMillis / 1e3) && slow.isEmpty();
    }

    @Override
    public Outlook outlook(long epoch, long nowMillis, boolean lastCall) {
        return isQuickAlone(nowMillis) && epoch > sharedEpoch
                ? quick.outlook(epoch, nowMillis, lastCall)
                : verdicts.outlook(epoch, nowMillis, lastCall, proof(nowMillis), aggregate(nowMillis), 0);
    }

    @Override
    public CorridorStanding standing(long nowMillis) {
        if (sharedUntilMillis == Long.MAX_VALUE && slow.isEmpty()) {
            sharedUntilMillis = nowMillis + 2L * settings.getDeadlineMs();
        }
        return isQuickAlone(nowMillis) && nowMillis > sharedUntilMillis
                ? quick.standing(nowMillis)
                : verdicts.standing(settings, nowMillis, proof(nowMillis), aggregate(nowMillis), 0);
    }

    @Override
    public Optional<Outlook> unrest(long nowMillis) {
        Optional<Outlook> quicks = quick.unrest(nowMillis);
        return slow.isEmpty() || quicks.isPresent()
                ? quicks
                : verdicts.unrest(settings, nowMillis, aggregate(nowMillis));
    }

    @Override
    public Troubles troubles(long nowMillis, int offset, int limit) {
        if (slow.isEmpty()) {
            return quick.troubles(nowMillis, offset, limit);
        }
        Troubles quicks = quick.troubles(nowMillis, 0, Math.clamp((long) offset + limit, 0, Integer.MAX_VALUE));
        return slow.troubles(quicks, offset, limit, nowMillis / 1e3);
    }

    @Override
    public Figures figures(long nowMillis) {
        Figures quicks = quick.figures(nowMillis);
        return slow.isEmpty()
                ? quicks
                : slow.figures(quicks, aimed == null ? 0 : (double) aimed.aim.watts(), nowMillis / 1e3);
    }
}
