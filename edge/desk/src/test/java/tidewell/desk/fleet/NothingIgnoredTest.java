package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A table is taken as it was meant, or not at all. */
@Tag("slow")
class NothingIgnoredTest extends DeskFixture {
    private static final String UNITS = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh";

    @Test
    void anOutageThatIsPlannedDoesNotBeginNow() throws IOException {
        run("units", "apply", file(UNITS + "\na,north,acme,cloud,5,5,10\n"));
        String outage = file("unit,standing,from,until\na,suspended,2027-01-06T08:00Z,2027-01-06T12:00Z\n");

        assertThat(run("units", "apply", outage)).contains("refused", "column from", "--ignore from,until");
        assertThat(run("units", "apply", outage, "--ignore", "from")).contains("refused", "column until");
        assertThat(run("units", "show", "a")).contains("active");
        assertThat(run("units", "apply", outage, "--ignore", "from,until")).contains("1 suspended");
    }

    /** The second unit has 7.5 kW, and would get 7 kW out, 5 kW in, 7 kWh and a meter that is 13 ms late. */
    @Test
    void aDecimalCommaIsSeenAmongRowsThatLeaveOutTheirLastCells() throws IOException {
        String table = UNITS + ",meter_lag_ms,command_gap_ms\na,north,acme,cloud,5,5,10\nb,north,acme,cloud,7,5,7,13\n";

        assertThat(run("units", "apply", file(table))).contains("refused", "decimal comma");
    }

    @Test
    void rowsThatWereSortedAboveTheHeaderAreNoTitle() throws IOException {
        assertThat(run("pools", "apply", file("north,900\npool,sold_kw\nsouth,800\n")))
                .contains("refused", "line 1", "above the header");
        assertThat(run("pools", "apply", file("Our pools in 2027,\npool,sold_kw\nnorth,900\n")))
                .doesNotContain("refused");
    }

    @Test
    void norAreThoseWithFewCells() throws IOException {
        run("units", "apply", file(UNITS + "\na,north,acme,cloud,5,5,10\nz,north,acme,cloud,5,5,10\n"));

        assertThat(run("units", "apply", file("a,suspended,,\nunit,standing,owner,charge_kw\nz,,Bob,\n")))
                .contains("refused", "above the header");
    }

    @Test
    void aSaleWhoseTimeLacksItsHeadingDoesNotBeginNow() throws IOException {
        run("units", "apply", file("," + UNITS + "\n0,a,north,acme,cloud,5,5,10\n"));

        assertThat(run("units", "apply", file("unit,owner,\na,Bob,2027-01-08T00:00Z\n")))
                .contains("refused", "no heading");
        assertThat(run("units", "show", "a")).contains("acme").doesNotContain("Bob");
    }

    @Test
    void thousandsOfSoldPowerAreNotTakenForDecimals() throws IOException {
        assertThat(run("pools", "apply", file("pool;sold_kw\nnorth;20,000\n"))).contains("decimals or thousands");
    }

    @Test
    void lastYearsAwardsDoNotEndASale() throws IOException {
        String table = file("pool,from,until,up_kw\nnorth,2026-01-11 08:00Z,2026-01-11 12:00Z,800\n");

        assertThat(run("schedule", "apply", table)).contains("refused", "line 2", "nothing sold");
    }

    @Test
    void theAnswerShowsThePowerAndItsTime() throws IOException {
        String table = file("""
                pool,from,until,up_kw,down_kw,bid
                north,2027-01-06 08:00Z,2027-01-06 12:00Z,800,0,B-1
                north,2027-01-06 16:00Z,2027-01-06 16:30Z,120.5,0,B-2
                """);

        assertThat(run("schedule", "apply", table, "--ignore", "bid", "--dry-run"))
                .contains("up_kw 120.5 to 800 for 4.5 h; down_kw 0 for 4.5 h", "sells nothing outside its awards");
    }

    @Test
    void aListedScheduleOfSmallPowersCanBeAppliedAgain() throws IOException {
        run("schedule", "apply", file("pool;from;up_kw;down_kw\nnorth;2027-01-06 08:00Z;800;50\n"));

        assertThat(run("schedule", "apply", file(run("schedule", "list", "--csv"))))
                .contains("1 unchanged");
    }
}
