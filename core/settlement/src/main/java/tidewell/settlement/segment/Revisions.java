package tidewell.settlement.segment;

import java.util.List;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.wire.Revision;

/** A segment's revisions by rising stamp, with what a scan of rows needs of them in arrays. */
public record Revisions(List<Revision> all, long[] stamps, long[] proposedMicros, long[] targetWatts) {
    public static Revisions of(List<Revision> all) {
        List<Allocation> allocations = all.stream().map(Revision::getAllocation).toList();
        return new Revisions(
                all,
                allocations.stream().mapToLong(Revisions::stamp).toArray(),
                allocations.stream().mapToLong(Allocation::getProposedUs).toArray(),
                allocations.stream().mapToLong(Allocation::getTargetW).toArray());
    }

    public static long stamp(Allocation allocation) {
        return Stamp.of(allocation.getEpoch(), allocation.getRevision());
    }

    public int size() {
        return stamps.length;
    }
}
