package tidewell.dispatch.state;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidewell.dispatch.wire.Reenrolment;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Unit;

/** The slots whose units had another in this pool before, and so may still hold records of its commands. */
public final class Reenrolments {
    private final Map<Integer, Reenrolment> bySlot = new TreeMap<>();
    private final BitSet uncommanded = new BitSet();

    /** Before the roster has it. A catalog of 0.4.0 names no former slot, which only the same log can then know. */
    void apply(Enrolment enrolment, Roster roster) {
        for (Unit unit : enrolment.getUnitsList()) {
            if (!roster.has(unit.getSlot())) {
                Optional<Integer> formerSlot = unit.hasFormerSlot()
                        ? Optional.of(unit.getFormerSlot())
                        : roster.named(unit.getName())
                                .map(former -> Shards.poolSlot(Shards.slotsOf(roster.settings()), former.getSlot()));
                formerSlot.ifPresent(former -> put(Reenrolment.newBuilder()
                        .setSlot(unit.getSlot())
                        .setFormerPoolSlot(former)
                        .build()));
            }
        }
    }

    void apply(Allocation allocation) {
        var setpoints = allocation.getSetpoints();
        for (int i = 0; !uncommanded.isEmpty() && i < setpoints.getSlotsCount(); i++) {
            if (uncommanded.get(setpoints.getSlots(i))) {
                put(of(setpoints.getSlots(i)).orElseThrow().toBuilder()
                        .setFirstStamp(Stamp.of(allocation.getEpoch(), allocation.getRevision()))
                        .build());
            }
        }
    }

    public Optional<Reenrolment> of(int slot) {
        return bySlot.isEmpty() ? Optional.empty() : Optional.ofNullable(bySlot.get(slot));
    }

    boolean isUncommanded(int slot) {
        return uncommanded.get(slot);
    }

    Collection<Reenrolment> all() {
        return bySlot.values();
    }

    void restore(List<Reenrolment> all) {
        bySlot.clear();
        uncommanded.clear();
        all.forEach(this::put);
    }

    private void put(Reenrolment reenrolment) {
        bySlot.put(reenrolment.getSlot(), reenrolment);
        uncommanded.set(reenrolment.getSlot(), reenrolment.getFirstStamp() == Stamp.NONE);
    }
}
