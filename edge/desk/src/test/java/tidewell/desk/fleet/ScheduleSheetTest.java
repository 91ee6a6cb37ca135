package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidewell.catalog.wire.ScheduleEdit;
import tidewell.common.InputException;

/** In these tables, {@code /} ends a line, {@code ~} is a tab, and {@code AT} is a time. */
class ScheduleSheetTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            pool;from;up_kw/p;08.01.2027 08:00-08:15;5                          | may be a range
            pool;from;up_kw/p;2027-01-08T08:00-12:00;5                          | may be a range
            pool;from;up_kw/p;2027-01-08 23:45-00:00;5                          | may be a range
            pool;from;up_kw/p;2027-01-08 23:45-24:00;5                          | may be a range
            pool;from;up_kw/p;2027-01-08 08:00-12;5                             | may be a range
            pool;from;up_kw/p;2027-01-08 03:00-05:00;5                          | may be a range
            pool;from;up_kw/p;2027-01-08 08:00-0815;5                           | may be a range
            pool;from;up_kw/p;2027-01-08 08:00-0900;5                           | may be a range
            pool;from;up_kw/p;2027-01-08 23:45-0000;5                           | may be a range
            pool;from;up_kw/p;2027-01-08 08:00:00-08:15;5                       | may be a range
            pool;from;up_kw/p;2027-01-08 12:00:00-16:00;5                       | may be a range
            pool;from;up_kw/p;08.01.2027 04:00:00-08:00;5                       | may be a range
            pool;from;up_kw/p;2027-01-08-09;5                                   | may be a range
            pool,from,to,up_kw/p,AT,2027-01-08 12:00,5                          | column to: this column is not read
            pool,from,time,up_kw/p,2027-01-08,12:00,5                           | column time: this column is not read
            pool,from,zone,up_kw/p,AT,UTC,5                                     | column zone: this column is not read
            pool,from,,up_kw/p,AT,2027-01-08 12:00,5                            | a column with no heading
            pool;from;up_kw/p;AT;18,000/q;AT;900                                | line 2, column up_kw: the ','
            pool,from,up_kw/p,2027-01-08,5                                      | or its first quarter-hour
            pool,from,until,up_kw/p,2027-01-11,2027-01-17,5                     | start of that day or its end
            pool,from,scheduled_kw/p,AT,5/p,2027-01-08 09:00,6                  | lie further apart
            pool,from,up_kw,scheduled_kw/p,AT,5.0,/p,2027-01-08 09:00,6.0,/p,2027-01-08 07:45,,-2.0 | lie further apart
            pool,from,up_kw/p,AT,5/p,2027-01-08 09:00,6/q,2027-01-08 07:45,2    | lie further apart
            pool,from,up_kw,bid/p,AT,5,A/p,2027-01-08 09:00,6,A/p,2027-01-08 07:45,2,B | lie further apart
            pool,from,up_kw,down_kw/p,AT,5.0,/p,2027-01-08 12:00,,6.0           | lie further apart
            START;END;PRODUCT/2027-01-08;2027-01-08;POS_00_04                   | has: "start,end,product"
            pool,from,up_kw/p,AT,5/p,2027-01-08 08:30,6/p,2027-01-08 09:00,7     | lie further apart
            pool~from~up_kw/p~AT~18.000                                         | decimals or thousands
            pool,from,up_kw,down_kw,scheduled_kw/p,AT,1200,5                    | not as many cells
            pool,from,up_kw,down_kw,scheduled_kw/p,AT,1200,5,800,               | not as many cells
            pool,from,up_kw,down_kw,scheduled_kw/p,AT,1200,5,800/q,AT,900.0,8.0 | not as many cells
            pool,from,up_kw,down_kw,notes/p,AT,1200,5,800                       | into the column notes
            pool,from,up_kw,down_kw/p,AT,18,000                                 | into the column down_kw
            pool,from,up_kw,notes,down_kw/p,AT,5,"big/q,AT,6,19"                | a quote that opens here
            pool,from,up_kw,notes,down_kw/p,AT,5,"big/q,AT,6,,7"                | a quote that opens here
            """)
    void whatMayMeanSomethingElseIsRefused(String table, String cause) {
        assertThatThrownBy(() -> read(table)).isInstanceOf(InputException.class).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pool,from,up_kw,down_kw/p,AT,1200,800",
                "pool,from,up_kw,down_kw,scheduled_kw,Notes,/p,AT,1200,800,,\"won, at last\",",
                "pool,from,up_kw,down_kw,scheduled_kw/p,AT,1200.0,800.0",
                "pool;from;up_kw;down_kw;scheduled_kw/p;AT;1200;800",
                "pool~from~up_kw~down_kw/p~AT~1200,0~800,000",
                "pool,from,up_kw,down_kw/p,2027-01-08T08:00-05:00,1200,800",
                "pool,from,up_kw,down_kw/p,2027-01-08 05:00:00-08:00,1200,800",
                "pool,from,up_kw,down_kw/p,2027-01-08T05:00-0800,1200,800"
            })
    void whatIsClearIsRead(String table) {
        assertThat(read(table))
                .singleElement()
                .extracting(
                        ScheduleEdit::getFromS,
                        ScheduleEdit::getUpW,
                        ScheduleEdit::getDownW,
                        ScheduleEdit::hasScheduledW)
                .containsExactly(Instant.parse("2027-01-08T13:00:00Z").getEpochSecond(), 1_200_000L, 800_000L, false);
    }

    /** The same bytes are a full row that sells 1,200 kW up and 5 kW down, and schedules 800 kW. */
    @Test
    void aDecimalCommaIsSeenWhereItFillsEveryShortRow() {
        assertThatThrownBy(() -> read("pool,from,up_kw,down_kw,scheduled_kw/p,AT,1200,5,800"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("decimal comma");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            pool;from;up_kw/p;AT;18,000/q;AT;7,5                                      | 18000
            pool,from,up_kw,down_kw,scheduled_kw/p,AT,10,10,-1                        | 10000
            pool,from,up_kw/p,AT,18.000                                               | 18000
            pool,from,up_kw,down_kw/p,AT,1200,5/q,AT,900,0                            | 1200000
            pool,from,up_kw,down_kw/p,AT,1200,5.0                                     | 1200000
            pool,from,until,up_kw/p,2027-01-08,2027-01-08 24:00,5                     | 5000
            pool,from,up_kw/p,AT,5/p,2027-01-08 09:00,6/p,2027-01-08 09:15,7          | 5000
            pool,from,up_kw/p,AT,5/q,2027-01-08 09:00,6                               | 5000
            """)
    void theRestOfATableCanSettleADoubt(String table, long firstUpWatts) {
        assertThat(read(table).getFirst().getUpW()).isEqualTo(firstUpWatts);
    }

    private static List<ScheduleEdit> read(String table) {
        String text = table.replace('/', '\n').replace('~', '\t').replace("AT", "2027-01-08 08:00");
        return ScheduleSheet.read(new Sheet(
                        "table", new StringReader(text), List.of(), Optional.of(ZoneId.of("America/New_York"))))
                .getEditsList();
    }
}
