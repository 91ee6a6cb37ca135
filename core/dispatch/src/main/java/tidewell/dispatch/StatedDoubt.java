package tidewell.dispatch;

import tidewell.protocol.Counted;
import tidewell.protocol.MeterError;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Counters;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** What a report says of its unit's meter bears on its records, and only those are stored. */
final class StatedDoubt {
    private static final long MOST_JOULES = 0xFFFF_FFFFL;

    private StatedDoubt() {}

    /** The report as it came from its unit, with the meter's steady error and the lack of a counter in each record. */
    static Report inRecords(Unit enrolled, Report report) {
        double share = MeterError.share(enrolled, report);
        if (share == 0 && !report.getRecordsFromReadings()) {
            return report;
        }
        Report.Builder amended = report.toBuilder();
        for (DeliveryRecord.Builder record : amended.getRecordsBuilderList()) {
            if (record.hasCounters()) {
                Counters.Builder counters = record.getCountersBuilder();
                counters.setBridged(
                        counters.getBridged() || (report.getRecordsFromReadings() && !counters.hasDoubtJ()));
                Counted counted = Counted.of(record.build());
                long errorJoules = (long) Math.ceil(share * (double) counted.grossJoules());
                counted.knownDoubtJoules()
                        .ifPresent(joules -> counters.setDoubtJ((int) Math.min(joules + errorJoules, MOST_JOULES)));
            }
        }
        return amended.build();
    }
}
