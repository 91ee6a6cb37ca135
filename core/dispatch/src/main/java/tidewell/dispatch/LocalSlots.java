package tidewell.dispatch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Optional;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/**
 * Turns the pool's slots in a client's reports into a shard's own, once, so that everything behind the socket can index
 * by them. A smaller number fits the bytes of a larger one, so the usual message is patched and not built again.
 */
final class LocalSlots {
    private static final int REPORTS_TAG = Reports.REPORTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int SLOT_TAG = Report.SLOT_FIELD_NUMBER << 3;
    private static final int TYPE_MASK = 7;
    private static final int MORE = 0x80;
    private static final int VALUE_MASK = 0x7F;
    private static final int BITS = 7;
    private static final int LONGEST_INT_BYTES = 4;

    private final byte[] bytes;
    private int at;

    private LocalSlots(ByteString payload) {
        bytes = payload.toByteArray();
    }

    /** Leaves out the reports of other shards' units. Empty if the payload is malformed. */
    static Optional<ByteString> in(ByteString payload, Shard shard) {
        var copy = new LocalSlots(payload);
        return copy.patch(shard)
                ? Optional.of(UnsafeByteOperations.unsafeWrap(copy.bytes))
                : Messages.parse(Reports.parser(), payload).map(reports -> rebuilt(reports, shard));
    }

    private static ByteString rebuilt(Reports reports, Shard shard) {
        var own = reports.toBuilder().clearReports();
        for (Report report : reports.getReportsList()) {
            if (report.getSlot() >= 0 && Shards.owns(shard, report.getSlot())) {
                own.addReports(report.toBuilder().setSlot(Shards.localSlot(shard, report.getSlot())));
            }
        }
        return own.build().toByteString();
    }

    /** False for anything unusual, such as a report that does not begin with a slot of this shard. */
    private boolean patch(Shard shard) {
        while (at < bytes.length) {
            int tag = readInt();
            if ((tag & TYPE_MASK) == WireFormat.WIRETYPE_VARINT) {
                skipVarint();
                continue;
            }
            int length = readInt();
            if ((tag & TYPE_MASK) != WireFormat.WIRETYPE_LENGTH_DELIMITED || length < 0 || length > bytes.length - at) {
                return false;
            }
            int end = at + length;
            if (tag == REPORTS_TAG && !(readInt() == SLOT_TAG && patchSlot(shard, end))) {
                return false;
            }
            at = end;
        }
        return true;
    }

    private boolean patchSlot(Shard shard, int end) {
        int from = at;
        int slot = readInt();
        if (slot < 0 || at > end || !Shards.owns(shard, slot)) {
            return false;
        }
        int local = Shards.localSlot(shard, slot);
        for (int i = from; i < at; i++, local >>>= BITS) {
            bytes[i] = (byte) ((local & VALUE_MASK) | (i + 1 < at ? MORE : 0));
        }
        return true;
    }

    private void skipVarint() {
        while (at < bytes.length && bytes[at] < 0) {
            at++;
        }
        at++;
    }

    /** A varint, or -1 if it is cut off or too long. */
    private int readInt() {
        int value = 0;
        for (int i = 0; i < LONGEST_INT_BYTES && at < bytes.length; i++) {
            byte next = bytes[at++];
            value |= (next & VALUE_MASK) << (i * BITS);
            if (next >= 0) {
                return value;
            }
        }
        return -1;
    }
}
