package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.web.NodeClient;

/** A listing that is applied again takes no unit out of service in a pool that it does not speak of. */
@Tag("slow")
class OldListingTest extends DeskFixture {
    private static final String MOVING = "u1,north,m1,cloud,5,5,10,Ada,retired,0,south,false,0,0,,\n";

    @Test
    void aRowThatSaysRetiredLeavesTheUnitInItsNewPool() throws Exception {
        enrol();
        run("units", "retire", "u1");
        String old = run("units", "list", "north");
        run("units", "enrol", "u1", "pool=south");
        awaitArrival();

        assertThat(run("units", "apply", file(old))).contains("refused", "is already in pool south");
        assertThat(run("units", "list", "south")).contains(",active,");
    }

    @Test
    void theRowOfAMoveChangesNothingDuringItOrAfterIt() throws Exception {
        enrol();
        run("units", "move", "u1", "--to", "south");
        assertThat(run("units", "apply", listing(MOVING))).isEqualTo("1 unchanged\n");
        awaitArrival();

        assertThat(run("units", "apply", listing(MOVING))).isEqualTo("1 unchanged\n");
        assertThat(run("units", "list", "south")).contains(",active,");
    }

    @Test
    void itMakesTheMoveInAFleetFromBeforeIt() throws Exception {
        enrol();
        assertThat(run("units", "apply", listing(MOVING))).contains("refused", "is already in pool north");
        assertThat(run("units", "apply", "--move", listing(MOVING))).endsWith("1 moved\n");
        awaitArrival();

        assertThat(run("units", "list", "south")).contains("u1,south,m1,cloud,5,5,10,Ada,active,0,");
    }

    @Test
    void itKeepsItsSlotInAnEmptyPoolAndArrivesSuspended() throws Exception {
        assertThat(run("units", "apply", listing(MOVING + "u2,north,m1,cloud,5,5,10,(none),active,1,,false,0,0,,\n")))
                .contains("resume");
        awaitArrival();

        assertThat(run("units", "list"))
                .contains("u1,north,m1,cloud,5,5,10,Ada,retired,0,,true", "u2,north,m1,cloud,5,5,10,(none),active,1,")
                .contains("u1,south,m1,cloud,5,5,10,Ada,suspended,0,");
    }

    @Test
    void aRetirementKeepsWhatWasChangedOnTheWayOrWithIt() throws Exception {
        enrol();
        run("units", "apply", "--move", file("unit,pool,owner,charge_kw\nu1,south,Bob,4\n"));
        run("units", "apply", file("unit,standing,discharge_kw\nu1,retired,3\n"));
        run("units", "enrol", "u1", "pool=south");
        awaitArrival();

        assertThat(run("units", "list", "south")).contains("u1,south,m1,cloud,3,4,10,Bob,active,");
    }

    @Test
    void aUnitThatArrivedBetweenTwoPagesHasOnePlace() throws IOException {
        String both = MOVING + "u1,south,m1,cloud,5,5,10,Ada,active,0,,false,0,0,,\n";
        run("units", "apply", listing(both));

        assertThat(run("units", "list")).contains("Ada,retired,0,,true", "u1,south,m1,cloud,5,5,10,Ada,active,0,");
        assertThat(run("units", "apply", listing(both))).isEqualTo("2 unchanged\n");
    }

    @Test
    void oneThatArrivesInAPoolThatHasBeenReadIsListed() throws IOException {
        run("units", "apply", listing("u1,south,m1,cloud,5,5,10,Ada,active,0,,false,0,0,,\n"));
        run("units", "apply", listing("u2,north,m1,cloud,5,5,10,Ada,active,0,,false,0,0,,\n"));
        var listed = new ArrayList<UnitJson>();
        try (var client = new NodeClient(URI.create("http://127.0.0.1:" + server.port()), null)) {
            Slots.forEach(client, List.of("north", "south"), Map.of(), slot -> {
                if (listed.isEmpty()) {
                    run("units", "move", "u1", "--to", "north");
                    while (!run("units", "show", "u1").contains("true")) {
                        LockSupport.parkNanos(20_000_000);
                    }
                }
                listed.add(slot);
            });
        }

        assertThat(listed)
                .filteredOn(slot -> slot.unit().equals("u1") && !slot.superseded())
                .extracting(UnitJson::pool)
                .containsExactly("north");
    }

    /** As in a restore, where the fleet is the backup's and the listing today's. */
    @Test
    void itBringsTodaysOwnersToAnOlderFleet() throws IOException {
        String older = """
                u1,north,m1,cloud,5,5,10,Ada,active,0,,false,0,0,,
                u2,north,m1,cloud,5,5,10,Ada,active,1,,false,0,0,,
                u3,north,m1,cloud,5,5,10,Ada,active,2,,false,0,0,,
                """;
        run("units", "apply", listing(older));
        run("units", "apply", file("unit,owner\nu1,(none)\nu2,Carl\nu3,(none)\n"));
        run("units", "apply", file("unit,owner,owner_from\nu2,Bob,2027-02-01T00:00Z\nu3,Bob,2027-02-01T00:00Z\n"));
        String today = run("units", "list");
        now = now.plusSeconds(1);
        run(
                "units",
                "apply",
                file("unit,owner,owner_from\nu1,Ada,NOW\nu2,Ada,NOW\nu3,Ada,NOW\n".replace("NOW", now.toString())));
        now = now.plusSeconds(1);
        assertThat(run("units", "list")).doesNotContain("Bob", "Carl", "(none)");

        assertThat(run("units", "apply", file(today))).endsWith("3 changed\n");
        assertThat(run("units", "list")).isEqualTo(today).doesNotContain("Ada");
    }

    private void enrol() throws IOException {
        run("units", "apply", listing("u1,north,m1,cloud,5,5,10,Ada,active,0,,false,0,0,,\n"));
    }

    private String listing(String rows) throws IOException {
        return file(String.join(",", UnitJson.COLUMNS)
                        .replace(",meter_error_pct,revert_ms,command_delay_ms,reading_every_ms,writes_per_day", "")
                + "\n" + rows);
    }

    private void awaitArrival() throws InterruptedException {
        while (run("units", "list", "north").contains(",south,false")) {
            Thread.sleep(20);
        }
    }
}
