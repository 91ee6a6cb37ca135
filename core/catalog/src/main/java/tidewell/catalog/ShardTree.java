package tidewell.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/**
 * A pool's shards, as its row lists them. The pool's own log is the root, and a log that is split hands all its slots
 * to its children. Everything else that is known of a shard follows from this list.
 */
record ShardTree(PoolRow pool) {
    List<Shard> shards() {
        return pool.getSettings().getShardsList();
    }

    String group(Shard shard) {
        return Shards.group(pool.getSettings().getName(), shard.getNumber());
    }

    List<Shard> childrenOf(int number) {
        return shards().stream().filter(shard -> shard.getParent() == number).toList();
    }

    /** The shards that have not been split. */
    List<Shard> leaves() {
        return shards().stream()
                .filter(shard -> childrenOf(shard.getNumber()).isEmpty())
                .toList();
    }

    /** All leaves are split together and alike, so every modulus divides the newest. */
    int buckets() {
        return shards().isEmpty() ? 1 : shards().getLast().getModulus();
    }

    /** Empty while the pool's own log has the slot. */
    Optional<Shard> ownerOf(int slot) {
        return shards().stream()
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING && Shards.owns(shard, slot))
                .max(Comparator.comparingInt(Shard::getModulus));
    }

    PoolSettings settingsOf(Shard shard) {
        return pool.getSettings().toBuilder()
                .setName(group(shard))
                .setSoldW(Math.max(1, pool.getSettings().getSoldW() / shard.getModulus()))
                .clearShards()
                .clearSchedule()
                .clearLimitToAward()
                .setShard(shard)
                .addAllHeirs(childrenOf(shard.getNumber()))
                .build();
    }

    /** Brings what a shard's row takes from its pool's up to date. Its units are an estimate, for placement. */
    PoolRow.Builder describe(Shard shard, PoolRow.Builder row) {
        int part = childrenOf(shard.getNumber()).isEmpty() ? 1 : 0;
        return row.setSettings(settingsOf(shard))
                .setWantedReplicas(pool.getWantedReplicas())
                .setSlots(Shards.slotsAmong(shard, pool.getSlots()))
                .setUnits(part * pool.getUnits() / shard.getModulus())
                .setDirectUnits(part * Math.ceilDiv(pool.getDirectUnits(), shard.getModulus()));
    }

    /** A log learns of no slot that is given out after it was split. */
    int slotsKnownTo(int number) {
        return childrenOf(number).stream()
                .mapToInt(Shard::getInheritedSlots)
                .findAny()
                .orElse(pool.getSlots());
    }

    /** A log's units as it should enrol them: those that are not its own to steer, yet or any more, are retired. */
    List<Unit> asEnrolledBy(PoolSettings log, List<Unit> bySlot) {
        Shard slots = Shards.slotsOf(log);
        int number = Shards.numberOf(log.getName());
        List<Shard> heirs = childrenOf(number).stream()
                .filter(child -> child.getStage() != Shard.Stage.WAITING)
                .toList();
        boolean owning = slots.getStage() == Shard.Stage.OWNING;
        return bySlot.stream()
                .limit(Shards.slotsAmong(slots, slotsKnownTo(number)))
                .map(unit -> owning && !ownedByAny(heirs, Shards.poolSlot(slots, unit.getSlot()))
                        ? unit
                        : unit.toBuilder().setStanding(Unit.Standing.RETIRED).build())
                .toList();
    }

    private static boolean ownedByAny(List<Shard> shards, int poolSlot) {
        return !shards.isEmpty() && shards.stream().anyMatch(shard -> Shards.owns(shard, poolSlot));
    }
}
