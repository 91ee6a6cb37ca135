package tidewell.node.pool;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.log.Unit;

/** The units of one pool's shards on this node, by name, so that a Hello is not put to every shard. Any thread. */
final class UnitIndex {
    /** What it takes to admit a unit, also for a former maker that may hold its records. A retired one may have been enrolled again since, in another shard. */
    record Listing(String name, List<String> makers, int slot, boolean retired, int shard) {
        /**
         * A name's highest slot is its present one. A slot that two shards have is the younger's, unless only the older
         * has it in service, as while the younger waits for its turn.
         */
        Listing orNewer(Listing other) {
            if (other.slot != slot) {
                return other.slot > slot ? other : this;
            }
            if (other.shard != shard && other.retired != retired) {
                return retired ? other : this;
            }
            return other.shard >= shard ? other : this;
        }
    }

    private final Map<String, Listing> byName = new ConcurrentHashMap<>();

    void enrolled(Shard shard, List<Unit> changed) {
        for (Unit unit : changed) {
            var listing = new Listing(
                    unit.getName(),
                    Stream.concat(Stream.of(unit.getMaker()), unit.getFormerMakersList().stream())
                            .toList(),
                    Shards.poolSlot(shard, unit.getSlot()),
                    unit.getStanding() == Unit.Standing.RETIRED,
                    shard.getNumber());
            byName.merge(unit.getName(), listing, Listing::orNewer);
        }
    }

    void dropped(int shard) {
        byName.values().removeIf(listing -> listing.shard() == shard);
    }

    Optional<Listing> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }
}
