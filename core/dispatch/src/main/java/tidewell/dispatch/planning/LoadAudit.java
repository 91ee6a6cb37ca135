package tidewell.dispatch.planning;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import tidewell.dispatch.state.Roster;
import tidewell.planner.model.InForce;
import tidewell.protocol.AreaLimits;
import tidewell.protocol.Commanding;
import tidewell.protocol.Pools;
import tidewell.protocol.Shards;
import tidewell.protocol.StepFunction;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.LastingLoads;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Steps;
import tidewell.protocol.log.Unit;

/** Holds what may be in force on a log's units against its slots and its shares of the limits, at one moment. */
final class LoadAudit {
    /** So much of a limit is within meters' errors, and all logs together may be over their shares by that. */
    private static final double OVERDRAWN_SHARE = 0.01;

    /** A large pool always has some silent unit, and must be split all the same. It is what the grid bears. */
    private static final double UNEVEN_SHARE = 0.03;

    /** A handover waits out any load that ends so soon. */
    private static final int HOLD_MILLIS = Commanding.LONGEST_HOLD_MILLIS + Pools.WIDEST_FENCE_MILLIS;

    private final Roster roster;
    private final PoolSettings settings;
    private final InForce inForce;
    private final BitSet loaded;
    private final long wallSeconds;
    private final long nowMillis;
    private final TreeSet<String> overdrawnAreas = new TreeSet<>();
    private final BitSet unevenSplits = new BitSet();

    private LoadAudit(Roster roster, InForce inForce, long wallSeconds, long nowMillis) {
        this.roster = roster;
        this.inForce = inForce;
        this.wallSeconds = wallSeconds;
        this.nowMillis = nowMillis;
        settings = roster.settings();
        loaded = inForce.slots();
    }

    static LastingLoads of(Roster roster, InForce inForce, long wallSeconds, long nowMillis) {
        return new LoadAudit(roster, inForce, wallSeconds, nowMillis).loads();
    }

    private LastingLoads loads() {
        Map<String, List<Integer>> slotsByArea = new HashMap<>();
        settings.getLimitsList().forEach(limit -> slotsByArea.put(limit.getArea(), new ArrayList<>()));
        for (int slot = 0; !slotsByArea.isEmpty() && slot < roster.size(); slot++) {
            List<Integer> slots = slotsByArea.get(roster.unit(slot).getArea());
            if (slots != null) {
                slots.add(slot);
            }
        }
        for (int sign : new int[] {1, -1}) {
            for (AreaLimit limit : settings.getLimitsList()) {
                checkArea(limit, sign, slotsByArea.getOrDefault(limit.getArea(), List.of()));
            }
            checkUnfenced(sign);
        }
        var retired = new BitSet();
        loaded.stream()
                .filter(slot -> roster.unit(slot).getStanding() == Unit.Standing.RETIRED)
                .forEach(retired::set);
        return LastingLoads.newBuilder()
                .setRetiredSlots(ByteString.copyFrom(retired.toByteArray()))
                .setMovingUnits((int) retired.stream()
                        .filter(slot -> !roster.unit(slot).getTransfer().isEmpty() && outlastsItsHold(slot))
                        .count())
                .addAllOverdrawnAreas(overdrawnAreas)
                .addAllUnevenSplits(unevenSplits.stream().boxed().toList())
                .build();
    }

    private boolean outlastsItsHold(int slot) {
        return inForce.endMillis(slot) > nowMillis + HOLD_MILLIS;
    }

    /** A load that can be steered is taken off before a later limit begins. A limit of 0 has no shares to give out. */
    private void checkArea(AreaLimit limit, int sign, List<Integer> slots) {
        AreaLimit.Side side = AreaLimits.side(limit, sign);
        Steps steps = side.getLimit();
        double ratedWatts = Math.max(1, side.getRatedW());
        double ownWatts = slots.stream()
                .filter(slot -> !roster.unit(slot).getHandedOver())
                .mapToDouble(slot -> ratingWatts(slot, sign))
                .sum();
        List<Integer> lasting = slots.stream().filter(loaded::get).toList();
        for (int step = Math.max(0, StepFunction.stepAt(steps, wallSeconds));
                step < steps.getFromSCount() && !lasting.isEmpty();
                step++) {
            if (steps.getFromS(step) > wallSeconds) {
                double fromMillis = (double) nowMillis + 1e3 * (double) (steps.getFromS(step) - wallSeconds);
                lasting =
                        where(lasting, slot -> inForce.isUnseen(slot) && (double) inForce.endMillis(slot) > fromMillis);
            }
            double limitWatts = (double) steps.getWatts(step);
            if (limitWatts <= 0) {
                continue;
            }
            double perRatedWatt = side.getPart() * limitWatts / ratedWatts;
            if (watts(lasting, sign)
                    > perRatedWatt * Math.min(ownWatts, ratedWatts)
                            + OVERDRAWN_SHARE * Shards.ownedShare(settings) * limitWatts) {
                overdrawnAreas.add(limit.getArea());
            }
            List<Integer> inherited = inherited(lasting);
            if (watts(inherited, sign) > UNEVEN_SHARE * limitWatts) {
                forEachSplit(children -> isUneven(
                        sumsByHeir(inherited, slot -> inForce.watts(slot, sign), children),
                        sumsByHeir(slots, slot -> perRatedWatt * ratingWatts(slot, sign), children),
                        UNEVEN_SHARE * limitWatts));
            }
        }
    }

    /** Each heir has as much of the pool's unfenced power as it has of the slots. */
    private void checkUnfenced(int sign) {
        List<Integer> inherited =
                inherited(loaded.stream().filter(inForce::isUnfenced).boxed().toList());
        double poolWatts = (double) settings.getUnfencedW();
        if (poolWatts > 0 && !inherited.isEmpty()) {
            int modulus = Shards.slotsOf(settings).getModulus();
            forEachSplit(children -> isUneven(
                    sumsByHeir(inherited, slot -> inForce.watts(slot, sign), children),
                    IntStream.range(0, children)
                            .mapToDouble(_ -> poolWatts / modulus / children)
                            .toArray(),
                    UNEVEN_SHARE * poolWatts));
        }
    }

    private List<Integer> inherited(List<Integer> slots) {
        return where(slots, slot -> inForce.isUnseen(slot) && outlastsItsHold(slot));
    }

    private void forEachSplit(IntPredicate isUneven) {
        IntStream.rangeClosed(2, Shards.MAX_AT_ONCE / Shards.slotsOf(settings).getModulus())
                .filter(children -> !unevenSplits.get(children) && isUneven.test(children))
                .forEach(unevenSplits::set);
    }

    /** It is even too if no heir has any share to add to the others' loads. */
    private static boolean isUneven(double[] loadWatts, double[] shareWatts, double slackWatts) {
        double overWatts = 0;
        double freeWatts = 0;
        for (int heir = 0; heir < loadWatts.length; heir++) {
            overWatts += Math.max(0, loadWatts[heir] - shareWatts[heir]);
            freeWatts += Math.max(0, shareWatts[heir] - loadWatts[heir]);
        }
        return Math.min(overWatts, freeWatts) > slackWatts;
    }

    private static double[] sumsByHeir(List<Integer> slots, IntToDoubleFunction watts, int children) {
        double[] sums = new double[children];
        slots.forEach(slot -> sums[slot % children] += watts.applyAsDouble(slot));
        return sums;
    }

    /** What earns the log its share, or its heir. */
    private double ratingWatts(int slot, int sign) {
        Unit unit = roster.unit(slot);
        return unit.getStanding() != Unit.Standing.ACTIVE && !unit.getHandedOver()
                ? 0
                : sign > 0 ? unit.getDischargeW() : unit.getChargeW();
    }

    private double watts(List<Integer> slots, int sign) {
        return slots.stream().mapToDouble(slot -> inForce.watts(slot, sign)).sum();
    }

    private static List<Integer> where(List<Integer> slots, IntPredicate wanted) {
        return slots.stream().filter(wanted::test).toList();
    }
}
