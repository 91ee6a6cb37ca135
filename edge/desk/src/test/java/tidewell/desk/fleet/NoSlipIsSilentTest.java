package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A command that did not do what was meant says so. */
@Tag("slow")
class NoSlipIsSilentTest extends DeskFixture {
    private static final String LIMITS = "area,max_up_kw,reference\n";
    private static final String SCHEDULE = "pool,from,until,up_kw,scheduled_kw\n";
    private static final String TOMORROW = "north,2027-01-06T08:00Z,2027-01-06T08:15Z,";

    @BeforeEach
    void enrol() throws IOException {
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,area
                u1,north,acme,cloud,10,10,20,F7
                u2,south,acme,cloud,10,10,20,F8
                """));
    }

    @Test
    void aTradeDoesNotLetFirstAwardsInThePastPass() throws IOException {
        String table = SCHEDULE + "north,2027-01-04T08:00Z,2027-01-04T12:00Z,800.0,\n" + TOMORROW + ",50.0\n";

        assertThat(run("schedule", "apply", file(table))).contains("refused", "line 2", "nothing sold");
    }

    @Test
    void aTradeNamesTheOneThatItReplaces() throws IOException {
        assertThat(run("schedule", "apply", file(SCHEDULE + TOMORROW + ",-70.0\n")))
                .doesNotContain("in place of");

        assertThat(run("schedule", "apply", file(SCHEDULE + TOMORROW + ",-160.0\n")))
                .contains("scheduled_kw -160 for 0.25 h, in place of -70");
    }

    @Test
    void aProposalSaysWhatIsLeftToTradeAndCanBeLoaded() throws IOException {
        var row = new Proposals.Row("north", "2027-01-06T08:00:00Z", "2027-01-06T08:15:00Z", -160, -90);
        String table = new Proposals(List.of(row), List.of()).csv();

        assertThat(table).contains(",-160,buy 90 kW");
        assertThat(run("schedule", "apply", file(table))).contains("scheduled_kw -160");
    }

    @Test
    void soldPowerDoesNotFallBelowWhatIsStillToCome() throws IOException {
        run("schedule", "apply", file(SCHEDULE + TOMORROW + "150.0,-170.0\n"));

        assertThat(run("pools", "set", "north", "sold_kw=160")).contains("refused", "170 kW");
        assertThat(run("pools", "set", "north", "sold_kw=170")).contains("1 changed");
        now = now.plusSeconds(86_400);
        assertThat(run("pools", "set", "north", "sold_kw=50")).contains("1 changed");
    }

    @Test
    void aWithdrawalThatLiftsNothingNamesWhatStands() throws IOException {
        run("limits", "apply", file(LIMITS + "F7,0.0,order-17\n"));

        assertThat(List.of(
                        run("limits", "withdraw", "F7", "--reference", "order-71"),
                        run("limits", "withdraw", "F8", "--reference", "order-17"),
                        run("limits", "apply", file(LIMITS + "F7,(none),Order-17\n"))))
                .allSatisfy(
                        said -> assertThat(said).containsIgnoringCase("warning").contains("order-17", "still holds"));
        run("limits", "withdraw", "F7", "--reference", "order-17");
        assertThat(run("limits", "withdraw", "F7", "--reference", "order-17")).isEqualTo("1 unchanged\n");
    }

    @Test
    void anAreaThatHasLostItsUnitsTakesNoNewLimit() throws IOException {
        run("limits", "apply", file(LIMITS + "F7,40.0,agreement\n"));

        assertThat(run("units", "change", "u1", "area=F7a")).contains("no unit is left in area \"F7\"");

        assertThat(run("limits", "apply", file(LIMITS + "F7,0.0,order-17\n")))
                .contains("refused", "no unit is in area");
        assertThat(run("limits", "apply", file(run("limits", "list", "--csv")))).isEqualTo("1 unchanged\n");
        assertThat(run("limits", "withdraw", "F7")).contains("1 changed");
    }

    @Test
    void aWithdrawalTakesTheZoneThatItAsksFor() throws IOException {
        run("limits", "apply", file(LIMITS + "F7,0.0,order-17\n"));

        assertThat(run("limits", "withdraw", "F7", "--from=2027-01-06T08:00", "--zone=Europe/Berlin"))
                .contains("1 changed");
        assertThat(run("limits", "list", "--csv")).contains("2027-01-06T07:00");
    }
}
