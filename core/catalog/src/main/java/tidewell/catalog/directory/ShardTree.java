package tidewell.catalog.directory;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tidewell.catalog.wire.PoolRow;
import tidewell.protocol.Layout;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/**
 * A pool's shards, as its row lists them. The pool's own log is the root, and a log that is split hands all its slots
 * to its children. Everything else that is known of a shard follows from this list.
 */
public record ShardTree(PoolRow pool) {
    public List<Shard> shards() {
        return pool.getSettings().getShardsList();
    }

    public String group(Shard shard) {
        return Shards.group(pool.getSettings().getName(), shard.getNumber());
    }

    List<Shard> childrenOf(int number) {
        return shards().stream().filter(shard -> shard.getParent() == number).toList();
    }

    /** The shards that have not been split. */
    public List<Shard> leaves() {
        return shards().stream()
                .filter(shard -> childrenOf(shard.getNumber()).isEmpty())
                .toList();
    }

    /** All leaves are split together and alike, so every modulus divides the newest. */
    public int buckets() {
        return shards().isEmpty() ? 1 : shards().getLast().getModulus();
    }

    /** Gives each log that has no children this many. They own their units at once only if there are none yet. */
    public ShardTree split(int children) {
        List<Shard> parents = shards().isEmpty()
                ? List.of(
                        Shard.newBuilder().setNumber(Shards.NONE).setModulus(1).build())
                : leaves();
        var next = pool.toBuilder();
        for (int child = 0; child < children; child++) {
            for (Shard parent : parents) {
                next.getSettingsBuilder()
                        .addShards(Shard.newBuilder()
                                .setNumber(next.getSettings().getShardsCount())
                                .setModulus(parent.getModulus() * children)
                                .setResidue(parent.getResidue() + child * parent.getModulus())
                                .setParent(parent.getNumber())
                                .setInheritedSlots(pool.getSlots())
                                .setStage(pool.getSlots() == 0 ? Shard.Stage.OWNING : Shard.Stage.WAITING));
            }
        }
        return new ShardTree(next.build());
    }

    public ShardTree with(Shard changed) {
        var next = pool.toBuilder();
        next.getSettingsBuilder().setShards(changed.getNumber(), changed);
        return new ShardTree(next.build());
    }

    /** @param replicas those of the log with a number */
    public Layout layoutOf(int number, long version, IntFunction<List<Layout.Holder>> replicas) {
        List<Layout.Holder> poolReplicas = replicas.apply(Shards.NONE);
        if (shards().isEmpty()) {
            return pool.getOneBucket() ? Layout.ofOneBucket(version, poolReplicas) : new Layout(version, poolReplicas);
        }
        var buckets = IntStream.range(0, buckets())
                .mapToObj(bucket -> ownerOf(bucket)
                        .map(shard -> Layout.Bucket.heldBy(
                                shard.getNumber(), replicas.apply(shard.getNumber()), Shards.localSlot(shard, bucket)))
                        .orElseGet(() -> Layout.Bucket.heldBy(Shards.NONE, poolReplicas, bucket)))
                .toList();
        return new Layout(version, replicas.apply(number), poolReplicas, buckets);
    }

    /** Empty while the pool's own log has the slot. */
    public Optional<Shard> ownerOf(int slot) {
        return shards().stream()
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING && Shards.owns(shard, slot))
                .max(Comparator.comparingInt(Shard::getModulus));
    }

    public PoolSettings settingsOf(Shard shard) {
        var settings = pool.getSettings().toBuilder();
        if (settings.hasPrequalification()) {
            List<Integer> own = settings.getPrequalification().getSlotsList().stream()
                    .filter(slot -> Shards.owns(shard, slot))
                    .toList();
            settings.getPrequalificationBuilder().clearSlots().addAllSlots(own);
        }
        return settings.setName(group(shard))
                .setSoldW(Math.max(1, pool.getSettings().getSoldW() / shard.getModulus()))
                .clearShards()
                .clearLogIds()
                .addAllLogIds(pool.getSettings().getLogIdsList().stream()
                        .filter(listed -> listed.getLog() == shard.getNumber())
                        .toList())
                .clearSchedule()
                .clearLimitToAward()
                .setShard(shard)
                .addAllHeirs(childrenOf(shard.getNumber()))
                .build();
    }

    /**
     * Brings what a shard's row takes from its pool's up to date. Its units are an estimate, for placement. The limits are
     * too large to store again, so its hosts take them from the pool's row.
     */
    public PoolRow.Builder describe(Shard shard, PoolRow.Builder row) {
        int part = childrenOf(shard.getNumber()).isEmpty() ? 1 : 0;
        return row.setSettings(settingsOf(shard).toBuilder().clearLimits())
                .setWantedReplicas(pool.getWantedReplicas())
                .setSlots(Shards.slotsAmong(shard, pool.getSlots()))
                .setUnits(part * pool.getUnits() / shard.getModulus())
                .setDirectUnits(part * Math.ceilDiv(pool.getDirectUnits(), shard.getModulus()));
    }

    /** A log learns of no slot that is given out after it was split. */
    public int slotsKnownTo(int number) {
        return childrenOf(number).stream()
                .mapToInt(Shard::getInheritedSlots)
                .findAny()
                .orElse(pool.getSlots());
    }

    /** A log's units as it should enrol them: those that are not its own to steer, yet or any more, are retired. */
    public List<Unit> asEnrolledBy(PoolSettings log, List<Unit> bySlot) {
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
                        : unit.toBuilder()
                                .setStanding(Unit.Standing.RETIRED)
                                .setHandedOver(owning && unit.getStanding() == Unit.Standing.ACTIVE)
                                .setMoving(
                                        unit.getMoving() || (owning && unit.getStanding() == Unit.Standing.SUSPENDED))
                                .build())
                .toList();
    }

    /** The same, picked from all of the pool's units. */
    public List<Unit> unitsOf(PoolSettings log, List<Unit> byPoolSlot) {
        Shard slots = Shards.slotsOf(log);
        return asEnrolledBy(
                log,
                byPoolSlot.stream()
                        .filter(unit -> Shards.owns(slots, unit.getSlot()))
                        .map(unit -> unit.toBuilder()
                                .setSlot(Shards.localSlot(slots, unit.getSlot()))
                                .build())
                        .toList());
    }

    private static boolean ownedByAny(List<Shard> shards, int poolSlot) {
        return !shards.isEmpty() && shards.stream().anyMatch(shard -> Shards.owns(shard, poolSlot));
    }
}
