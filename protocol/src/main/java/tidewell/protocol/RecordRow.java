package tidewell.protocol;

import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;

/** A {@link DeliveryRecord} as a flat {@link Row}, which that of its {@link Counters} follows. */
public final class RecordRow extends Row {
    static final int COUNTERS = DeliveryRecord.COUNTERS_FIELD_NUMBER;
    static final int CELLS = COUNTERS + Counters.FLAGS_FIELD_NUMBER + 1;

    RecordRow(ReportRows rows) {
        super(rows);
    }

    public long stamp() {
        return Stamp.of(getEpoch(), getRevision());
    }

    public long getEpoch() {
        return cell(DeliveryRecord.EPOCH_FIELD_NUMBER);
    }

    public int getRevision() {
        return (int) cell(DeliveryRecord.REVISION_FIELD_NUMBER);
    }

    public int getDeliveredW() {
        return signed(DeliveryRecord.DELIVERED_W_FIELD_NUMBER);
    }

    public int getInForceMs() {
        return (int) cell(DeliveryRecord.IN_FORCE_MS_FIELD_NUMBER);
    }

    public boolean getFirstSinceBoot() {
        return cell(DeliveryRecord.FIRST_SINCE_BOOT_FIELD_NUMBER) != 0;
    }

    public boolean hasCounters() {
        return has(COUNTERS);
    }

    public long getStartClockMs() {
        return cell(COUNTERS + Counters.START_CLOCK_MS_FIELD_NUMBER);
    }

    public int getUpJ() {
        return (int) cell(COUNTERS + Counters.UP_J_FIELD_NUMBER);
    }

    public int getDownJ() {
        return (int) cell(COUNTERS + Counters.DOWN_J_FIELD_NUMBER);
    }

    public int getFallUpJ() {
        return (int) cell(COUNTERS + Counters.FALL_UP_J_FIELD_NUMBER);
    }

    public int getFallDownJ() {
        return (int) cell(COUNTERS + Counters.FALL_DOWN_J_FIELD_NUMBER);
    }

    public boolean getBridged() {
        return cell(COUNTERS + Counters.BRIDGED_FIELD_NUMBER) != 0;
    }

    public boolean getCutShort() {
        return cell(COUNTERS + Counters.CUT_SHORT_FIELD_NUMBER) != 0;
    }

    public boolean getAsLastHeard() {
        return cell(COUNTERS + Counters.AS_LAST_HEARD_FIELD_NUMBER) != 0;
    }

    public int getDoubtJ() {
        return (int) cell(COUNTERS + Counters.DOUBT_J_FIELD_NUMBER);
    }

    public boolean hasDoubtJ() {
        return (cell(COUNTERS) >>> Counters.DOUBT_J_FIELD_NUMBER & 1) != 0;
    }

    public void setDoubtJ(int joules) {
        set(COUNTERS, cell(COUNTERS) | 1 << Counters.DOUBT_J_FIELD_NUMBER);
        set(COUNTERS + Counters.DOUBT_J_FIELD_NUMBER, joules);
    }

    public int getLateMs() {
        return (int) cell(COUNTERS + Counters.LATE_MS_FIELD_NUMBER);
    }

    /** @param undated it may be as prompt as it says, or up to so late */
    public void setLateMs(int millis, boolean undated) {
        int others = getFlags() & ~Counters.Flag.UNDATED_VALUE;
        set(COUNTERS + Counters.LATE_MS_FIELD_NUMBER, millis);
        set(COUNTERS + Counters.FLAGS_FIELD_NUMBER, others | (undated ? Counters.Flag.UNDATED_VALUE : 0));
    }

    public int getFlags() {
        return (int) cell(COUNTERS + Counters.FLAGS_FIELD_NUMBER);
    }

    public void markBridged() {
        set(COUNTERS + Counters.BRIDGED_FIELD_NUMBER, 1);
    }

    public void clearAsLastHeard() {
        set(COUNTERS + Counters.AS_LAST_HEARD_FIELD_NUMBER, 0);
    }

    public DeliveryRecord toRecord() {
        var record = DeliveryRecord.newBuilder()
                .setEpoch(getEpoch())
                .setRevision(getRevision())
                .setDeliveredW(getDeliveredW())
                .setInForceMs(getInForceMs())
                .setFirstSinceBoot(getFirstSinceBoot());
        if (hasCounters()) {
            var counters = Counters.newBuilder()
                    .setStartClockMs(getStartClockMs())
                    .setUpJ(getUpJ())
                    .setDownJ(getDownJ())
                    .setFallUpJ(getFallUpJ())
                    .setFallDownJ(getFallDownJ())
                    .setBridged(getBridged())
                    .setCutShort(getCutShort())
                    .setAsLastHeard(getAsLastHeard())
                    .setLateMs(getLateMs())
                    .setFlags(getFlags());
            record.setCounters(hasDoubtJ() ? counters.setDoubtJ(getDoubtJ()) : counters);
        }
        return record.build();
    }
}
