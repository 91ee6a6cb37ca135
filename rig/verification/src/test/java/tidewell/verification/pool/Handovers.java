package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tidewell.dispatch.PoolStatus;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;
import tidewell.verification.world.Timeline;

/** Stands in for the catalog: lists a pool's shards, and takes each new one through the stages of its handover. */
final class Handovers {
    static final int UNITS = 8;

    private static final long QUIET_MILLIS = 14_000;

    enum Story {
        THREE_SHARDS_FROM_THE_START,
        THE_POOLS_LOG_IS_SPLIT,
        A_SHARD_IS_SPLIT
    }

    private final Timeline timeline;
    private final List<Shard> shards = new ArrayList<>();
    private final int fenceMillis;
    private long version = 1;
    private long releasedMillis = -1;

    Handovers(Timeline timeline, Story story) {
        this.timeline = timeline;
        fenceMillis = timeline.anyOf(List.of(500, 1_500, 1_500, 3_000));
        timeline.tell(story + ", with a fence of " + fenceMillis + " ms");
        switch (story) {
            case THREE_SHARDS_FROM_THE_START ->
                IntStream.range(0, 3).forEach(residue -> add(Shards.NONE, 3, residue, 0));
            case THE_POOLS_LOG_IS_SPLIT ->
                IntStream.range(0, 2).forEach(residue -> add(Shards.NONE, 2, residue, UNITS));
            case A_SHARD_IS_SPLIT -> {
                IntStream.range(0, 2).forEach(residue -> add(Shards.NONE, 2, residue, 0));
                IntStream.of(1, 3).forEach(residue -> add(1, 4, residue, UNITS));
            }
        }
    }

    private void add(int parent, int modulus, int residue, int inheritedSlots) {
        shards.add(Shard.newBuilder()
                .setNumber(shards.size())
                .setParent(parent)
                .setModulus(modulus)
                .setResidue(residue)
                .setInheritedSlots(inheritedSlots)
                .setStage(inheritedSlots == 0 ? Shard.Stage.OWNING : Shard.Stage.WAITING)
                .build());
    }

    List<Shard> shards() {
        return shards;
    }

    long version() {
        return version;
    }

    int buckets() {
        return shards.getLast().getModulus();
    }

    boolean finished() {
        return shards.getLast().getStage() == Shard.Stage.OWNING;
    }

    int ownerOf(int slot) {
        return shards.reversed().stream()
                .filter(shard -> shard.getStage() == Shard.Stage.OWNING && Shards.owns(shard, slot))
                .mapToInt(Shard::getNumber)
                .findFirst()
                .orElse(Shards.NONE);
    }

    int firstOwnerOf(int slot) {
        int owner = ownerOf(slot);
        return owner != Shards.NONE && shards.get(owner).getInheritedSlots() > 0
                ? shards.get(owner).getParent()
                : owner;
    }

    /** @param leaders the status of a log's leader */
    void step(IntFunction<Optional<PoolStatus>> leaders) {
        shards.stream()
                .filter(shard -> shard.getStage() != Shard.Stage.OWNING)
                .findFirst()
                .ifPresent(shard -> leaders.apply(
                                shard.getStage() == Shard.Stage.WAITING ? shard.getNumber() : shard.getParent())
                        .filter(leader -> leader.enrolmentVersion() >= version)
                        .ifPresent(leader -> advance(shard.toBuilder(), leader.epoch())));
    }

    private void advance(Shard.Builder shard, long epoch) {
        if (shard.getStage() == Shard.Stage.RELEASED) {
            releasedMillis = releasedMillis < 0 ? timeline.nowMillis() : releasedMillis;
            if (timeline.nowMillis() < releasedMillis + QUIET_MILLIS) {
                return;
            }
            releasedMillis = -1;
            shard.setStage(Shard.Stage.CLOSED).setAfterEpoch(epoch);
        } else {
            shard.setStage(
                    switch (shard.getStage()) {
                        case WAITING -> Shard.Stage.DRAINING;
                        case DRAINING -> Shard.Stage.RELEASED;
                        default -> Shard.Stage.OWNING;
                    });
        }
        timeline.tell("shard " + shard.getNumber() + " is " + shard.getStage());
        shards.set(shard.getNumber(), shard.build());
        version++;
    }

    PoolSettings settingsOf(int number) {
        var settings = PoolWorld.POOL.toBuilder().setFenceMs(fenceMillis);
        return number == Shards.NONE
                ? settings.addAllShards(shards).build()
                : settings.setName(Shards.group(settings.getName(), number))
                        .setSoldW(settings.getSoldW() / shards.get(number).getModulus())
                        .setShard(shards.get(number))
                        .addAllHeirs(shards.stream()
                                .filter(heir -> heir.getParent() == number)
                                .toList())
                        .build();
    }

    List<Unit> unitsOf(int number) {
        PoolSettings settings = settingsOf(number);
        Shard own = Shards.slotsOf(settings);
        List<Shard> heirs = Shards.heirsOf(settings);
        int slots = heirs.isEmpty() ? UNITS : heirs.getFirst().getInheritedSlots();
        return IntStream.range(0, slots)
                .filter(slot -> Shards.owns(own, slot))
                .mapToObj(slot -> {
                    boolean steered = own.getStage() == Shard.Stage.OWNING
                            && heirs.stream()
                                    .noneMatch(
                                            heir -> heir.getStage() != Shard.Stage.WAITING && Shards.owns(heir, slot));
                    return PoolWorld.unit(slot).toBuilder()
                            .setSlot(Shards.localSlot(own, slot))
                            .setStanding(steered ? Unit.Standing.ACTIVE : Unit.Standing.RETIRED)
                            .build();
                })
                .toList();
    }
}
