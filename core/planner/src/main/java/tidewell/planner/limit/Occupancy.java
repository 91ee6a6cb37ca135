package tidewell.planner.limit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidewell.planner.model.InForce;
import tidewell.protocol.Shards;
import tidewell.protocol.log.AreaLimit;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Unit;

/**
 * What some of a log's planners hold of its bounds. Shares are divided anew the moment that units come or go, but a load
 * may last for minutes. So each planner is told this of the others, and leaves them what they hold beyond their share.
 */
public final class Occupancy {
    public static final Occupancy NONE = new Occupancy();

    /** A load rises only within its planner's share, so until units come or go an older one errs low. */
    public static final int GOOD_MILLIS = 500;

    /**
     * In one area, one way.
     *
     * @param ratedWatts of the active units, which earn the share
     * @param loadWatts the setpoints that may be in force
     * @param unseenWatts those of them that no command can be seen to end
     */
    public record Use(double ratedWatts, double loadWatts, double unseenWatts) {
        Use plus(Use other) {
            return new Use(ratedWatts + other.ratedWatts, loadWatts + other.loadWatts, unseenWatts + other.unseenWatts);
        }
    }

    private record Unfenced(int sign, double partWatts, double loadWatts, double unseenWatts) {}

    private record Way(String area, int sign) {}

    /** One for each planner. The room that one leaves is its own to take at any time, so it makes up for no other. */
    private final List<Map<Way, Use>> uses = new ArrayList<>();

    /** One for each planner and direction. */
    private final List<Unfenced> unfenced = new ArrayList<>();

    private Occupancy() {}

    /** Whether the log has any bound to share. */
    public static boolean mattersUnder(PoolSettings log) {
        return log.getLimitsCount() > 0 || log.getUnfencedW() > 0;
    }

    /**
     * @param units all of the log's
     * @param steered the slots that one planner has
     * @param inForce of that planner alone
     * @param unfencedWatts its part of the pool's, of which a log has as much as it has of the slots
     */
    public static Occupancy of(
            PoolSettings log, Iterable<Unit> units, IntPredicate steered, InForce inForce, long unfencedWatts) {
        var occupancy = new Occupancy();
        occupancy.uses.add(new HashMap<>());
        double partWatts = Shards.ownedShare(log) * (double) unfencedWatts;
        for (int sign : new int[] {1, -1}) {
            int[] slots = inForce.slots().stream().filter(inForce::isUnfenced).toArray();
            occupancy.unfenced.add(new Unfenced(
                    sign,
                    partWatts,
                    IntStream.of(slots)
                            .mapToDouble(slot -> inForce.watts(slot, sign))
                            .sum(),
                    IntStream.of(slots)
                            .filter(inForce::isUnseen)
                            .mapToDouble(slot -> inForce.watts(slot, sign))
                            .sum()));
        }
        Set<String> limited =
                log.getLimitsList().stream().map(AreaLimit::getArea).collect(Collectors.toSet());
        for (Unit unit : units) {
            int slot = unit.getSlot();
            if (limited.contains(unit.getArea())) {
                occupancy.add(unit, 1, steered.test(slot), inForce);
                occupancy.add(unit, -1, steered.test(slot), inForce);
            }
        }
        return occupancy;
    }

    private void add(Unit unit, int sign, boolean steered, InForce inForce) {
        double loadWatts = inForce.watts(unit.getSlot(), sign);
        var use = new Use(
                steered ? earningWatts(unit, sign) : 0, loadWatts, inForce.isUnseen(unit.getSlot()) ? loadWatts : 0);
        uses.getFirst().merge(new Way(unit.getArea(), sign), use, Use::plus);
    }

    static double earningWatts(Unit unit, int sign) {
        return unit.getStanding() != Unit.Standing.ACTIVE ? 0 : sign > 0 ? unit.getDischargeW() : unit.getChargeW();
    }

    public Occupancy plus(Occupancy other) {
        var sum = new Occupancy();
        sum.uses.addAll(uses);
        sum.uses.addAll(other.uses);
        sum.unfenced.addAll(unfenced);
        sum.unfenced.addAll(other.unfenced);
        return sum;
    }

    /** One for each planner that has units there. */
    public List<Use> in(String area, int sign) {
        return uses.isEmpty()
                ? List.of()
                : uses.stream()
                        .map(its -> its.get(new Way(area, sign)))
                        .filter(Objects::nonNull)
                        .toList();
    }

    /** What another planner must leave of its part of the unfenced power, when it raises a load. */
    public double overdrawnUnfencedWatts(int sign) {
        return beyondTheirParts(sign, Unfenced::loadWatts);
    }

    /** So much of that cannot be taken off, so the other's load must make room for it. */
    public double stuckUnfencedWatts(int sign) {
        return beyondTheirParts(sign, Unfenced::unseenWatts);
    }

    private double beyondTheirParts(int sign, ToDoubleFunction<Unfenced> load) {
        double watts = 0;
        for (Unfenced its : unfenced) {
            watts += its.sign == sign ? Math.max(0, load.applyAsDouble(its) - its.partWatts) : 0;
        }
        return watts;
    }
}
