package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A spreadsheet takes such names for numbers, and saves them with no leading zeros and 15 digits. */
@Tag("slow")
class NamesOfDigitsTest extends DeskFixture {
    private static final String FLEET = """
            unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,owner,area,connection_id,tag_zip
            004711,north,007,direct,5.0,5.0,10.0,0012345,0815,541448820000000917,01067
            """;

    @BeforeEach
    void enrol() throws IOException {
        assertThat(run("units", "apply", file(FLEET))).endsWith("1 enrolled\n");
    }

    @ParameterizedTest
    @CsvSource({
        "004711, 4711",
        "007, 7",
        "0012345, 12345",
        "0012345, 12345.0",
        "541448820000000917, 541448820000000917.0",
        "0815, 815",
        "01067, 1067",
        "541448820000000917, 541448820000000000",
        "541448820000000917, 541448820000001000"
    })
    void aTableThatASpreadsheetHasSavedChangesNothing(String name, String number) throws IOException {
        String before = run("units", "list");

        assertThat(run("units", "apply", file(FLEET.replace(name, number))))
                .contains("refused", "line 2", "\"" + number + "\" is what a spreadsheet makes of \"" + name + "\"");
        assertThat(run("units", "list")).isEqualTo(before);
    }

    @Test
    void nobodyIsSoldToAnOwnerWhoHasThatNumberForAName() throws IOException {
        run("units", "apply", file(FLEET.replace("004711", "u2")));
        assertThat(run("units", "change", "u2", "owner=12345")).endsWith("1 changed\n");

        assertThat(run("units", "apply", file(FLEET.replace("0012345", "12345"))))
                .contains("refused", "what a spreadsheet makes of");
    }

    @Test
    void aTableThatHasBothNamesWasNotSavedSo() throws IOException {
        String second = FLEET.lines().toList().getLast().replace("004711", "4711");

        assertThat(run("units", "apply", file(FLEET + second))).contains("1 enrolled");
    }

    @Test
    void noSecondPoolIsCreated() throws IOException {
        run("pools", "create", "01", "sold_kw=100");

        assertThat(run("pools", "apply", file("pool,sold_kw\n1,200\n")))
                .contains("refused", "what a spreadsheet makes of");
    }
}
