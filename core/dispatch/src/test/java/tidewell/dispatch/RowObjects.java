package tidewell.dispatch;

import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.Report;

/** Turns a row back into an object, by each of its getters. */
public final class RowObjects {
    private RowObjects() {}

    public static Report report(ReportRow row) {
        var report = Report.newBuilder()
                .setSlot(row.getSlot())
                .setBootId(row.getBootId())
                .setClockMs(row.getClockMs())
                .setEpoch(row.getEpoch())
                .setRevision(row.getRevision())
                .setAppliedAgeMs(row.getAppliedAgeMs())
                .setSetpointW(row.getSetpointW())
                .setHoldLeftMs(row.getHoldLeftMs())
                .setBackupPct(row.getBackupPct())
                .setWithdrawn(row.getWithdrawn())
                .setPeriodMs(row.getPeriodMs())
                .setLeastPeriodMs(row.getLeastPeriodMs())
                .setMeterErrorPermille(row.getMeterErrorPermille())
                .setGapLeftMs(row.getGapLeftMs())
                .setTakesKeepAlives(row.getTakesKeepAlives())
                .setRecordsFromReadings(row.getRecordsFromReadings())
                .setEndsHolds(row.getEndsHolds())
                .setRevertMs(row.getRevertMs())
                .setCommandDelayMs(row.getCommandDelayMs())
                .addAllRecords(row.toRecords());
        if (row.hasDeliveredW()) {
            report.setDeliveredW(row.getDeliveredW());
        }
        if (row.hasBaselineW()) {
            report.setBaselineW(row.getBaselineW());
        }
        if (row.hasChargePct()) {
            report.setChargePct(row.getChargePct());
        }
        if (row.hasDischargeLimitW()) {
            report.setDischargeLimitW(row.getDischargeLimitW());
        }
        if (row.hasChargeLimitW()) {
            report.setChargeLimitW(row.getChargeLimitW());
        }
        if (row.hasMeterAgeMs()) {
            report.setMeterAgeMs(row.getMeterAgeMs());
        }
        if (row.hasMeterSpanMs()) {
            report.setMeterSpanMs(row.getMeterSpanMs());
        }
        if (row.hasRecordsHeld()) {
            report.setRecordsHeld(row.getRecordsHeld());
        }
        if (row.hasCounterLeadMs()) {
            report.setCounterLeadMs(row.getCounterLeadMs());
        }
        if (row.hasDoubtW()) {
            report.setDoubtW(row.getDoubtW());
        }
        if (row.hasOpenRecord()) {
            report.setOpenRecord(row.getOpenRecord().toRecord());
        }
        return report.build();
    }
}
