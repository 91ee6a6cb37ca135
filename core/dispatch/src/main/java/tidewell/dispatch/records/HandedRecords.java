package tidewell.dispatch.records;

import java.util.ArrayList;
import java.util.List;
import tidewell.dispatch.state.FormerMakers;
import tidewell.dispatch.state.PoolState;
import tidewell.dispatch.wire.FormerMaker;
import tidewell.dispatch.wire.FormerRecords;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/**
 * What a log makes of the records that a former maker or another log hands it.
 *
 * @param stored the stamps of those that are stored with all before them
 * @param next the records after those, as far as they move the same mark. The rest wait for their receipt
 */
public record HandedRecords(List<Long> stored, FormerRecords next) {
    /** Their receipt, or none. */
    public long storedThrough() {
        return stored.isEmpty() ? Stamp.NONE : stored.getLast();
    }

    /**
     * @param maker who had them, or {@link FormerMakers#BY_STAMP}
     * @param hasLaterSlot that maker has the unit in a later slot, and so may bring any of its records
     */
    public static HandedRecords sort(
            int slot,
            List<DeliveryRecord> records,
            String maker,
            boolean hasLaterSlot,
            PoolState state,
            long restoredEpoch) {
        String present = state.roster().unit(slot).getMaker();
        var stored = new ArrayList<Long>();
        var next = FormerRecords.newBuilder();
        Report.Builder unstored = next.getReportBuilder().setSlot(slot);
        ReportRow listed =
                ReportRow.of(Report.newBuilder().addAllRecords(records).build());
        for (int i = 0; i < listed.getRecordsCount(); i++) {
            RecordRow record = listed.getRecords(i);
            long stamp = record.stamp();
            String makerThen = state.formerMakers()
                    .at(slot, stamp)
                    .map(FormerMaker::getMaker)
                    .orElse(present);
            // Only the log that sent a command knows whose it was, so the name goes with a record until there.
            boolean mayBring = hasLaterSlot || maker.equals(makerThen) || maker.equals(present);
            boolean ofThisLog = !state.isBeforeOwnCommands(slot, stamp, restoredEpoch);
            String mark = mayBring && ofThisLog ? FormerMakers.BY_STAMP : maker;
            boolean ofAnotherMaker = ofThisLog && !mark.equals(FormerMakers.BY_STAMP);
            if (unstored.getRecordsCount() == 0
                    && !ofAnotherMaker
                    && state.records().has(slot, record)) {
                stored.add(stamp);
            } else if (unstored.getRecordsCount() == 0 || mark.equals(next.getMaker())) {
                next.setMaker(mark);
                unstored.addRecords(records.get(i));
            } else {
                break;
            }
        }
        return new HandedRecords(stored, next.build());
    }
}
