package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class LimitsDeskTest extends DeskFixture {
    private static final String HEADER = "area,from,until,max_up_kw,max_down_kw,reference\n";
    private static final String UNITS = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,area\n";

    @BeforeEach
    void enrol() throws IOException {
        run("units", "apply", file(UNITS + """
                u1,north,acme,cloud,10,10,20,F7
                u2,south,acme,cloud,30,10,40,F7
                u3,south,acme,cloud,10,10,20,F8
                u4,south,acme,cloud,10,10,20,
                """));
    }

    @Test
    void aUnitsAreaIsListedFilteredChangedAndSpeltOneWay() throws IOException {
        assertThat(run("units", "list", "--area", "F7")).contains("u1,", "u2,").doesNotContain("u3,", "u4,");
        assertThat(run("units", "apply", file(run("units", "list")))).isEqualTo("4 unchanged\n");
        assertThat(run("units", "change", "u4", "area=f7"))
                .startsWith("refused: area")
                .contains("letter case");
        assertThat(run("units", "change", "u1", "area=(none)")).contains("area F7 -> (none)");
        assertThat(run("units", "list", "--area", "(none)"))
                .contains("u1,", "u4,")
                .doesNotContain("u2,");
    }

    @Test
    void aSpreadsheetsFileGivesTheCleanResultAndItsListLoadsBack() throws IOException {
        String table = """
                \uFEFFArea;From;Until;Max_Up_kW;Max_Down_kW;Reference
                F7;05.01.2027 12:00;05.01.2027 16:10;0;12,5;17
                ;;;;;
                F8 ;;;;4;
                """.replace("\n", "\r\n");

        assertThat(run("limits", "apply", file(table), "--zone", "Europe/Berlin", "--dry-run"))
                .contains("limit F7 2027-01-05T11:00:00Z/2027-01-05T15:10:00Z 17: max_up_kw (none) -> 0", "Dry run");
        assertThat(listed()).isEqualTo(HEADER);

        assertThat(run("limits", "apply", file(table), "--zone", "Europe/Berlin"))
                .endsWith("2 changed\n");
        assertThat(listed()).isEqualTo(HEADER + """
                F7,2027-01-05T11:00:00Z,2027-01-05T15:10:00Z,0.0,12.5,17
                F8,2027-01-05T09:05:00Z,,,4.0,
                """);
        now = Instant.parse("2027-01-05T12:00:00Z");
        assertThat(run("limits", "apply", file(listed()))).isEqualTo("2 unchanged\n");
        now = Instant.parse("2027-01-05T15:10:00Z");
        assertThat(listed()).doesNotContain("F7");
    }

    @Test
    void aNewReferenceLiftsNoOtherAndTheSameOneReplacesItsOwn() throws IOException {
        apply("F7,2027-01-05T11:00Z,2027-01-05T14:00Z,5.0,6.0,A\n");

        assertThat(apply("F7,2027-01-05T10:00Z,2027-01-05T12:00Z,20.0,,B\n"))
                .contains("line 2: the lower max_up_kw of 5 under reference \"A\" still holds");
        apply("F7,2027-01-05T13:00Z,2027-01-05T14:00Z,(none),,A\n");

        assertThat(listed()).isEqualTo(HEADER + """
                F7,2027-01-05T10:00:00Z,2027-01-05T12:00:00Z,20.0,,B
                F7,2027-01-05T11:00:00Z,2027-01-05T13:00:00Z,5.0,,A
                F7,2027-01-05T11:00:00Z,2027-01-05T14:00:00Z,,6.0,A
                """);
    }

    @Test
    void aWithdrawalTakesOneReferenceOrAllAndMayBeRepeated() throws IOException {
        apply("F7,,,5.0,5.0,A\nF7,,,7.0,7.0,B\nF8,,,1.0,1.0,A\n");
        now = now.plusSeconds(10);

        run("limits", "withdraw", "F7", "--reference", "A");
        assertThat(listed()).contains("7.0,B", "1.0,A").doesNotContain("5.0,A");

        run("limits", "withdraw", "F7", "F8", "--from", "2027-01-05T10:00Z");
        assertThat(listed()).contains("F8,2027-01-05T09:05:00Z,2027-01-05T10:00:00Z,");

        run("limits", "withdraw", "F7", "F8");
        assertThat(listed()).isEqualTo(HEADER);
        assertThat(run("limits", "withdraw", "F7")).isEqualTo("1 unchanged\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            F9,,,5.0,5.0,A                                    | no unit is in area "F9"
            f7,,,5.0,5.0,A                                    | Spell it "F7"
            F7,,,5.0,-5.0,A                                   | max_down_kw
            F7,,,,,A                                          | gives no power
            F7,,,12,5,30                                      | decimal comma
            F7,2027-01-05 13:00,,5.0,5.0,A                    | has no offset
            F7,2027-01-05T13:00Z,2027-01-05T13:00Z,5.0,5.0,A  | not after from
            F7,2028-01-05T13:00Z,,5.0,5.0,A                   | Check the date
            F8,2027-01-05T13:00Z,,5.0,,A                      | overlaps line 2
            """)
    void oneBadRowRefusesTheWholeTable(String row, String cause) throws IOException {
        assertThat(apply("F8,,,1.0,1.0,A\n" + row + "\n"))
                .startsWith("refused: ")
                .contains("line 3", cause);
        assertThat(listed()).isEqualTo(HEADER);
    }

    @Test
    void moreThanFitsIsRefusedWhole() throws IOException {
        run(
                "units",
                "apply",
                file(UNITS + rows(20, unit -> "v%d,north,acme,cloud,10,10,20,G%d".formatted(unit, unit))));

        assertThat(apply(rows(1_001, row -> "F7,,,1.0,,R" + row))).contains("refused", "over 1000 rows");
        assertThat(apply(rows(15_000, row -> "G%d,,,1.0,1.0,R%d".formatted(row % 20, row))))
                .contains("refused", "pool north", "512 fit");
        assertThat(listed()).isEqualTo(HEADER);
    }

    private static String rows(int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining("\n", "", "\n"));
    }

    private String apply(String rows) throws IOException {
        return run("limits", "apply", file(HEADER + rows));
    }

    private String listed() {
        return run("limits", "list", "--csv").replace("\r", "");
    }
}
