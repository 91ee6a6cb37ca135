package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ada's unit is to go to Bob on 1 February, and then its time is changed. */
@Tag("slow")
class PlannedSaleTest extends DeskFixture {
    private static final String PLANNED = ",Bob,active,0,,false,0,0,Ada,2027-02-01T00:00:00Z,0,0,0,0,0\n";

    @BeforeEach
    void plan() throws IOException {
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,owner
                u1,north,m1,cloud,5,5,10,Ada
                """));
        change("owner=Bob", "owner_from=2027-02-01T00:00Z");
    }

    @Test
    void itCanBePostponed() {
        assertThat(change("owner=Bob", "owner_from=2027-03-01T00:00Z")).endsWith("1 changed\n");
        assertThat(run("units", "list")).endsWith(PLANNED.replace("-02-", "-03-"));
    }

    @Test
    void itCanBeBroughtForwardToNow() {
        assertThat(change("owner=Bob", "owner_from=" + now)).endsWith("1 changed\n");
        assertThat(run("units", "list")).endsWith(",Bob,active,0,,false,0,0,,,0,0,0,0,0\n");
        assertThat(change("owner=Bob", "owner_from=" + now)).isEqualTo("1 unchanged\n");
    }

    @Test
    void aRowThatStatesTodaysOwnerLeavesIt() throws IOException {
        assertThat(run("units", "apply", file("unit,owner\nu1,Ada\n"))).isEqualTo("1 unchanged\n");
        assertThat(run("units", "apply", file("unit,owner,owner_from\nu1,Ada,2024-05-01T00:00Z\n")))
                .contains("refused", "has passed", "Give the present time");
        assertThat(run("units", "list")).endsWith(PLANNED);
    }

    @Test
    void aThirdOwnerWithNoTimeDoesNotCallItOffUnasked() {
        assertThat(change("owner=Cy", "charge_kw=5")).contains("refused", "Bob", "2027-02-01T00:00:00Z");
        assertThat(run("units", "list")).endsWith(PLANNED);
    }

    @Test
    void itIsCalledOffByGivingTheSellerATime() {
        assertThat(change("owner=Ada", "owner_from=" + now)).endsWith("1 changed\n");
        assertThat(run("units", "list")).endsWith(",Ada,active,0,,false,0,0,,,0,0,0,0,0\n");
    }

    @Test
    void whatCannotBeDoneOrMayMeanEitherIsRefused() {
        assertThat(change("owner=Bob", "owner_from=2027-01-01T00:00Z")).contains("refused", "has passed");
        assertThat(change("owner_from=" + now, "charge_kw=5")).contains("refused", "no owner");
        assertThat(change("owner=Bob", "charge_kw=5")).contains("refused", "2027-02-01T00:00:00Z");
        assertThat(run("units", "list")).endsWith(PLANNED);
    }

    @Test
    void aListingOfTheEarlierReleaseHasNoTimeAndLeavesIt() throws IOException {
        assertThat(run("units", "apply", file("unit,pool,owner,standing,superseded\nu1,north,Bob,active,false\n")))
                .isEqualTo("1 unchanged\n");
        assertThat(run("units", "list")).endsWith(PLANNED);
    }

    @Test
    void todaysListingWithTheTimeEmptiedIsRefusedLikeAnyTable() throws IOException {
        String emptied = run("units", "list").replace("Ada,2027-02-01T00:00:00Z", ",");
        assertThat(run("units", "apply", file(emptied))).contains("refused", "2027-02-01T00:00:00Z");
    }

    @Test
    void anotherSellerIsShownAndCheckedLikeAnyOwner() throws IOException {
        String listed = run("units", "list");
        run(
                "units",
                "apply",
                file(listed.replace("u1", "u2").replace("Bob", "Ada").replace("2027-02-01T00:00:00Z", "")));

        assertThat(run("units", "apply", file(listed.replace("Ada", "ADA")))).contains("refused", "letter case");
        assertThat(run("units", "apply", "--dry-run", file(listed.replace("Ada", "Cy"))))
                .contains("former_owner Ada -> Cy");
    }

    @Test
    void aSellerWithNoTimeIsNotPassedOverInSilence() {
        assertThat(change("former_owner=Cy", "charge_kw=5")).contains("warning", "former_owner", "1 unchanged");
    }

    private String change(String first, String second) {
        return run("units", "change", "u1", first, second);
    }
}
