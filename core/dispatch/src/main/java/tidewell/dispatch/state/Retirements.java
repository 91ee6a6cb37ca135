package tidewell.dispatch.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.log.Unit;

/** A log's retired slots, each with a stamp after which the log has sent it nothing. */
public final class Retirements {
    private final BitSet retired = new BitSet();
    private long[] lastStamps = {};
    private long newestStamp;

    void apply(List<Unit> changed, int slots, long lastStamp) {
        for (Unit unit : changed) {
            boolean retires = unit.getStanding() == Unit.Standing.RETIRED;
            if (retires && !has(unit.getSlot())) {
                lastStamps = lastStamps.length < slots ? Arrays.copyOf(lastStamps, slots) : lastStamps;
                end(unit.getSlot(), lastStamp);
            }
            retired.set(unit.getSlot(), retires);
        }
    }

    /** A slot's load is taken off just after it is retired. */
    void apply(Allocation allocation) {
        Setpoints commands = allocation.getSetpoints();
        for (Setpoints setpoints : List.of(commands, commands.getKeepAlives())) {
            for (int i = 0; any() && i < setpoints.getSlotsCount(); i++) {
                if (has(setpoints.getSlots(i))) {
                    end(setpoints.getSlots(i), Stamp.of(allocation.getEpoch(), allocation.getRevision()));
                }
            }
        }
    }

    private void end(int slot, long stamp) {
        lastStamps[slot] = stamp;
        newestStamp = Math.max(newestStamp, stamp);
    }

    public long newestEpoch() {
        return Stamp.epoch(newestStamp);
    }

    public boolean any() {
        return !retired.isEmpty();
    }

    public boolean has(int slot) {
        return retired.get(slot);
    }

    boolean endedBefore(int slot, long stamp) {
        return has(slot) && stamp > lastStamps[slot];
    }

    /** By rising slot. */
    List<Long> lastStamps() {
        return retired.stream().mapToObj(slot -> lastStamps[slot]).toList();
    }

    /** After the roster. A snapshot of 0.4.0 has no such stamps, and its newest will do for all. */
    void restore(List<Long> stamps, long lastStamp) {
        var each = stamps.iterator();
        retired.stream().forEach(slot -> end(slot, each.hasNext() ? each.next() : lastStamp));
    }
}
