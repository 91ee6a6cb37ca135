package tidewell.settlement.segment;

import java.util.List;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.wire.Revision;

/** A segment's revisions by rising stamp, with what a scan of rows needs of them in arrays. */
public record Revisions(List<Revision> all, long[] stamps, long[] proposedMicros, long[] targetWatts) {
    /** Up to this, nodes whose clocks agree may differ. */
    public static final long CLOCK_STEP_MICROS = 2_000_000;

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

    /** The revision says so itself, or the clock went back just before or after it, as one node's could up to 0.3.0. */
    public boolean timeInDoubt(int revision) {
        return all.get(revision).getAllocation().getTimeInDoubt() || wentBack(revision) || wentBack(revision + 1);
    }

    private boolean wentBack(int revision) {
        return revision > 0
                && revision < size()
                && proposedMicros[revision] < proposedMicros[revision - 1] - CLOCK_STEP_MICROS;
    }

    public int size() {
        return stamps.length;
    }
}
