package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.fleet.PoolsCommand;
import tidewell.testkit.Browser;

/** A real node and real agents, as a control room sees them in a browser. */
@Timeout(180)
@Tag("slow")
class DashboardOfRealUnitsTest extends BackupFixture {
    private static final int COUNT = 12;

    private LiveUnits units;
    private long seq;

    @BeforeEach
    void enrol() throws Exception {
        apply("pools", "pool,sold_kw\na,20\n");
        apply("units", UNITS + units("a", 0, COUNT));
        units = new LiveUnits("a", List.of(cluster.mqttPort(0)));
        IntStream.range(0, COUNT).forEach(number -> units.add("a-" + number));
        Eventually.holds("all answer", this::allAnswer);
    }

    @AfterEach
    void leave() throws InterruptedException {
        units.close();
    }

    @Test
    void unitsThatWereAwayAsTheirPoolStoppedAreNotListedForGood() throws Exception {
        steer(40, 3);
        assertThat(units.anyDelivers()).isTrue();
        units.cutOff(true);
        succeed(new PoolsCommand(), "stop", "a");
        // Until the pool is at rest.
        Thread.sleep(30_000);

        units.cutOff(false);

        Eventually.holds(
                "their lost commands show",
                () -> read("/v1/pools/a/troubles").contains("\"trouble\":\"commands_lost\""));
        Eventually.holds("none is listed", () -> page("/#/troubles/a").contains("Every unit answers and follows"));
        // The list is made for each request, and the pool's page rests on a census that can be some seconds old.
        Eventually.holds("nor on the pool's page", () -> !page("/#/pool/a").contains("Commands do not reach it"));
        // Usable power allows for each unit's measured gain, so it can be just under the ratings. A unit has 5 kW.
        assertThat(page("/#/pool/a"))
                .contains("Stopped</b> since 20")
                .containsPattern("Usable now((<[^>]*>)+(59\\.[5-9]|60\\.0) kW){2}");
    }

    /** The alarm stands for only 6 s more, so each page that comes too late is tried after a new shortfall. */
    @Test
    void anOldShortfallsAmountDoesNotStandBesideANewTarget() throws Exception {
        Eventually.holds("the page shows a shortfall that has passed", () -> {
            steer(200, 3);
            steer(-5, 1);
            return page("/").matches("(?s).*alarm\">Short<.*<dd>-5.0 kW<.*<small>over by the estimate, and was.*");
        });
    }

    private void steer(double kilowatts, int periods) throws Exception {
        for (int period = 0; period < periods; period++) {
            cluster.accepted(0, "a", ++seq, kilowatts);
            Thread.sleep(2_000);
        }
    }

    private boolean allAnswer() throws Exception {
        return read("/v1/status").contains("\"answering\":" + COUNT);
    }

    private String page(String path) throws Exception {
        return Browser.page(cluster.address(0).resolve(path).toString(), 2, folder);
    }
}
