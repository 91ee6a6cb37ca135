package tidewell.dispatch.records;

import java.util.OptionalLong;
import tidewell.protocol.Commanding;
import tidewell.protocol.Counted;
import tidewell.protocol.MeterError;
import tidewell.protocol.RecordRow;
import tidewell.protocol.ReportRow;
import tidewell.protocol.log.Unit;

/** What a report says of its unit's meter bears on its records, and only those are stored. */
final class RecordDoubt {
    private static final long MOST_JOULES = 0xFFFF_FFFFL;

    /** An agent that does not date its readings holds each until its next, for up to 500 ms. */
    private static final int UNDATED_LATE_MILLIS = 250;

    /** An agent sees each reading up to a look late, and finds the lead to a quarter of a second. */
    private static final int LEAD_ERROR_MILLIS = 300;

    private RecordDoubt() {}

    /** Puts the meter's steady error, its lateness and the lack of a counter into each record of a report as it came from its unit. */
    static void putInRecords(Unit enrolled, ReportRow report) {
        putLateness(enrolled, report);
        double share = MeterError.share(enrolled, report);
        if (share == 0 && !report.getRecordsFromReadings()) {
            return;
        }
        for (int i = 0; i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            if (record.hasCounters() && report.getRecordsFromReadings() && !record.hasDoubtJ()) {
                record.markBridged();
            }
            Counted counted = Counted.of(record);
            OptionalLong joules = counted.knownDoubtJoules();
            if (record.hasCounters() && joules.isPresent()) {
                long errorJoules = (long) Math.ceil(share * (double) counted.grossJoules());
                record.setDoubtJ((int) Math.min(joules.getAsLong() + errorJoules, MOST_JOULES));
            }
        }
        putInRecordsWithoutCounters(share, report);
    }

    private static void putLateness(Unit enrolled, ReportRow report) {
        for (int i = 0; i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            boolean byReadings = record.getBridged() || report.getRecordsFromReadings();
            int millis = byReadings ? lateMillis(enrolled, report) : counterLateMillis(enrolled, report);
            record.setLateMs(millis, millis > 0 && !byReadings && !statesLead(report));
        }
    }

    private static boolean statesLead(ReportRow report) {
        return report.hasCounterLeadMs() && report.hasMeterSpanMs();
    }

    /**
     * A counter is as late as the readings, less its lead, and at most as late if it states none. It is prompt if a wrong
     * data sheet or lead can explain that.
     */
    private static int counterLateMillis(Unit enrolled, ReportRow report) {
        long millis = (long) lateMillis(enrolled, report) - (statesLead(report) ? report.getCounterLeadMs() : 0);
        return millis > upToLongest(enrolled.getMeterLagMs()) / 4 + LEAD_ERROR_MILLIS
                ? (int) Math.min(millis, Commanding.LONGEST_METER_LAG_MILLIS)
                : 0;
    }

    /** A reading is the mean of one span, and is summed for the next. */
    private static int lateMillis(Unit enrolled, ReportRow report) {
        return upToLongest(enrolled.getMeterLagMs())
                + (report.hasMeterAgeMs() ? upToLongest(report.getMeterSpanMs()) : UNDATED_LATE_MILLIS);
    }

    private static int upToLongest(int millis) {
        return (int) Math.min(Integer.toUnsignedLong(millis), Commanding.LONGEST_METER_LAG_MILLIS);
    }

    /** A record has no field for that doubt, so it loses it when it is passed on. */
    static void putInRecordsWithoutCounters(double share, ReportRow report) {
        for (int i = 0; share > 0 && i < report.getRecordsCount(); i++) {
            RecordRow record = report.getRecords(i);
            if (!record.hasCounters()) {
                double grossJoules = Math.abs((double) record.getDeliveredW() * record.getInForceMs()) / 1_000;
                record.setDoubtJ((int) Math.min((long) Math.ceil(share * grossJoules), MOST_JOULES));
            }
        }
    }
}
