package tidewell.desk.fleet;

import java.io.StringWriter;
import java.util.List;
import tidewell.input.TableWriter;

/**
 * The trades that a cluster proposes, as rows of the schedule.
 *
 * @param unknown the pools that get none, since too little is known of their charge
 */
public record Proposals(List<Row> schedule, List<String> unknown) {
    public static final String ROUTE = "/v1/schedule/proposal";
    public static final int DEFAULT_NOTICE_MINUTES = 30;

    public record Row(String pool, String from, String until, double scheduledKw) {}

    /** The table that loads them. */
    public String csv() {
        var text = new StringWriter();
        var table = new TableWriter(text, List.of("pool", "from", "until", "scheduled_kw"));
        schedule.forEach(row -> table.text(row.pool)
                .text(row.from)
                .text(row.until)
                .number(row.scheduledKw)
                .endRow());
        table.flush();
        return text.toString();
    }
}
