package tidewell.dispatch.state;

import java.util.List;
import java.util.Optional;
import tidewell.protocol.Shards;
import tidewell.protocol.log.PoolSettings;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Shard;

/** The shards to which a log has released units. Whatever its planner may want, it never commands those units again. */
public record HeirShards(Shard own, List<Shard> released) {
    static HeirShards in(PoolSettings settings) {
        return new HeirShards(
                Shards.slotsOf(settings),
                Shards.heirsOf(settings).stream()
                        .filter(heir ->
                                heir.getStage() != Shard.Stage.WAITING && heir.getStage() != Shard.Stage.DRAINING)
                        .toList());
    }

    private Optional<Shard> of(int slot) {
        return released.isEmpty()
                ? Optional.empty()
                : released.stream()
                        .filter(heir -> Shards.owns(heir, Shards.poolSlot(own, slot)))
                        .findAny();
    }

    private Optional<Shard> closed(int slot) {
        return of(slot).filter(heir -> heir.getStage() != Shard.Stage.RELEASED);
    }

    /** Whether the unit's power may be another shard's by now. An heir commands nothing before this is true. */
    public boolean maySteer(int slot) {
        return closed(slot).isPresent();
    }

    /** The unit's commands of any later epoch are not this log's. */
    public long lastEpochOf(int slot) {
        return closed(slot).map(Shard::getAfterEpoch).orElse(Long.MAX_VALUE);
    }

    public Setpoints withoutTheirUnits(Setpoints planned) {
        if (released.isEmpty()) {
            return planned;
        }
        var kept = planned.toBuilder().clearSlots().clearWatts().clearHoldMs().clearPaceMs();
        for (int i = 0; i < planned.getSlotsCount(); i++) {
            if (of(planned.getSlots(i)).isEmpty()) {
                kept.addSlots(planned.getSlots(i)).addWatts(planned.getWatts(i)).addHoldMs(planned.getHoldMs(i));
                if (planned.getPaceMsCount() > 0) {
                    kept.addPaceMs(planned.getPaceMs(i));
                }
            }
        }
        return kept.build();
    }
}
