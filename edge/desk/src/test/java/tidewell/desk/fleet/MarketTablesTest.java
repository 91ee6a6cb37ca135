package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.testkit.ExpectedToFail;

/** Awards as a market sends them, and the settings that go with a market. */
@Tag("slow")
class MarketTablesTest extends DeskFixture {
    private static final String FIRST_BID = """
pool;from;until;Up (MW);Down (MW);up_kw;Bid ID
north;2027-01-06 08:00Z;2027-01-06 12:00Z;0,5;0;;B-1
""";

    @Test
    void bidsInMegawattsAddUpAndALaterTableReplacesThem() throws IOException {
        String table = file(FIRST_BID + """
north;2027-01-06 08:00Z;2027-01-06 12:00Z;0,25;1;;B-2
north;2027-01-06 11:00Z;2027-01-06 13:00Z;;;125;B-3
""");
        assertThat(run("schedule", "apply", table)).contains("up_kw 125 to 875 for 5 h; down_kw 1000 for 4 h");

        assertThat(run("schedule", "list", "--csv").lines())
                .endsWith(
                        "north,2027-01-06T08:00:00Z,2027-01-06T11:00:00Z,750,1000",
                        "north,2027-01-06T11:00:00Z,2027-01-06T12:00:00Z,875,1000",
                        "north,2027-01-06T12:00:00Z,2027-01-06T13:00:00Z,125,0");
        assertThat(run("schedule", "apply", table)).contains("1 unchanged");
    }

    private String bids(String... rows) throws IOException {
        return run(
                "schedule",
                "apply",
                file("pool,from,until,up_kw,bid\n"
                        + Stream.of(rows)
                                .map(row -> "north,2027-01-06 %s:00Z,2027-01-06 %s:00Z,%s\n"
                                        .formatted((Object[]) row.split(" ")))
                                .collect(Collectors.joining())));
    }

    @Test
    void aSecondBidNeitherReplacesTheFirstNorVanishes() throws IOException {
        bids("08 12 30.0,A-1");

        assertThat(bids("08 12 30.0,B-2")).contains("refused", "line 2", "lacks bid \"A-1\"");
        assertThat(bids("11 13 50.0,B-2")).contains("refused", "2027-01-06T11:00:00Z");
        assertThat(bids("12 13 50.0,B-2")).contains("1 changed");
        assertThat(bids("08 12 30.0,A-1", "08 12 30.0,B-2")).contains("up_kw 60 for 4 h");
        assertThat(bids("08 12 60.0,A-1")).contains("refused", "lacks bid \"B-2\"");
    }

    @Test
    void aBidThatWasWithdrawnNeedNotComeAgain() throws IOException {
        bids("08 12 30.0,A-1", "08 12 20.0,B-2");

        assertThat(bids("08 12 0.0,A-1", "08 12 20.0,B-2")).contains("up_kw 20 for 4 h");
        assertThat(bids("08 12 25.0,B-2")).contains("up_kw 25 for 4 h");
    }

    /** So it is with what an earlier release loaded, or a restore brought back. */
    @Test
    void aBidReplacesATotalOnlyBesideARowThatClearsIt() throws IOException {
        bids("08 12 20.0,A-1");
        assertThat(bids("08 12 30.0,")).contains("up_kw 30 for 4 h");

        assertThat(bids("08 12 30.0,A-1")).contains("refused", "under no bid");
        assertThat(bids("08 12 0.0,", "08 12 30.0,B-2")).contains("1 unchanged");
        assertThat(bids("08 12 35.0,B-2")).contains("up_kw 35 for 4 h");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
0,1;;;B-1    | overlaps line 2
0,1;;;       | overlaps line 2
0,6;;;B-2    | more than the sold_kw
500;;;B-2    | Check its unit
0,1;;100;B-2 | has up_kw too
""")
    void aSecondRowThatMayBeAMistakeChangesNothing(String cells, String cause) throws IOException {
        String table = file(FIRST_BID + "north;2027-01-06 11:45Z;2027-01-06 13:00Z;" + cells);

        assertThat(run("schedule", "apply", table)).contains("refused", "line 3", cause);
        assertThat(run("schedule", "list", "--csv")).doesNotContain("north");
    }

    @Test
    void aMarketSetsWhatTheRowDoesNot() {
        assertThat(run("pools", "set", "north", "band_pct=4", "market=de-afrr"))
                .contains("change north: period_ms 2000 -> 4000, deadline_ms 4000 -> 300000, band_pct 3 -> 4\n");
        run("pools", "set", "south", "market=PJM");
        run("pools", "create", "west", "sold_kw=900", "market=be-afrr");

        assertThat(run("pools", "list", "--csv"))
                .contains("south,500,2000,10000,5,50,", "west,900,4000,300000,7.5,100,");
        assertThat(run("pools", "set", "north", "market=fr")).contains("refused", "de-afrr");
    }

    @Test
    @ExpectedToFail("X317")
    void aFullTableOfWholeNumbersIsReadAsItStands() throws IOException {
        String table = file("""
                pool,from,until,up_kw,down_kw
                north,2027-01-06T08:00Z,2027-01-06T12:00Z,40,40
                north,2027-01-06T12:00Z,2027-01-06T16:00Z,50,30
                """);

        assertThat(run("schedule", "apply", table)).contains("1 changed");
    }
}
