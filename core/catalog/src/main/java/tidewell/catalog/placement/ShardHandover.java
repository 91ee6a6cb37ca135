package tidewell.catalog.placement;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntFunction;
import tidewell.catalog.directory.ShardTree;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;

/**
 * The steps by which a pool's new shards take their units over, one shard at a time, while the rest of the pool covers for
 * them: the parent retires them, their last commands run out, and only then are they the new shard's to steer.
 */
public final class ShardHandover {
    /** Time for the parent to take the units to zero in step with their substitutes. Nothing but delivery rests on it. */
    private static final long DRAINING_MILLIS = 2_000;

    /** After a load is shifted: for the next target to divide by the new weights, and for the parent's slow units to follow. */
    private static final long SETTLING_MILLIS = 6_000;

    /** The step under way, and when it was first seen to be in its log. */
    private Shard step = Shard.getDefaultInstance();

    private long committedMillis;

    /** The last shard of which the pool's own log was seen to know that it waits no more. Until then no query reads it. */
    private int knownToPool = Shards.NONE;

    public static boolean isUnderWay(ShardTree tree) {
        return Shards.isBeingSplit(tree.pool().getSettings());
    }

    private static Optional<Shard> takingOver(ShardTree tree) {
        return tree.shards().stream()
                .filter(shard -> shard.getStage() != Shard.Stage.OWNING)
                .findFirst();
    }

    /** The shard whose units are between two logs. */
    public static Optional<Shard> begun(ShardTree tree) {
        return takingOver(tree).filter(shard -> shard.getStage() != Shard.Stage.WAITING);
    }

    /** How long such a shard stays at its stage, once its parent has committed that. */
    public static long leastMillis(Shard begun) {
        return switch (begun.getStage()) {
            case DRAINING -> DRAINING_MILLIS;
            case RELEASED -> UnitTransfers.QUIET_AFTER_MILLIS;
            default -> 0;
        };
    }

    /** The newest shard whose parting epoch these settings of a log settle: it is the parent, or the shard owns its units. */
    public static Optional<Shard> settledIn(PoolSettings log) {
        return Shards.knownTo(log)
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING
                        || (Shards.isClosed(shard) && shard.getParent() == Shards.numberOf(log.getName())))
                .max(Comparator.comparingInt(Shard::getNumber));
    }

    /**
     * A shard at its next stage, once the log that it concerns has committed the one before.
     *
     * @param epochs the newest epoch of the log with a number, if its leader has committed this tree and its record is not lost
     */
    public Optional<Shard> next(ShardTree tree, IntFunction<Optional<Long>> epochs, long nowMillis) {
        if (step.getStage() == Shard.Stage.WAITING && lacksATaker(step, tree, epochs)) {
            committedMillis = nowMillis;
        }
        return takingOver(tree)
                .flatMap(shard -> epochs.apply(
                                shard.getStage() == Shard.Stage.WAITING ? shard.getNumber() : shard.getParent())
                        .flatMap(epoch -> after(shard, tree, epoch, epochs, nowMillis)));
    }

    private static boolean isLastHeir(Shard shard, ShardTree tree) {
        return tree.shards().stream()
                .noneMatch(other -> other.getParent() == shard.getParent() && other.getNumber() > shard.getNumber());
    }

    /** The parent covers for an earlier heir that has no leader, so the shift of its load must begin anew. */
    private static boolean lacksATaker(Shard shard, ShardTree tree, IntFunction<Optional<Long>> epochs) {
        return tree.shards().stream()
                .filter(other -> other.getParent() == shard.getParent() && other.getStage() == Shard.Stage.OWNING)
                .anyMatch(heir -> epochs.apply(heir.getNumber()).isEmpty());
    }

    private Optional<Shard> after(
            Shard shard, ShardTree tree, long epoch, IntFunction<Optional<Long>> epochs, long nowMillis) {
        if (!shard.equals(step)) {
            step = shard;
            committedMillis = nowMillis;
        }
        if (shard.getStage() != Shard.Stage.WAITING && epochs.apply(Shards.NONE).isPresent()) {
            knownToPool = shard.getNumber();
        }
        long waitedMillis = nowMillis - committedMillis;
        Shard.Builder next = shard.toBuilder();
        switch (shard.getStage()) {
            case WAITING -> {
                // The pool shifts the load of these units to its other logs meanwhile, if it has any and is steered.
                boolean shifting =
                        shard.getNumber() > 0 && epochs.apply(Shards.NONE).orElse(1L) > 0;
                if (!shifting || waitedMillis >= Shards.SHIFTING_MILLIS + SETTLING_MILLIS) {
                    // Zeros would stop quick units seconds before the slow ones that they cancel, and a parent with
                    // no other units could not make up for that. Holds end in step.
                    next.setStage(isLastHeir(shard, tree) ? Shard.Stage.RELEASED : Shard.Stage.DRAINING);
                }
            }
            case DRAINING -> {
                if (waitedMillis >= leastMillis(shard)) {
                    next.setStage(Shard.Stage.RELEASED);
                }
            }
            case RELEASED -> {
                if (waitedMillis >= leastMillis(shard)) {
                    // A parent that has had no target since its own split, or since a restore, still has epochs behind
                    // it.
                    next.setStage(Shard.Stage.CLOSED)
                            .setAfterEpoch(tree.shards().stream()
                                    .mapToLong(Shard::getAfterEpoch)
                                    .reduce(
                                            Math.max(
                                                    epoch,
                                                    tree.pool().getSettings().getLeap()),
                                            Math::max));
                }
            }
            case CLOSED -> {
                if (knownToPool == shard.getNumber()) {
                    next.setStage(Shard.Stage.OWNING);
                }
            }
            case OWNING, UNRECOGNIZED -> {}
        }
        return next.getStage() == shard.getStage() ? Optional.empty() : Optional.of(next.build());
    }
}
