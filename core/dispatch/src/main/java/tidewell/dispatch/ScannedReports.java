package tidewell.dispatch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;
import tidewell.protocol.unit.Reports;

/**
 * A {@link Reports} message as flat rows, with the few fields that every replica needs of every report. Most reports
 * go no further than that, and become no object. One instance reads message after message.
 */
final class ScannedReports {
    private static final int TYPE_BITS = 3;
    private static final int LENGTH = WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final long CONTINUATION_BITS = 0x8080808080808080L;
    private static final int LONGEST_VARINT_BYTES = 10;

    private static final int BUCKET_TAG = Reports.SHARD_FIELD_NUMBER << TYPE_BITS;
    private static final int CLOUD_TAG = Reports.CLOUD_FIELD_NUMBER << TYPE_BITS | LENGTH;
    private static final int REPORT_TAG = Reports.REPORTS_FIELD_NUMBER << TYPE_BITS | LENGTH;
    private static final int SLOTS_VERSION_TAG = Reports.SLOTS_VERSION_FIELD_NUMBER << TYPE_BITS;
    private static final int SPREAD_TAG = Reports.SPREAD_FIELD_NUMBER << TYPE_BITS;
    private static final int BOOT_ID_TAG = Report.BOOT_ID_FIELD_NUMBER << TYPE_BITS | WireFormat.WIRETYPE_FIXED64;
    private static final int RECORD_TAG = Report.RECORDS_FIELD_NUMBER << TYPE_BITS | LENGTH;
    private static final int RECORD_EPOCH_TAG = DeliveryRecord.EPOCH_FIELD_NUMBER << TYPE_BITS;
    private static final int RECORD_REVISION_TAG = DeliveryRecord.REVISION_FIELD_NUMBER << TYPE_BITS;

    /** The varint fields of a report that a row holds, in the order of their columns. */
    private static final int[] FIELDS = {
        Report.SLOT_FIELD_NUMBER, Report.CLOCK_MS_FIELD_NUMBER, Report.EPOCH_FIELD_NUMBER, Report.REVISION_FIELD_NUMBER,
        Report.SETPOINT_W_FIELD_NUMBER, Report.HOLD_LEFT_MS_FIELD_NUMBER, Report.DELIVERED_W_FIELD_NUMBER,
                Report.PERIOD_MS_FIELD_NUMBER
    };

    private static final int SLOT = 0;
    private static final int CLOCK_MILLIS = 1;
    private static final int EPOCH = 2;
    private static final int REVISION = 3;
    private static final int SETPOINT_WATTS = 4;
    private static final int HOLD_LEFT_MILLIS = 5;
    private static final int DELIVERED_WATTS = 6;
    private static final int PERIOD_MILLIS = 7;
    /** Takes the other varints. */
    private static final int UNWANTED = 8;

    private static final int BOOT_ID = 9;
    private static final int RECORDS = 10;
    private static final int OLDEST_RECORD = 11;
    private static final int NEWEST_RECORD = 12;
    private static final int FROM = 13;
    private static final int TO = 14;
    private static final int COLUMNS = 15;

    /** A table, since the processor would guess wrong at a branch for each field. */
    private static final byte[] COLUMN_BY_FIELD = columnByField();

    private byte[] bytes = {};
    private ByteBuffer bytesAsWords = ByteBuffer.allocate(0);
    private long[] rows = {};
    private int at;
    private int end;
    private int count;
    private int bucket;
    private int spread;
    private String cloud = "";
    private OptionalLong slotsVersion = OptionalLong.empty();

    private static byte[] columnByField() {
        byte[] columns = new byte[Long.SIZE];
        Arrays.fill(columns, (byte) UNWANTED);
        for (byte column = 0; column < FIELDS.length; column++) {
            columns[FIELDS[column]] = column;
        }
        return columns;
    }

    /** False if it is not such a message. What was scanned before is gone either way. */
    boolean scan(ByteString payload) {
        if (bytes.length < payload.size() + Long.BYTES) {
            bytes = new byte[2 * payload.size() + Long.BYTES];
            bytesAsWords = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        }
        payload.copyTo(bytes, 0);
        at = count = bucket = spread = 0;
        end = payload.size();
        cloud = "";
        slotsVersion = OptionalLong.empty();
        try {
            scanMessage();
            return true;
        } catch (InvalidProtocolBufferException _) {
            count = 0;
            return false;
        }
    }

    private void scanMessage() throws InvalidProtocolBufferException {
        while (at < end) {
            int tag = tag();
            switch (tag) {
                case REPORT_TAG -> scanReport();
                case BUCKET_TAG -> bucket = (int) varint();
                case SPREAD_TAG -> spread = (int) varint();
                case SLOTS_VERSION_TAG -> slotsVersion = OptionalLong.of(varint());
                case CLOUD_TAG -> {
                    int length = length();
                    cloud = new String(bytes, skip(length), length, StandardCharsets.UTF_8);
                }
                default -> skipField(tag);
            }
        }
    }

    private void scanReport() throws InvalidProtocolBufferException {
        int outerEnd = enter();
        int row = count++ * COLUMNS;
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * row + COLUMNS);
        }
        Arrays.fill(rows, row, row + COLUMNS, 0);
        rows[row + FROM] = at;
        rows[row + TO] = end;
        while (at < end) {
            int tag = tag();
            if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT
                    && tag >>> TYPE_BITS < COLUMN_BY_FIELD.length) {
                rows[row + COLUMN_BY_FIELD[tag >>> TYPE_BITS]] = varint();
            } else if (tag == BOOT_ID_TAG) {
                rows[row + BOOT_ID] = bytesAsWords.getLong(skip(Long.BYTES));
            } else if (tag == RECORD_TAG) {
                rows[row + NEWEST_RECORD] = recordStamp();
                if (rows[row + RECORDS]++ == 0) {
                    rows[row + OLDEST_RECORD] = rows[row + NEWEST_RECORD];
                }
            } else {
                skipField(tag);
            }
        }
        end = outerEnd;
    }

    private long recordStamp() throws InvalidProtocolBufferException {
        int outerEnd = enter();
        long epoch = 0;
        int revision = 0;
        while (at < end) {
            int tag = tag();
            switch (tag) {
                case RECORD_EPOCH_TAG -> epoch = varint();
                case RECORD_REVISION_TAG -> revision = (int) varint();
                default -> skipField(tag);
            }
        }
        end = outerEnd;
        return Stamp.of(epoch, revision);
    }

    /** Confines reading to a nested message, and gives the end of the one around it. */
    private int enter() throws InvalidProtocolBufferException {
        int length = length();
        int outerEnd = end;
        end = at + length;
        return outerEnd;
    }

    /** No message of this protocol has a group. */
    private void skipField(int tag) throws InvalidProtocolBufferException {
        switch (WireFormat.getTagWireType(tag)) {
            case WireFormat.WIRETYPE_VARINT -> varint();
            case WireFormat.WIRETYPE_FIXED64 -> skip(Long.BYTES);
            case WireFormat.WIRETYPE_FIXED32 -> skip(Integer.BYTES);
            case LENGTH -> skip(length());
            default -> throw malformed();
        }
    }

    /** Gives the place where the skipped bytes begin. */
    private int skip(int length) throws InvalidProtocolBufferException {
        if (length > end - at) {
            throw malformed();
        }
        at += length;
        return at - length;
    }

    private int tag() throws InvalidProtocolBufferException {
        long tag = bytes[at] >= 0 ? bytes[at++] : varint();
        if (tag >>> Integer.SIZE != 0 || tag >>> TYPE_BITS == 0) {
            throw malformed();
        }
        return (int) tag;
    }

    private int length() throws InvalidProtocolBufferException {
        long length = varint();
        if (length < 0 || length > end - at) {
            throw malformed();
        }
        return (int) length;
    }

    /** One of up to eight bytes is read as a word, with no branch on its length. */
    private long varint() throws InvalidProtocolBufferException {
        long word = bytesAsWords.getLong(at);
        long lastBytes = ~word & CONTINUATION_BITS;
        if (lastBytes == 0) {
            return longVarint();
        }
        skip(Long.numberOfTrailingZeros(lastBytes) / Byte.SIZE + 1);
        long sevens = word & (lastBytes ^ (lastBytes - 1)) & ~CONTINUATION_BITS;
        long fourteens = (sevens & 0x007F007F007F007FL) | (sevens & 0x7F007F007F007F00L) >>> 1;
        long twentyEights = (fourteens & 0x00003FFF00003FFFL) | (fourteens & 0x3FFF00003FFF0000L) >>> 2;
        return (twentyEights & 0x0FFFFFFFL) | (twentyEights & 0x0FFFFFFF00000000L) >>> 4;
    }

    private long longVarint() throws InvalidProtocolBufferException {
        long value = 0;
        for (int place = at, shift = 0; place < end && shift < 7 * LONGEST_VARINT_BYTES; shift += 7) {
            byte next = bytes[place++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                at = place;
                return value;
            }
        }
        throw malformed();
    }

    private static InvalidProtocolBufferException malformed() {
        return new InvalidProtocolBufferException("not a Reports message");
    }

    int bucket() {
        return bucket;
    }

    /** Empty unless a maker's cloud sent it. */
    String cloud() {
        return cloud;
    }

    OptionalLong slotsVersion() {
        return slotsVersion;
    }

    /** The number of a {@code Spread}. */
    int spread() {
        return spread;
    }

    int count() {
        return count;
    }

    int slot(int report) {
        return (int) value(report, SLOT);
    }

    long bootId(int report) {
        return value(report, BOOT_ID);
    }

    long clockMillis(int report) {
        return value(report, CLOCK_MILLIS);
    }

    long epoch(int report) {
        return value(report, EPOCH);
    }

    /** Of the last command that the unit applied. */
    long stamp(int report) {
        return Stamp.of(epoch(report), (int) value(report, REVISION));
    }

    int setpointWatts(int report) {
        return CodedInputStream.decodeZigZag32((int) value(report, SETPOINT_WATTS));
    }

    /** 0 if it is left out. */
    int deliveredWatts(int report) {
        return CodedInputStream.decodeZigZag32((int) value(report, DELIVERED_WATTS));
    }

    int holdLeftMillis(int report) {
        return (int) value(report, HOLD_LEFT_MILLIS);
    }

    int periodMillis(int report) {
        return (int) value(report, PERIOD_MILLIS);
    }

    int records(int report) {
        return (int) value(report, RECORDS);
    }

    long oldestRecordStamp(int report) {
        return value(report, OLDEST_RECORD);
    }

    long newestRecordStamp(int report) {
        return value(report, NEWEST_RECORD);
    }

    /** Of all the commands that it names, as applied or in a record. */
    long newestStamp(int report) {
        return records(report) > 0 ? Math.max(stamp(report), newestRecordStamp(report)) : stamp(report);
    }

    int size(int report) {
        return (int) (value(report, TO) - value(report, FROM));
    }

    void copy(int report, byte[] into, int offset) {
        System.arraycopy(bytes, (int) value(report, FROM), into, offset, size(report));
    }

    /** Leaves out the reports that are not wanted, and gives the message that remains. */
    ByteString retain(IntPredicate wanted) {
        var rest = Reports.newBuilder().setShard(bucket).setCloud(cloud).setSpreadValue(spread);
        slotsVersion.ifPresent(rest::setSlotsVersion);
        IntStream.range(0, count).filter(wanted).forEach(report -> rest.addReports(parse(report)));
        ByteString payload = rest.build().toByteString();
        scan(payload);
        return payload;
    }

    /** The whole of a report. */
    Report.Builder parse(int report) {
        return parse(bytes, (int) value(report, FROM), size(report));
    }

    /** For bytes that have been scanned, and so are well formed. */
    static Report.Builder parse(byte[] scanned, int offset, int size) {
        try {
            return Report.newBuilder().mergeFrom(scanned, offset, size);
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalStateException("a report that passed its scan does not parse", malformed);
        }
    }

    private long value(int report, int column) {
        return rows[report * COLUMNS + column];
    }
}
