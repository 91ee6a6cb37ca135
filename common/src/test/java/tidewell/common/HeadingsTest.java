package tidewell.common;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadingsTest {
    private static final List<String> KNOWN = Stream.concat(
                    FleetRow.ALL_COLUMNS.stream(),
                    Stream.of("owner", "standing", "replicas", "band_pct", "common_address"))
            .toList();

    private static void check(String headings, String... ignored) {
        Table.read(
                "t.csv",
                new StringReader("unit," + headings + "\nu1\n"),
                List.of("unit"),
                row -> Headings.refuseUnread(row, KNOWN, List.of(ignored), names -> "Ignore " + names + "."));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            Owner name,        owner
            OwnerName,         owner
            Owners,            owner
            onwer,             owner
            Customer No.,      owner
            Status,            standing
            Unit state,        standing
            standng,           standing
            Manufacturer,      maker
            Link type,         link
            Pool ID,           pool
            Max discharge (W), discharge_kw
            Charge power,      charge_kw
            Battery capacity,  capacity_kwh
            capacity_mwh,      capacity_kwh
            Meter lag (s),     meter_lag_ms
            meterLagMs,        meter_lag_ms
            comand_gap_ms,     command_gap_ms
            replica,           replicas
            Band %,            band_pct
            ASDU address,      common_address
            """)
    void aHeadingThatNearlyNamesAMissingColumnIsRefused(String heading, String column) {
        assertThatThrownBy(() -> check(heading)).hasMessageContainingAll("t.csv line 1", "meant as " + column + ",");
    }

    @Test
    void soIsAnyOtherUnlessItsSenderNamesIt() {
        String headings = "Colour,line,charge_pct,owner,Owner name,sim_meter_lag_ms,Notes,Note (EAN)";

        assertThatThrownBy(() -> check(headings, "Line"))
                .hasMessageContainingAll(
                        "column colour: this column is not read", "Ignore line,colour,charge_pct,owner_name.");
        check(headings, "colour", "line", "charge_pct", "Owner name", "absent");
    }

    @Test
    void aColumnThatIsReadCannotBeIgnored() {
        assertThatThrownBy(() -> check("owner", "owner")).hasMessageContaining("cannot be ignored");
    }

    @Test
    void aRowWithoutEndIsRefused() {
        assertThatThrownBy(() -> check("owner\n" + "x,".repeat(Cells.MAX_ROW_CHARS)))
                .hasMessageContainingAll("line 2", "the row than");
    }
}
