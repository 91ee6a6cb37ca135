package tidewell.settlement.export;

import java.io.IOException;
import java.io.OutputStream;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.protocol.LoggedAlarms;
import tidewell.protocol.log.Acknowledgement;
import tidewell.protocol.log.AlarmEvent;
import tidewell.protocol.log.LoggedAlarm;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Times;

/** {@code alarms.csv}: a row for each time that an alarm was raised, changed, ended or acknowledged. */
public final class AlarmTable {
    private AlarmTable() {}

    public static void write(Scan scan, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out, "pool,time,alarm,event,severity,cause,origin,kw,detail,start,end,by,note,incident,time_in_doubt");
        scan.alarms(event -> row(scan.pool(), event, table));
        table.flush();
    }

    private static void row(String pool, AlarmEvent event, TableWriter table) {
        LoggedAlarm alarm = event.getAlarm();
        Acknowledgement given =
                alarm.getAcknowledgementsList().stream().findAny().orElse(Acknowledgement.getDefaultInstance());
        table.text(pool).text(Times.text(event.getTakenUs())).text(LoggedAlarms.name(pool, alarm));
        table.text(Words.of(event.getKind())).text(LoggedAlarms.severity(alarm));
        table.text(Words.of(alarm.getCause())).text(LoggedAlarms.origin(alarm));
        table.number(alarm.getWatts() / 1e3).text(alarm.getDetail());
        table.text(Times.text(alarm.getStartUs())).text(alarm.hasEndUs() ? Times.text(alarm.getEndUs()) : "");
        table.text(given.getBy()).text(given.getNote()).text(given.getIncident());
        table.text(Boolean.toString(event.getTimeInDoubt())).endRow();
    }
}
