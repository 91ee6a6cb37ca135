package tidewell.planner.limit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidewell.planner.model.InForce;
import tidewell.planner.model.Plan;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Shards;
import tidewell.protocol.Slowness;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/**
 * Every plan passes here, whichever planners made it. A setpoint beyond its unit's ratings is not sent, and is reported as a
 * bug unless those were lowered. One that would rise past the log's share of an area's limit, or of the unfenced power, waits. See
 * journal/decisions/one-gate.md.
 */
public final class Gate {
    /** An unseen load stays listed this long after its inverter's timer, while planners count only its fall. */
    private static final int FALLING_MILLIS = 46_000;

    /** What is left of one bound, one way, while a plan is checked. */
    private static final class Room {
        double watts;

        Room(double watts) {
            this.watts = watts;
        }
    }

    private final Consumer<RuntimeException> bugs;
    private final List<Unit> units = new ArrayList<>();

    /** From charging in full to discharging in full. A setpoint counts from the baseline, so it can be this far. */
    private int[] spanWatts = new int[0];

    /** A planner goes by such a unit's last report and setpoint, which may be from before its ratings were lowered. */
    private final BitSet lowered = new BitSet();

    private int[] sentWatts = new int[0];
    private PoolSettings settings = PoolSettings.getDefaultInstance();
    private Occupancy others = Occupancy.NONE;
    private double wallAheadSeconds;

    public Gate(Consumer<RuntimeException> bugs) {
        this.bugs = bugs;
    }

    public void enrol(PoolSettings next, List<Unit> changed) {
        settings = next;
        for (Unit unit : changed) {
            while (units.size() <= unit.getSlot()) {
                units.add(Unit.newBuilder()
                        .setSlot(units.size())
                        .setStanding(Unit.Standing.RETIRED)
                        .build());
            }
            if (spanWatts.length < units.size()) {
                spanWatts = Arrays.copyOf(spanWatts, 2 * units.size());
                sentWatts = Arrays.copyOf(sentWatts, spanWatts.length);
            }
            units.set(unit.getSlot(), unit);
            int watts = unit.getDischargeW() + unit.getChargeW();
            if (watts < spanWatts[unit.getSlot()]) {
                lowered.set(unit.getSlot());
            }
            spanWatts[unit.getSlot()] = watts;
        }
    }

    /** By slot. */
    public List<Unit> units() {
        return units;
    }

    public void dated(double wallSeconds, double nowSeconds) {
        wallAheadSeconds = wallSeconds - nowSeconds;
    }

    public void commanded(Setpoints setpoints) {
        for (int i = 0; i < setpoints.getSlotsCount(); i++) {
            sentWatts[setpoints.getSlots(i)] = setpoints.getWatts(i);
        }
    }

    /** The planners that do not pass here. */
    public void beside(Occupancy otherPlanners) {
        others = otherPlanners;
    }

    /** @param inForce adds the loads of the planners that made it. It is asked only if the log has a bound to share */
    public Plan pass(Plan plan, Consumer<InForce> inForce, long nowMillis) {
        var check = new Check(plan.setpoints());
        check.ratings();
        if (Occupancy.mattersUnder(settings) && plan.setpoints().getSlotsCount() > 0) {
            var loads = new InForce(units.size());
            inForce.accept(loads);
            check.shares(1, loads, nowMillis);
            check.shares(-1, loads, nowMillis);
        }
        if (check.held == null) {
            return plan;
        }
        return new Plan(
                check.held.build(),
                plan.allocatedWatts() - check.heldBackWatts,
                plan.heldWatts(),
                plan.shortWatts(),
                plan.ifHeardWatts(),
                plan.unknownWatts());
    }

    private final class Check {
        private final Setpoints planned;
        Setpoints.@Nullable Builder held;
        long heldBackWatts;

        Check(Setpoints planned) {
            this.planned = planned;
        }

        void ratings() {
            for (int i = 0; i < planned.getSlotsCount(); i++) {
                int slot = planned.getSlots(i);
                if (Math.abs(planned.getWatts(i)) <= spanWatts[slot]) {
                    continue;
                }
                hold(i, 0);
                if (!lowered.get(slot)) {
                    bugs.accept(new IllegalStateException(
                            "pool %s: a plan has %d W for unit %s, which is beyond its ratings"
                                    .formatted(
                                            settings.getName(),
                                            planned.getWatts(i),
                                            units.get(slot).getName())));
                }
            }
        }

        void shares(int sign, InForce loads, long nowMillis) {
            Map<String, Room> areas = areaRooms(sign, nowMillis);
            double unfencedWatts = Shards.ownedShare(settings) * (double) settings.getUnfencedW();
            var unfenced = new Room(tolerated(unfencedWatts) - others.overdrawnUnfencedWatts(sign));
            loads.slots().stream().forEach(slot -> {
                double watts = countedWatts(slot, sign, loads, nowMillis);
                roomsOf(slot, areas, unfenced, loads).forEach(room -> room.watts -= watts);
            });
            for (int i = 0; i < planned.getSlotsCount(); i++) {
                double hasWatts = loads.watts(planned.getSlots(i), sign);
                double riseWatts = sign * watts(i) - hasWatts;
                if (riseWatts >= 1) {
                    List<Room> rooms = roomsOf(planned.getSlots(i), areas, unfenced, loads);
                    if (rooms.stream().allMatch(room -> riseWatts <= room.watts)) {
                        rooms.forEach(room -> room.watts -= riseWatts);
                    } else {
                        hold(i, sign * (int) hasWatts);
                    }
                }
            }
        }

        private int watts(int i) {
            return held == null ? planned.getWatts(i) : held.getWatts(i);
        }

        private void hold(int i, int watts) {
            heldBackWatts += watts(i) - watts;
            held = (held == null ? planned.toBuilder() : held).setWatts(i, watts);
        }
    }

    /** A quick unit that is heard has its setpoint. All that it may have had since its last reading is over in seconds. */
    private double countedWatts(int slot, int sign, InForce loads, long nowMillis) {
        double watts = loads.watts(slot, sign);
        if (loads.isUnseen(slot)) {
            return loads.endMillis(slot) > nowMillis + FALLING_MILLIS ? watts : 0;
        }
        return Slowness.isSlow(units.get(slot)) ? watts : Math.clamp(sign * sentWatts[slot], 0, watts);
    }

    /** Of the limits that hold now, before this planner's loads. */
    private Map<String, Room> areaRooms(int sign, long nowMillis) {
        Map<String, double[]> ratedWatts = new HashMap<>();
        for (int slot = 0; settings.getLimitsCount() > 0 && slot < units.size(); slot++) {
            Unit unit = units.get(slot);
            ratedWatts.computeIfAbsent(unit.getArea(), _ -> new double[1])[0] += Occupancy.earningWatts(unit, sign);
        }
        Map<String, Room> rooms = new HashMap<>();
        for (AreaLimit limit : settings.getLimitsList()) {
            AreaLimit.Side side = AreaLimits.side(limit, sign);
            long limitWatts = AreaLimits.wattsAt(side.getLimit(), (long) (nowMillis / 1e3 + wallAheadSeconds));
            if (limitWatts != AreaLimits.NONE) {
                List<Occupancy.Use> theirs = others.in(limit.getArea(), sign);
                double allRatedWatts = ratedWatts.getOrDefault(limit.getArea(), new double[1])[0]
                        + theirs.stream().mapToDouble(Occupancy.Use::ratedWatts).sum();
                double watts = tolerated(AreaAllotment.shareOf(side, allRatedWatts) * (double) limitWatts)
                        - theirs.stream().mapToDouble(Occupancy.Use::loadWatts).sum();
                rooms.put(limit.getArea(), new Room(watts));
            }
        }
        return rooms;
    }

    private List<Room> roomsOf(int slot, Map<String, Room> areas, Room unfenced, InForce loads) {
        Room area = areas.get(units.get(slot).getArea());
        if (loads.isUnfenced(slot)) {
            return area == null ? List.of(unfenced) : List.of(area, unfenced);
        }
        return area == null ? List.of() : List.of(area);
    }

    private static double tolerated(double watts) {
        return (1 + AreaAllotment.TOLERATED_SHARE) * watts;
    }
}
