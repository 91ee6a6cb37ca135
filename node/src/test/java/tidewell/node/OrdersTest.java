package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.desk.fleet.PoolsCommand;
import tidewell.desk.record.cli.BackupCommand;
import tidewell.desk.record.cli.PrequalifyCommand;
import tidewell.desk.record.cli.RestoreCommand;

/** The control room's commands, against a real node. */
@Timeout(120)
@Tag("slow")
class OrdersTest extends BackupFixture {
    @BeforeEach
    void enrol() throws Exception {
        apply("pools", "pool,sold_kw,offtake_positive\na,100,true\n");
        apply("units", UNITS + units("a", 0, 2));
        target("a");
    }

    @Test
    void aStopShowsEverywhereAndOutlivesARestore() throws Exception {
        assertThat(succeed(
                        new PoolsCommand(),
                        "manual",
                        "a",
                        "--kw",
                        "-12.5",
                        "--until",
                        "1h30m",
                        "--reason",
                        "by telephone"))
                .contains("manual at -12.5 kW");
        succeed(new PoolsCommand(), "stop", "a", "--reason", "smoke, in hall 2");

        backUpLoseEverythingAndRestore();

        assertThat(cluster.finalStatus(0, "a", "{\"seq\":2,\"target_kw\":5}")).isEqualTo(423);
        Eventually.holds(
                "the overview says so", () -> read("/v1/overview").contains("the pool is stopped, by an order"));
        assertThat(succeed(new PoolsCommand(), "order", "a"))
                .contains("is stopped", "a local client", "smoke, in hall 2");
        succeed(new PoolsCommand(), "resume", "a");
        target("a");
        assertThat(read("/v1/pools/a/changes.csv").lines().filter(line -> line.contains(",order,")))
                .satisfiesExactly(
                        line -> assertThat(line)
                                .contains(",under its operator,", "on manual at -12.5 kW until", "by telephone"),
                        line -> assertThat(line).contains(",stopped,\"smoke, in hall 2\","),
                        line -> assertThat(line).contains(",stopped,under its operator,,"));
    }

    @Test
    void oneCommandStopsAllPoolsAndItsEndLeavesAnEarlierStopStanding() throws Exception {
        apply("pools", "pool,sold_kw\nb,100\nc,100\n");
        succeed(new PoolsCommand(), "manual", "b", "--kw", "5", "--until", "1h", "--reason", "by telephone");
        succeed(new PoolsCommand(), "stop", "c", "--reason", "fire");

        assertThat(succeed(new PoolsCommand(), "stop", "--all", "--reason", "blackout"))
                .contains("2 of 3 pools were stopped.", "pool c stays stopped");

        for (String pool : List.of("a", "b", "c")) {
            assertThat(cluster.finalStatus(0, pool, "{\"seq\":9,\"target_kw\":5}"))
                    .isEqualTo(423);
        }
        assertThat(succeed(new PoolsCommand(), "order", "b")).contains("all pools: blackout");
        assertThat(succeed(new PoolsCommand(), "resume", "--all")).contains("2 of 3 pools were resumed.", "fire");
        assertThat(succeed(new PoolsCommand(), "order", "a")).contains("under its operator");
        assertThat(succeed(new PoolsCommand(), "order", "c")).contains("is stopped");
        assertThat(fail(new PoolsCommand(), "stop")).contains("name the pool, or give --all");
        assertThat(fail(new PoolsCommand(), "stop", "a", "--all")).contains("one or the other");
    }

    @Test
    void aManualTargetComesBackFromABackupAsAStop() throws Exception {
        succeed(new PoolsCommand(), "manual", "a", "--kw", "61.5", "--until", "1h", "--reason", "by telephone");
        succeed(new BackupCommand(), backup());
        succeed(new PoolsCommand(), "stop", "a", "--reason", "fire");
        loseEverything();
        Instant lost = Instant.now();

        String said = succeed(new RestoreCommand(), backup());

        Eventually.holds(
                "it is stopped", () -> succeed(new PoolsCommand(), "order", "a").contains("is stopped"));
        assertThat(said).contains("was on manual at 61.5 kW", "comes back stopped", "pools resume a");
        assertThat(read("/v1/pools/a/revisions.csv?from=" + lost)
                        .lines()
                        .skip(1)
                        .map(row -> row.split(",", -1)[4]))
                .as("target_kw")
                .containsOnly("0");
        succeed(new PoolsCommand(), "resume", "a");
        target("a");
    }

    @Test
    void aStoppedPoolBeginsNoTest() throws Exception {
        apply("units", UNITS.strip() + ",group\nnew,a,acme,cloud,10,10,20,first\n");
        Object[] test = {
            "--pool",
            "a",
            "--group",
            "first",
            "--kw",
            1,
            "--profile",
            "pjm",
            "--out",
            folder.resolve("report"),
            "--dry-run"
        };

        succeed(new PoolsCommand(), "stop", "a");
        assertThat(fail(new PrequalifyCommand(), test)).contains("pool a is stopped");

        succeed(new PoolsCommand(), "resume", "a");
        assertThat(succeed(new PrequalifyCommand(), test)).contains("test 1 units of a");
    }

    @Test
    void aMistakeIsRefusedAndChangesNothing() throws Exception {
        for (String body : List.of(
                "'action':'stop'",
                "'action':'halt','after':0",
                "'action':'stop','after':0,'until':'2030-01-01T00:00Z'",
                "'action':'stop','after':0,'reason':'two\\nlines'",
                "'action':'manual','after':0,'kw':5,'until':'2030-01-01T00:00Z'",
                "'action':'manual','after':0,'kw':5,'until':'2030-01-01T00:00','reason':'x'",
                "'action':'manual','after':0,'kw':5,'until':'+999999999-01-01T00:00Z','reason':'x'",
                "'action':'manual','after':0,'mw':5,'until':'2030-01-01T00:00Z','reason':'x'")) {
            String json = "{" + body.replace('\'', '"') + "}";
            assertThat(cluster.send(0, "POST", "/v1/pools/a/order", "application/json", json)
                            .statusCode())
                    .as(json)
                    .isEqualTo(400);
        }

        assertThat(succeed(new PoolsCommand(), "order", "a")).contains("is under its operator");
    }
}
