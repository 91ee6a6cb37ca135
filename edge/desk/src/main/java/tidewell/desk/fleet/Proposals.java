package tidewell.desk.fleet;

import java.io.StringWriter;
import java.util.List;
import tidewell.common.Numbers;
import tidewell.common.TableWriter;

/**
 * The trades that a cluster proposes, as rows of the schedule.
 *
 * @param unknown the pools that get none, since an order holds them or too little is known of their charge
 */
public record Proposals(List<Row> schedule, List<String> unknown) {
    public static final String ROUTE = "/v1/schedule/proposal";
    public static final int DEFAULT_NOTICE_MINUTES = 30;

    /** {@code scheduledKw} is the quarter-hour's new total, and {@code toTradeKw} that less what is scheduled already. */
    public record Row(String pool, String from, String until, double scheduledKw, double toTradeKw) {
        private String note() {
            return toTradeKw == 0
                    ? "nothing"
                    : (toTradeKw > 0 ? "sell " : "buy ") + Numbers.plain(Math.abs(toTradeKw)) + " kW";
        }
    }

    /** The table that loads them. */
    public String csv() {
        var text = new StringWriter();
        var table = new TableWriter(text, List.of("pool", "from", "until", "scheduled_kw", "note_to_trade"));
        schedule.forEach(row -> table.text(row.pool)
                .text(row.from)
                .text(row.until)
                .number(row.scheduledKw)
                .text(row.note())
                .endRow());
        table.flush();
        return text.toString();
    }
}
