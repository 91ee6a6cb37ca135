package tidewell.desk.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.web.NodeOptions;
import tidewell.web.Response;

@Tag("slow")
class FleetDeskTest extends DeskFixture {
    private static final String HEADER = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n";
    private static final String FLEET =
            HEADER + "u1,north,m1,cloud,5,5,10\nu2,north,m2,direct,7.5,6,13.5\nu3,south,m1,cloud,200,200,400\n";

    @Test
    void aDryRunSaysWhatWouldChangeAndARepeatChangesNothing() throws IOException {
        assertThat(run("units", "apply", file(FLEET), "--dry-run"))
                .contains("enrol u2 in north", "Dry run", "3 enrolled");
        assertThat(run("units", "list")).hasLineCount(1);
        assertThat(run("units", "apply", file(FLEET))).endsWith("3 enrolled\n");
        assertThat(run("units", "apply", file(FLEET))).isEqualTo("3 unchanged\n");
        assertThat(run("units", "apply", file(FLEET.replace("7.5", "8")), "--dry-run"))
                .contains("change u2: discharge_kw 7.5 -> 8", "1 changed, 2 unchanged");
    }

    @Test
    void aMeterTooLateToSteerByIsRefusedButComesBackFromABackup() throws IOException {
        String row = "u1,north,m1,cloud,5,5,10,15000";
        assertThat(run("units", "apply", file(HEADER.strip() + ",meter_lag_ms\n" + row), "--odd-ratings"))
                .contains("refused", "over 10000");

        assertThat(run("units", "apply", file(HEADER.strip() + ",meter_lag_ms,superseded\n" + row + ",false")))
                .contains("1 enrolled", "gets no load");
        assertThat(run("units", "change", "u1", "charge_kw=4")).contains("1 changed");
        assertThat(run("units", "change", "u1", "meter_lag_ms=10001")).contains("refused");
        assertThat(run("units", "change", "u1", "meter_lag_ms=10000")).contains("1 changed");
    }

    @Test
    void aUnitKeepsItsMeterLagAndCommandGapUntilTheyAreChanged() throws IOException {
        String table = HEADER.strip() + ",meter_lag_ms,command_gap_ms\nu1,north,m1,cloud,5,5,10,750,5000\n";
        assertThat(run("units", "apply", file(table))).endsWith("1 enrolled\n");
        assertThat(run("units", "change", "u1", "meter_lag_ms=0")).contains("1 changed");
        assertThat(run("units", "list", "north")).endsWith(",false,0,5000,,,0,0,0,0,0\n");
        assertThat(run("units", "apply", file(table), "--dry-run")).contains("meter_lag_ms 0 -> 750");
    }

    @Test
    void aMetersAccuracyIsEnrolledAsAPercentageAndRoundedUp() throws IOException {
        String table = HEADER.strip() + ",meter_error_pct\nu1,north,m1,cloud,5,5,10,0.75\n";
        assertThat(run("units", "apply", file(table))).endsWith("1 enrolled\n");
        assertThat(run("units", "change", "u1", "charge_kw=4")).contains("1 changed");
        assertThat(run("units", "list", "north")).endsWith(",0.8,0,0,0,0\n");
        assertThat(run("units", "apply", file(run("units", "list")))).isEqualTo("1 unchanged\n");
        assertThat(run("units", "change", "u1", "meter_error_pct=0.01")).contains("refused", "1 for 1%");
        assertThat(run("units", "change", "u1", "meter_error_pct=0", "--dry-run"))
                .contains("meter_error_pct 0.8 -> 0");
    }

    @Test
    void anInvertersTimerIsEnrolledAsATimeOrAsNever() throws IOException {
        String table = HEADER.strip()
                + ",revert_ms,command_delay_ms\nu1,north,m1,cloud,5,5,10,60000,0\nu2,north,m1,cloud,5,5,10,Never,700\n";
        assertThat(run("units", "apply", file(table))).endsWith("2 enrolled\n");
        assertThat(run("units", "list", "north")).contains(",60000,0,0,0\n").endsWith(",never,700,0,0\n");
        assertThat(run("units", "apply", file(run("units", "list")))).isEqualTo("2 unchanged\n");
        assertThat(run("units", "change", "u2", "revert_ms=120000", "--dry-run"))
                .contains("revert_ms never -> 120000");
        assertThat(run("units", "change", "u1", "revert_ms=60")).contains("refused", "in seconds");
        assertThat(run("units", "change", "u1", "revert_ms=none")).contains("refused", "write never");
    }

    @Test
    void aSlowUnitIsEnrolledWithHowSeldomItIsReadAndWritten() throws IOException {
        String table = HEADER.strip() + ",reading_every_ms,writes_per_day\nu1,north,m1,cloud,5,5,10,300000,96\n";
        assertThat(run("units", "apply", file(table))).endsWith("1 enrolled\n");
        assertThat(run("units", "list", "north")).endsWith(",300000,96\n");
        assertThat(run("units", "apply", file(run("units", "list")))).isEqualTo("1 unchanged\n");
        assertThat(run("units", "change", "u1", "writes_per_day=0", "--dry-run"))
                .contains("writes_per_day 96 -> 0");
        assertThat(run("units", "change", "u1", "reading_every_ms=300")).contains("refused", "in seconds");
        assertThat(run("units", "change", "u1", "writes_per_day=4")).contains("refused", "under 12 writes");
    }

    @Test
    void noColumnIsDroppedWithoutAWord() throws IOException {
        run("units", "apply", file(FLEET));
        assertThat(run("units", "apply", file("unit,maker,Status\nu1,m1,suspended\n")))
                .contains("refused", "column status", "standing");
        assertThat(run("pools", "apply", file("pool,sold_kw,replica\neast,5,1\n")))
                .contains("refused", "replicas");
        assertThat(run("units", "apply", file("unit,maker,Titulaire\nu1,m1,Ada\n")))
                .contains("refused", "column titulaire");
        assertThat(run("units", "apply", file(run("units", "list")))).isEqualTo("3 unchanged\n");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            discharge_kw=5000,    discharge_kw is in W
            charge_kw=0.005,      charge_kw in MW
            capacity_kwh=10000,   capacity_kwh is in Wh
            capacity_kwh=0.01,    capacity_kwh in MWh
            meter_lag_ms=0.5,     it is in seconds
            command_gap_ms=10,    it is in seconds
            """)
    void aFigureInTheWrongUnitIsRefusedUnlessItIsAllowed(String change, String cause) throws IOException {
        run("units", "apply", file(FLEET));
        assertThat(run("units", "change", "u1", change)).contains("refused", "u1", cause);
        assertThat(run("units", "change", "u1", change, "--odd-ratings")).contains("warning", cause, "1 changed");
        assertThat(run("units", "suspend", "u1")).doesNotContain("warning").endsWith("1 suspended\n");
    }

    @Test
    void aNewUnitInTheWrongUnitsIsRefusedOrNamed() throws IOException {
        assertThat(run("units", "apply", file(HEADER + "u1,north,m1,cloud,5000,5000,10\n")))
                .contains("refused", "line 2", "would last 7 s");
        assertThat(run("units", "apply", file(HEADER + "u1,north,m1,cloud,5000,5000,10000\n")))
                .contains("warning", "W and Wh", "1 enrolled");
    }

    @Test
    void whatASpreadsheetAddedOrSpoiltIsNotTakenForData() throws IOException {
        assertThat(run("pools", "apply", file("pool,sold_kw\neast,5\nTotal,5\n")))
                .contains("refused", "line 3", "spreadsheet's sum");
        assertThat(run("units", "apply", file(FLEET.replace("u2", "1.23457E+11"))))
                .contains("refused", "line 3", "has shortened");
        assertThat(run("units", "apply", file(FLEET))).endsWith("3 enrolled\n");
        assertThat(run("units", "apply", file("unit,owner,Discharge (W)\nu1,Ada,7000\n")))
                .contains("refused", "column discharge_w", "discharge_kw");
        assertThat(run(
                        "units",
                        "apply",
                        file("unit,discharge_kw,discharge_w,charge_pct\nu1,7,7000,50\n"),
                        "--ignore",
                        "discharge_w,charge_pct"))
                .contains("1 changed");
    }

    @Test
    void aFileAsASpreadsheetSavesItWorksAndItsSimulatorColumnsAreNotKept() throws IOException {
        String saved = """
                \uFEFFOur fleet;;;;;;;;\r
                \r
                Unit;Pool;Maker;Link;Discharge_kW;Charge_kW;Capacity_kWh;Owner;sim_gain\r
                u2;north;m2;Direct;7,5;6;13,5;"M\u00fcller; S\u00f6hne";0,9\r
                ;;;;;;;;\r
                """;
        assertThat(run("units", "apply", file(saved))).endsWith("1 enrolled\n");
        assertThat(run("units", "list", "north"))
                .endsWith(
                        "u2,north,m2,direct,7.5,6,13.5,\"M\u00fcller; S\u00f6hne\",active,0,,false,0,0,,,0,0,0,0,0\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            u1,south,m1,cloud,5,5,10  | line 5: unit "u1" is a duplicate of line 2
            u9,west,m1,cloud,5,5,10   | line 5: unit "u9" has the unknown pool "west"
            u9,North,m1,cloud,5,5,10  | line 5: unit "u9" has the unknown pool "North". Letter case counts: write north.
            u9,north,M1,cloud,5,5,10  | line 5: maker "M1" differs from "m1" (line 2) only in letter case
            u9,north,m1,cloud,-5,5,10 | line 5, column discharge_kw: -5 is negative
            u9,north,m1,radio,5,5,10  | line 5, column link: "radio" is not known
            u9,north,m1,cloud,5,,10   | line 5: unit "u9" is not enrolled
            =1+1,north,m1,cloud,5,5,1 | line 5, column unit: "=1+1" would be taken for a formula
            """)
    void aBadRowIsNamedAndNothingIsApplied(String row, String message) throws IOException {
        assertThat(run("units", "apply", file(FLEET + row))).contains("table.csv " + message);
        assertThat(run("units", "list")).hasLineCount(1);
    }

    @Test
    void aNewSpellingOfAnEnrolledNameIsRefusedUnlessItReplacesTheOldOne() throws IOException {
        run("units", "apply", file(FLEET));
        run("units", "change", "u1", "owner=Ada");
        assertThat(run("units", "apply", file(HEADER + "u9,south,M2,cloud,5,5,10")))
                .contains("refused", "line 2: maker \"M2\" differs from \"m2\" (as enrolled)");
        assertThat(run("units", "change", "u1", "maker=M1")).startsWith("refused: maker \"M1\" differs");
        assertThat(run("units", "change", "u2", "owner=ADA")).startsWith("refused: owner \"ADA\" differs");
        assertThat(run("units", "change", "u1", "owner=ADA")).endsWith("1 changed\n");
        assertThat(run("units", "apply", file("unit,maker\nu1,M1\nu3,M1"))).endsWith("2 changed\n");
        assertThat(run("units", "apply", file(HEADER + "U2,north,m2,cloud,5,5,10")))
                .contains("warning: line 2: unit \"U2\" differs from \"u2\"", "1 enrolled");
    }

    @Test
    void anExportThatHoldsTwoSpellingsIsRestoredAndCanBeMended() throws IOException {
        String export = run("units", "list") + """
                u1,north,Acme,cloud,5,5,10,7,active,0,,false,0,0,,,0,0,0,0,0
                u2,north,ACME,cloud,5,5,10,(none),active,1,,false,0,0,,,0,0,0,0,0
                """;
        String ofTheReleaseBefore = export.replace("(none)", "");
        assertThat(run("units", "apply", file(ofTheReleaseBefore))).endsWith("2 enrolled\n");
        assertThat(run("units", "list")).isEqualTo(export);
        assertThat(run("units", "apply", file(export))).isEqualTo("2 unchanged\n");
        assertThat(run("units", "apply", file(HEADER + "u3,north,ACME,cloud,5,5,10")))
                .endsWith("1 enrolled\n");
        assertThat(run("units", "apply", file(export.replace("Acme", "acme")))).contains("refused", "letter case");
        assertThat(run("units", "change", "u2", "maker=Acme")).endsWith("1 changed\n");
    }

    @Test
    void aDecimalCommaDoesNotMakeARatingTheOwner() throws IOException {
        String header = HEADER.replace("\n", ",owner\n");
        for (String ratings : List.of("7,5,6,13.5", "7,5,6,13.5,", "5,5,13,5")) {
            assertThat(run("units", "apply", file(header + "u1,north,m1,cloud," + ratings)))
                    .contains("refused", "line 2: a decimal comma", "the column owner");
        }
        run("units", "apply", file(FLEET));
        assertThat(run("units", "change", "u1", "charge_kw=4", "owner=7")).contains("owner (none) -> 7");
    }

    @Test
    void aChangeOfOwnerHasAnEffectiveTimeThatIsNotInThePast() throws IOException {
        run("units", "apply", file(FLEET));
        assertThat(run("units", "change", "u1", "owner=Ada")).contains("owner_from (none) -> 20");
        String sale = file("unit,owner,owner_from\nu1,Bo,2099-01-01T00:00+01:00");
        assertThat(run("units", "apply", sale)).contains("owner Ada -> Bo", "-> 2098-12-31T23:00:00Z");
        assertThat(run("units", "apply", sale)).isEqualTo("1 unchanged\n");
        assertThat(run("units", "change", "u1", "owner=Cy", "owner_from=2099-02-01T00:00Z"))
                .contains("refused", "still to come");
        assertThat(run("units", "change", "u2", "owner=Cy", "owner_from=2020-02-01T00:00Z"))
                .contains("refused", "has passed");
        assertThat(run("units", "change", "u2", "owner_from=2099-02-01T00:00Z")).contains("refused", "no owner");
    }

    @Test
    void aUnitIsSuspendedChangedResumedAndRetired() throws IOException {
        run("units", "apply", file(FLEET));
        assertThat(run("units", "suspend", "u1", "u2")).endsWith("2 suspended\n");
        assertThat(run("units", "apply", file(FLEET))).isEqualTo("3 unchanged\n");
        assertThat(run("units", "change", "u1", "owner=Ada L")).contains("owner (none) -> Ada L");
        assertThat(run("units", "change", "u1", "charge_kw=-2")).startsWith("refused: charge_kw: -2 is negative");
        assertThat(run("units", "change", "u1", "colour=red")).contains("\"colour\" is not known");
        assertThat(run("units", "resume", "u1")).endsWith("1 resumed\n");
        assertThat(run("units", "retire", "u2")).endsWith("1 retired\n");
        assertThat(run("units", "apply", file(FLEET))).contains("line 3: unit \"u2\" is retired");
        assertThat(run("units", "show", "u1")).contains("Ada L", "active");
        assertThat(run("units", "show", "u7")).contains("never enrolled");
        assertThat(run("pools", "list")).containsPattern("north +1000 +1 +0 ");
    }

    @Test
    void aUnitMovesOnlyWhenAskedToAndAnExportRestoresItsSlots() throws IOException, InterruptedException {
        run("units", "apply", file(FLEET));
        assertThat(run("units", "apply", file(FLEET.replace("u1,north", "u1,south"))))
                .contains("is already in pool north");
        assertThat(run("units", "move", "u1", "--to", "south")).endsWith("1 moved\n");
        while (!run("units", "show", "u1").contains("true")) {
            Thread.sleep(20);
        }
        String export = run("units", "list");
        assertThat(export)
                .contains(
                        "u1,north,m1,cloud,5,5,10,(none),retired,0,,true",
                        "u1,south,m1,cloud,5,5,10,(none),active,1,,false");
        assertThat(run("units", "apply", file(export))).isEqualTo("4 unchanged\n");

        stop();
        root = root.resolve("restored");
        Files.createDirectory(root);
        start();
        run("units", "apply", file(export));
        assertThat(run("units", "list")).isEqualTo(export);
    }

    @Test
    void aListingGoesOnPastItsFirstPage() throws IOException {
        String rows = IntStream.range(0, 10_500)
                .mapToObj(i -> "u" + i + ",north,m1,cloud,5,5,10\n")
                .collect(Collectors.joining());
        assertThat(run("units", "apply", file(HEADER + rows))).contains("... and 10488 more");
        assertThat(run("units", "list", "north"))
                .hasLineCount(10_501)
                .endsWith("active,10499,,false,0,0,,,0,0,0,0,0\n");
    }

    @Test
    void settingsAreChangedOneAtATimeAndSurviveARepeatOfTheFirstFile() throws IOException {
        assertThat(run("pools", "set", "south", "offtake_positive=yes", "band_pct=5"))
                .contains("band_pct 3 -> 5, offtake_positive false -> true");
        assertThat(run("pools", "apply", file("pool,sold_kw,notes\nnorth,1000,x\nsouth,500,y\n")))
                .isEqualTo("2 unchanged\n");
        assertThat(run("pools", "create", "east", "sold_kw=20", "replicas=4")).contains("create east on nodes [");
        String export = run("pools", "list", "--csv");
        assertThat(export).containsPattern("east,20,2000,4000,3,10,false,.*,4,3,1\n");
        assertThat(run("pools", "apply", file(export))).isEqualTo("3 unchanged\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            set    | north | period_ms=2         | period_ms: 2 is out of range
            set    | north | period_ms=60000     | must be at least twice period_ms
            set    | north | deadline_ms=3000 fence_ms=3000 | must be below deadline_ms
            set    | north | deadline_ms=2999 | out of range
            set    | north | replicas=2          | needs at least 3 replicas on 4 nodes
            set    | north | replicas=5          | cannot have 5 replicas on 4 nodes
            set    | north | common_address=2    | would share common_address 2
            set    | nort  | sold_kw=5           | there is no pool "nort"
            create | north | sold_kw=5           | pool north exists
            create | North | sold_kw=5           | only in letter case
            create | west  | band_pct=5          | give sold_kw to create it
            create | ../x  | sold_kw=5           | cannot name a pool
            """)
    void aBadSettingIsRefused(String verb, String pool, String setting, String message) {
        String before = run("pools", "list", "--csv");
        assertThat(run(String.join(" ", "pools", verb, pool, setting).split(" ")))
                .startsWith("refused: ")
                .contains(message);
        assertThat(run("pools", "list", "--csv")).isEqualTo(before);
    }

    @Test
    void aMisspeltSettingIsNotTakenForANote() throws IOException {
        assertThat(run("pools", "apply", file("pool,sold_kw,period_s\nnorth,1000,4\n")))
                .contains("refused", "column period_s", "period_ms");
    }

    @Test
    void aMisspeltDryRunIsNotTakenForARealOne() {
        try (var client = NodeOptions.client("127.0.0.1:" + server.port(), null)) {
            assertThatThrownBy(() -> client.call(
                            "POST", "/v1/units?dry-run=true", Response.CSV, FLEET.getBytes(UTF_8), Changes.class))
                    .hasMessageContaining("unknown key \"dry-run\"");
            assertThatThrownBy(() -> client.post("/v1/nodes/3/remove?dryrun", Map.of(), Changes.class))
                    .hasMessageContaining("unknown key \"dryrun\"");
        }
        assertThat(run("units", "list")).hasLineCount(1);
        assertThat(run("nodes", "list")).containsPattern("3 +host3:7200 +active");
    }

    @Test
    void everyNumberThatAConfigAllowsCanBeNamed() {
        assertThat(run("nodes", "drain", "1000000")).contains("node 1000000 is unknown");
    }

    @Test
    void nodesAreListed() {
        assertThat(run("nodes", "list"))
                .containsPattern("0 +host0:7200 +active .* member")
                .hasLineCount(5);
    }

    @Test
    void aListingKeepsAChangeOfOwnerThatIsStillToCome() throws IOException {
        run(
                "units",
                "apply",
                file(HEADER.strip() + ",owner\nu1,north,m1,cloud,5,5,10,Seller\nu2,north,m1,cloud,5,5,10,Seller\n"));
        run("units", "apply", file("unit,owner,owner_from\nu1,Buyer,2027-02-01T00:00Z\nu2,(none),2027-02-01T00:00Z\n"));
        String listed = run("units", "list", "north");

        assertThat(listed).contains(",Buyer,active,0,,false,0,0,Seller,2027-02-01T00:00:00Z,0,0,0,0,0\n");
        assertThat(run("units", "apply", file(listed))).isEqualTo("2 unchanged\n");
        String elsewhere = listed.replace("\nu", "\nv").replace("north", "south");
        run("units", "apply", file(elsewhere));
        assertThat(run("units", "list", "south")).isEqualTo(elsewhere);
    }
}
