package tidewell.protocol;

import java.time.Duration;
import java.util.List;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.Unit;

/** Who is paid for a unit at which time. Times are microseconds of UTC. */
public final class Owners {
    /** Rows are sealed within minutes, and keep their owner from then on. This outlasts any trouble with sealing. */
    private static final long REMEMBER_MICROS = Duration.ofDays(35).toNanos() / 1_000;

    private Owners() {}

    /**
     * Gives the unit to a new owner from a time on, which is now if it has passed. That replaces any change which was
     * set for the same time or later, and one to the same owner that is still to come.
     */
    public static Unit handOver(Unit unit, String owner, long fromMicros, long nowMicros) {
        if (isChanging(unit, nowMicros) && owner.equals(unit.getOwner())) {
            return changed(calledOff(unit), owner, fromMicros, nowMicros);
        }
        return changed(unit, owner, fromMicros, nowMicros);
    }

    /** The wanted unit, with the owners that the logged one had before this time. */
    public static Unit spliced(Unit logged, Unit wanted, long atMicros) {
        if (areSame(logged, wanted)) {
            return wanted;
        }
        Unit past = changed(logged, at(wanted.getOwner(), wanted.getFormerOwnersList(), atMicros), atMicros, atMicros);
        var next = wanted.toBuilder().clearFormerOwners().addAllFormerOwners(past.getFormerOwnersList());
        wanted.getFormerOwnersList().stream()
                .filter(former -> former.getUntilUs() > atMicros)
                .forEach(next::addFormerOwners);
        return next.build();
    }

    /** At all times. */
    public static boolean areSame(Unit one, Unit other) {
        return one.getOwner().equals(other.getOwner())
                && one.getFormerOwnersList().equals(other.getFormerOwnersList());
    }

    /** Whether a change of owner is still to come. */
    public static boolean isChanging(Unit unit, long nowMicros) {
        return unit.getFormerOwnersList().stream().anyMatch(former -> former.getUntilUs() > nowMicros);
    }

    private static Unit calledOff(Unit unit) {
        return unit.toBuilder()
                .setOwner(unit.getFormerOwnersList().getLast().getOwner())
                .removeFormerOwners(unit.getFormerOwnersCount() - 1)
                .build();
    }

    private static Unit changed(Unit unit, String owner, long fromMicros, long nowMicros) {
        long effectiveMicros = Math.max(fromMicros, nowMicros);
        var next = unit.toBuilder().setOwner(owner).clearFormerOwners();
        unit.getFormerOwnersList().stream()
                .filter(former -> former.getUntilUs() < effectiveMicros)
                .filter(former -> former.getUntilUs() > nowMicros - REMEMBER_MICROS)
                .forEach(next::addFormerOwners);
        String last = at(unit.getOwner(), unit.getFormerOwnersList(), effectiveMicros - 1);
        if (!last.equals(owner)) {
            next.addFormerOwners(FormerOwner.newBuilder().setOwner(last).setUntilUs(effectiveMicros));
        }
        return next.build();
    }

    public static String at(String newest, List<FormerOwner> formerOwners, long micros) {
        for (FormerOwner former : formerOwners) {
            if (micros < former.getUntilUs()) {
                return former.getOwner();
            }
        }
        return newest;
    }
}
