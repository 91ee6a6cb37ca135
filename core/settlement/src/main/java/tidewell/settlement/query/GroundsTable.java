package tidewell.settlement.query;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import tidewell.common.TableWriter;
import tidewell.protocol.Counted;
import tidewell.protocol.log.Allocation;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.wire.Revision;

/**
 * What a statement rests on, in little room. Each revision that has commands has a row with their digest, and each
 * command without a record has a row with its unit. Each of the pool's own revisions has one with the digest of what it asked for. The digest shows a loss; the seals are what shows a forgery.
 */
public final class GroundsTable {
    private final TableWriter table;
    private final long fromMicros;

    /** Of the part whose blocks are being visited. */
    private Digests open = new Digests(List.of());

    /** By revision. Each is a sum, so the order of the commands does not count. */
    private static final class Digests {
        final List<Revision> revisions;
        final long[] sums;

        Digests(List<Revision> revisions) {
            this.revisions = revisions;
            sums = new long[revisions.size()];
        }
    }

    public GroundsTable(long fromMicros, OutputStream out) {
        this.fromMicros = fromMicros;
        table = TableWriter.to(out, "epoch,revision,proposed_us,digest,unit_without_record");
    }

    /** Once each part of this period has been {@link #begin begun}, and its slices visited. */
    public void finish(Scan scan) throws IOException {
        writeDigests();
        scan.poolRevisions(revision -> writeRequest(revision.getAllocation()));
        // A record that has this one has every order and trade that stood while the pool made none.
        new RevisionFinder(scan.own()).firstFrom(scan.selection().toMicros()).ifPresent(this::writeRequest);
        table.flush();
    }

    /**
     * Takes each of the {@link Scan#rowsThatBearOnOtherTimes}, which may be of the next day. A record that only stands in
     * for its unit's own may yet be replaced.
     */
    public void addDoubt(Slice slice, int unit, int row, Outcome outcome) {
        Block block = slice.block();
        Counted counted = block.counters().get(row);
        if (slice.proposedMicros(row) >= fromMicros
                && !counted.isAsLastHeard()
                && RecordLimits.bearsOnOtherTimes(slice.spanWatts(unit, row), block.inForceMillis()[row], counted)) {
            long digest = scrambled(scrambled(slice.name(unit).hashCode()) + counted.doubtJoules());
            beginRow(slice.revisions().all().get(block.revision()[row]).getAllocation())
                    .text(HexFormat.of().toHexDigits(digest))
                    .empty()
                    .endRow();
        }
    }

    private void writeRequest(Allocation revision) {
        long digest = LongStream.of(
                        revision.getTargetW(),
                        revision.getScheduledW(),
                        revision.getOrder().getNumber())
                .reduce(0, (sum, value) -> scrambled(sum + value));
        beginRow(revision).text(HexFormat.of().toHexDigits(digest)).empty().endRow();
    }

    public Scan.Visitor<Slice> begin(Part part) throws IOException {
        var digests = new Digests(part.segment().revisions().all());
        return slice -> {
            if (!digests.equals(open)) {
                writeDigests();
                open = digests;
            }
            slice.visit(part.selected(), this::add);
        };
    }

    private void add(Slice slice, int unit, int row, Outcome outcome) {
        Block block = slice.block();
        int revision = block.revision()[row];
        long command =
                (long) slice.name(unit).hashCode() << Integer.SIZE | Integer.toUnsignedLong(block.setpointWatts()[row]);
        open.sums[revision] += scrambled(command);
        if (outcome != Outcome.APPLIED) {
            beginRow(revision).empty().text(slice.name(unit)).endRow();
        }
    }

    /** SplitMix64's step, written out since issued digests must come out alike in every later release. */
    private static long scrambled(long value) {
        long bits = value + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    private void writeDigests() {
        for (int revision = 0; revision < open.sums.length; revision++) {
            if (open.sums[revision] != 0) {
                beginRow(revision)
                        .text(HexFormat.of().toHexDigits(open.sums[revision]))
                        .empty()
                        .endRow();
            }
        }
    }

    private TableWriter beginRow(int revision) {
        return beginRow(open.revisions.get(revision).getAllocation());
    }

    private TableWriter beginRow(Allocation allocation) {
        return table.whole(allocation.getEpoch())
                .whole(allocation.getRevision())
                .whole(allocation.getProposedUs());
    }
}
