package tidewell.planner.estimate;

import java.util.List;
import java.util.function.IntFunction;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;

/** Where a split has a unit. Between two logs it is retired in both, and its power is the pool's all the same. */
public enum SplitCustody {
    SETTLED,
    /** This log answers for it until its heir does. */
    LEAVING,
    ARRIVING,
    /** An heir has it, with all that it may still give. */
    LEFT;

    /** By slot, in the log with these settings. */
    public static IntFunction<SplitCustody> under(PoolSettings log) {
        Shard own = Shards.slotsOf(log);
        if (own.getStage() != Shard.Stage.OWNING) {
            return _ -> ARRIVING;
        }
        List<Shard> taking = Shards.heirsOf(log).stream()
                .filter(heir -> heir.getStage() != Shard.Stage.WAITING)
                .toList();
        return slot -> {
            for (Shard heir : taking) {
                if (Shards.owns(heir, Shards.poolSlot(own, slot))) {
                    return heir.getStage() == Shard.Stage.OWNING ? LEFT : LEAVING;
                }
            }
            return SETTLED;
        };
    }

    public static boolean isSameUnder(PoolSettings log, PoolSettings other) {
        return log.getShard().equals(other.getShard()) && Shards.heirsOf(log).equals(Shards.heirsOf(other));
    }
}
