package tidewell.lab;

import java.lang.reflect.Proxy;
import java.util.function.DoubleUnaryOperator;
import tidewell.planner.Planner;
import tidewell.protocol.ReportRow;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.protocol.unit.Report;

/** What the planner learns of the units' energy counters. */
enum Agents {
    WITH_OPEN_RECORDS,
    /** As those of 0.4.0. */
    WITH_CLOSED_RECORDS,
    /** As those whose counter is no sooner than their meter. */
    WITH_NOTHING_BUT_READINGS,
    /** As those that pass a stuck counter on, and do not mark its records. */
    WITH_STUCK_COUNTERS,
    /** Their counters show 7% less than their meters. */
    WITH_LOW_COUNTERS;

    /** As {@link Hearing#of(String, DoubleUnaryOperator)}. */
    Hearing of(String keys, DoubleUnaryOperator shareAt) {
        PoolCase pool = Hearing.withTargets(Hearing.pool(keys), shareAt);
        return new Hearing(pool, pool.settings(), this::planner);
    }

    Planner planner() {
        Planner planner = Planner.create();
        return (Planner) Proxy.newProxyInstance(
                Planner.class.getClassLoader(), new Class<?>[] {Planner.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[0] instanceof ReportRow row) {
                        arguments[0] = told(row);
                    }
                    return method.invoke(planner, arguments);
                });
    }

    private ReportRow told(ReportRow row) throws ReflectiveOperationException {
        ReportRow told = ReportRow.of(told(Capture.report(row)));
        told.setHeldUpMillis(row.heldUpMillis());
        return told;
    }

    private Report told(Report report) {
        return switch (this) {
            case WITH_OPEN_RECORDS -> report;
            case WITH_CLOSED_RECORDS -> report.toBuilder().clearOpenRecord().build();
            case WITH_NOTHING_BUT_READINGS ->
                report.toBuilder().clearOpenRecord().clearRecords().build();
            case WITH_STUCK_COUNTERS -> counting(0, report);
            case WITH_LOW_COUNTERS -> counting(0.93, report);
        };
    }

    private static Report counting(double share, Report report) {
        Report.Builder told = report.toBuilder();
        told.getRecordsBuilderList().forEach(record -> scale(record, share));
        if (told.hasOpenRecord()) {
            scale(told.getOpenRecordBuilder(), share);
        }
        return told.build();
    }

    private static void scale(DeliveryRecord.Builder record, double share) {
        record.setDeliveredW((int) (share * record.getDeliveredW()));
    }
}
