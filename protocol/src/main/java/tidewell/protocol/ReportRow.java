package tidewell.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** A {@link Report} as a flat {@link Row}, with the names that unit.proto gives its fields. */
public final class ReportRow extends Row {
    static final int OPEN_RECORD = Report.COMMAND_DELAY_MS_FIELD_NUMBER + 1;
    /** Where its encoding begins, and its size. */
    static final int SPAN = OPEN_RECORD + RecordRow.CELLS;

    private static final int HELD_UP = SPAN + 1;

    /** Without the listed records, which follow. The cell of their field counts them. */
    static final int CELLS = HELD_UP + 1;

    private final RecordRow record;

    ReportRow(ReportRows rows) {
        super(rows);
        record = new RecordRow(rows);
    }

    /** A row of its own, for the rare report that is not straight from a batch. */
    public static ReportRow of(Report report) {
        int size = report.getSerializedSize();
        try {
            return new ReportRows()
                    .decode(Arrays.copyOf(report.toByteArray(), size + ReportRows.PADDING_BYTES), 0, size);
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalArgumentException("the report has a group", malformed);
        }
    }

    /** A row of its own that lists these. */
    public ReportRow withRecords(List<DeliveryRecord> records) {
        ReportRow other = of(Report.newBuilder().addAllRecords(records).build());
        System.arraycopy(rows.cells, at, other.rows.cells, other.at, CELLS);
        other.set(Report.RECORDS_FIELD_NUMBER, records.size());
        return other;
    }

    /** Of the last command that the unit applied. */
    public long stamp() {
        return Stamp.of(getEpoch(), getRevision());
    }

    public void clearStamp() {
        set(Report.EPOCH_FIELD_NUMBER, 0);
        set(Report.REVISION_FIELD_NUMBER, 0);
    }

    /** Of all the commands that it names, as applied or in a listed record. */
    public long newestStamp() {
        return getRecordsCount() > 0 ? Math.max(stamp(), newestRecordStamp()) : stamp();
    }

    /** Only if it lists any, like the next. */
    public long oldestRecordStamp() {
        return getRecords(0).stamp();
    }

    public long newestRecordStamp() {
        return getRecords(getRecordsCount() - 1).stamp();
    }

    public boolean hasRecordOf(long stamp) {
        for (int i = getRecordsCount() - 1; i >= 0; i--) {
            if (getRecords(i).stamp() == stamp) {
                return true;
            }
        }
        return false;
    }

    public void setSlot(int slot) {
        set(Report.SLOT_FIELD_NUMBER, slot);
    }

    /** At least so much longer than its boot's quickest it took to reach this replica. No unit can state it. */
    public int heldUpMillis() {
        return (int) cell(HELD_UP);
    }

    public void setHeldUpMillis(int millis) {
        set(HELD_UP, millis);
    }

    /** Like the next, only of a row that is no copy, and until its rows decode another array. */
    public int encodedSize() {
        return (int) cell(SPAN);
    }

    /** As it came, with no change that was made to the row. */
    public void copyEncoded(byte[] into, int offset) {
        System.arraycopy(rows.encoded, (int) (cell(SPAN) >> Integer.SIZE), into, offset, encodedSize());
    }

    public int getRecordsCount() {
        return (int) cell(Report.RECORDS_FIELD_NUMBER);
    }

    /** It shows that record until another is asked for, be it the open one. */
    public RecordRow getRecords(int index) {
        record.at = at + CELLS + index * RecordRow.CELLS;
        return record;
    }

    /** The listed records as objects. */
    public List<DeliveryRecord> toRecords() {
        return IntStream.range(0, getRecordsCount())
                .mapToObj(i -> getRecords(i).toRecord())
                .toList();
    }

    public boolean hasOpenRecord() {
        return has(Report.OPEN_RECORD_FIELD_NUMBER);
    }

    /** All zeros if there is none. */
    public RecordRow getOpenRecord() {
        record.at = at + OPEN_RECORD;
        return record;
    }

    public int getSlot() {
        return (int) cell(Report.SLOT_FIELD_NUMBER);
    }

    public long getBootId() {
        return cell(Report.BOOT_ID_FIELD_NUMBER);
    }

    public long getClockMs() {
        return cell(Report.CLOCK_MS_FIELD_NUMBER);
    }

    public long getEpoch() {
        return cell(Report.EPOCH_FIELD_NUMBER);
    }

    public int getRevision() {
        return (int) cell(Report.REVISION_FIELD_NUMBER);
    }

    public int getAppliedAgeMs() {
        return (int) cell(Report.APPLIED_AGE_MS_FIELD_NUMBER);
    }

    public int getSetpointW() {
        return signed(Report.SETPOINT_W_FIELD_NUMBER);
    }

    public int getHoldLeftMs() {
        return (int) cell(Report.HOLD_LEFT_MS_FIELD_NUMBER);
    }

    public boolean hasDeliveredW() {
        return has(Report.DELIVERED_W_FIELD_NUMBER);
    }

    public int getDeliveredW() {
        return signed(Report.DELIVERED_W_FIELD_NUMBER);
    }

    public boolean hasBaselineW() {
        return has(Report.BASELINE_W_FIELD_NUMBER);
    }

    public int getBaselineW() {
        return signed(Report.BASELINE_W_FIELD_NUMBER);
    }

    public boolean hasChargePct() {
        return has(Report.CHARGE_PCT_FIELD_NUMBER);
    }

    public int getChargePct() {
        return (int) cell(Report.CHARGE_PCT_FIELD_NUMBER);
    }

    public boolean hasDischargeLimitW() {
        return has(Report.DISCHARGE_LIMIT_W_FIELD_NUMBER);
    }

    public int getDischargeLimitW() {
        return (int) cell(Report.DISCHARGE_LIMIT_W_FIELD_NUMBER);
    }

    public boolean hasChargeLimitW() {
        return has(Report.CHARGE_LIMIT_W_FIELD_NUMBER);
    }

    public int getChargeLimitW() {
        return (int) cell(Report.CHARGE_LIMIT_W_FIELD_NUMBER);
    }

    public int getBackupPct() {
        return (int) cell(Report.BACKUP_PCT_FIELD_NUMBER);
    }

    public boolean getWithdrawn() {
        return cell(Report.WITHDRAWN_FIELD_NUMBER) != 0;
    }

    public void setPeriodMs(int millis) {
        set(Report.PERIOD_MS_FIELD_NUMBER, millis);
    }

    public int getPeriodMs() {
        return (int) cell(Report.PERIOD_MS_FIELD_NUMBER);
    }

    public int getLeastPeriodMs() {
        return (int) cell(Report.LEAST_PERIOD_MS_FIELD_NUMBER);
    }

    public boolean hasMeterAgeMs() {
        return has(Report.METER_AGE_MS_FIELD_NUMBER);
    }

    public int getMeterAgeMs() {
        return (int) cell(Report.METER_AGE_MS_FIELD_NUMBER);
    }

    public boolean hasMeterSpanMs() {
        return has(Report.METER_SPAN_MS_FIELD_NUMBER);
    }

    public int getMeterSpanMs() {
        return (int) cell(Report.METER_SPAN_MS_FIELD_NUMBER);
    }

    public int getMeterErrorPermille() {
        return (int) cell(Report.METER_ERROR_PERMILLE_FIELD_NUMBER);
    }

    public int getGapLeftMs() {
        return (int) cell(Report.GAP_LEFT_MS_FIELD_NUMBER);
    }

    public boolean getTakesKeepAlives() {
        return cell(Report.TAKES_KEEP_ALIVES_FIELD_NUMBER) != 0;
    }

    public boolean hasRecordsHeld() {
        return has(Report.RECORDS_HELD_FIELD_NUMBER);
    }

    public int getRecordsHeld() {
        return (int) cell(Report.RECORDS_HELD_FIELD_NUMBER);
    }

    public boolean getRecordsFromReadings() {
        return cell(Report.RECORDS_FROM_READINGS_FIELD_NUMBER) != 0;
    }

    public boolean getEndsHolds() {
        return cell(Report.ENDS_HOLDS_FIELD_NUMBER) != 0;
    }

    public boolean hasCounterLeadMs() {
        return has(Report.COUNTER_LEAD_MS_FIELD_NUMBER);
    }

    public int getCounterLeadMs() {
        return signed(Report.COUNTER_LEAD_MS_FIELD_NUMBER);
    }

    public int getRevertMs() {
        return (int) cell(Report.REVERT_MS_FIELD_NUMBER);
    }

    public int getCommandDelayMs() {
        return (int) cell(Report.COMMAND_DELAY_MS_FIELD_NUMBER);
    }

    public boolean hasDoubtW() {
        return has(Report.DOUBT_W_FIELD_NUMBER);
    }

    public int getDoubtW() {
        return (int) cell(Report.DOUBT_W_FIELD_NUMBER);
    }
}
