package tidewell.dispatch.links;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tidewell.protocol.ReportRow;
import tidewell.protocol.ReportRows;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Shard;
import tidewell.protocol.unit.Reports;

/**
 * A {@link Reports} message as {@link ReportRows}. One instance reads message after message. The bytes have the pool's
 * slots, and the rows this log's own, so that everything behind them can index by those.
 */
public final class ScannedReports {
    private static final int TYPE_BITS = 3;
    private static final int LENGTH = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int BUCKET_TAG = Reports.SHARD_FIELD_NUMBER << TYPE_BITS;
    private static final int CLOUD_TAG = Reports.CLOUD_FIELD_NUMBER << TYPE_BITS | LENGTH;
    private static final int REPORT_TAG = Reports.REPORTS_FIELD_NUMBER << TYPE_BITS | LENGTH;
    private static final int SLOTS_VERSION_TAG = Reports.SLOTS_VERSION_FIELD_NUMBER << TYPE_BITS;
    private static final int SPREAD_TAG = Reports.SPREAD_FIELD_NUMBER << TYPE_BITS;
    private static final int OF_ANOTHER_SHARD = -1;

    private final ReportRows rows = new ReportRows();
    private byte[] bytes = {};

    private Shard shard = Shard.getDefaultInstance();
    private ByteString payload = ByteString.EMPTY;
    private long fingerprint;
    private boolean anyOfAnotherShard;
    private int bucket;
    private int spread;
    private String cloud = "";
    private OptionalLong slotsVersion = OptionalLong.empty();

    /** Leaves out the reports of other shards' units. False if it is not such a message. What was scanned before is gone either way. */
    public boolean scan(ByteString message, Shard own) {
        load(message);
        return scan(own);
    }

    /** The first half of a scan, which is enough for its {@link #fingerprint}. */
    public void load(ByteString message) {
        if (bytes.length < message.size() + ReportRows.PADDING_BYTES) {
            bytes = new byte[2 * message.size() + ReportRows.PADDING_BYTES];
        }
        message.copyTo(bytes, 0);
        payload = message;
        fingerprint = RecentBatches.fingerprint(bytes, message.size());
    }

    /** The second half. */
    public boolean scan(Shard own) {
        shard = own;
        anyOfAnotherShard = false;
        bucket = spread = 0;
        cloud = "";
        slotsVersion = OptionalLong.empty();
        rows.clear();
        try {
            scanMessage(CodedInputStream.newInstance(bytes, 0, payload.size()));
        } catch (IOException _) {
            rows.clear();
            return false;
        }
        if (anyOfAnotherShard) {
            retain(report -> slot(report) != OF_ANOTHER_SHARD);
        }
        return true;
    }

    private void scanMessage(CodedInputStream in) throws IOException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (tag) {
                case REPORT_TAG -> {
                    int size = in.readRawVarint32();
                    in.skipRawBytes(size);
                    scanReport(in.getTotalBytesRead() - size, size);
                }
                case BUCKET_TAG -> bucket = in.readUInt32();
                case SPREAD_TAG -> spread = in.readEnum();
                case SLOTS_VERSION_TAG -> slotsVersion = OptionalLong.of(in.readUInt64());
                case CLOUD_TAG -> {
                    int size = in.readRawVarint32();
                    in.skipRawBytes(size);
                    cloud = CloudNames.of(bytes, in.getTotalBytesRead() - size, in.getTotalBytesRead());
                }
                default -> {
                    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag)) {
                        throw new InvalidProtocolBufferException("no message of this protocol has a group");
                    }
                }
            }
        }
    }

    private void scanReport(int from, int size) throws InvalidProtocolBufferException {
        ReportRow row = rows.decode(bytes, from, from + size);
        if (shard.getModulus() > 1) {
            int poolSlot = row.getSlot();
            boolean own = poolSlot >= 0 && Shards.owns(shard, poolSlot);
            row.setSlot(own ? Shards.localSlot(shard, poolSlot) : OF_ANOTHER_SHARD);
            anyOfAnotherShard |= !own;
        }
    }

    /** The message, less what has been left out. */
    public ByteString payload() {
        return payload;
    }

    public long fingerprint() {
        return fingerprint;
    }

    public int bucket() {
        return bucket;
    }

    /** Empty unless a maker's cloud sent it. */
    public String cloud() {
        return cloud;
    }

    OptionalLong slotsVersion() {
        return slotsVersion;
    }

    /** The number of a {@code Spread}. */
    public int spread() {
        return spread;
    }

    public int count() {
        return rows.count();
    }

    /** See {@link ReportRows#row}. */
    public ReportRow row(int report) {
        return rows.row(report);
    }

    int slot(int report) {
        return row(report).getSlot();
    }

    private ByteString encoded(int report) {
        ReportRow row = row(report);
        byte[] encoded = new byte[row.encodedSize()];
        row.copyEncoded(encoded, 0);
        return ByteString.copyFrom(encoded);
    }

    /** Leaves out the reports that are not wanted. */
    void retain(IntPredicate wanted) {
        var reports = UnknownFieldSet.Field.newBuilder();
        IntStream.range(0, count()).filter(wanted).forEach(report -> reports.addLengthDelimited(encoded(report)));
        var rest = Reports.newBuilder().setShard(bucket).setCloud(cloud).setSpreadValue(spread);
        slotsVersion.ifPresent(rest::setSlotsVersion);
        // As unknown fields they are written just as they came.
        rest.setUnknownFields(UnknownFieldSet.newBuilder()
                .addField(Reports.REPORTS_FIELD_NUMBER, reports.build())
                .build());
        scan(rest.build().toByteString(), shard);
    }
}
