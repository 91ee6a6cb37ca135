package tidewell.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class WrongClockAtAStartTest {
    private static final Duration ERROR = Duration.ofDays(2);

    private final Instant hour = Instant.now().truncatedTo(ChronoUnit.HOURS);

    @TempDir
    Path folder;

    @Test
    void aNodeDatesAndListsNothingUntilAnotherClockHasBeenHeard() throws Exception {
        try (var cluster = new TestCluster(folder, 3, null);
                var desk = Executors.newCachedThreadPool()) {
            cluster.start(0, 1, 2);
            loadToday(cluster);
            cluster.stop(0, 1, 2);
            cluster.startAhead(0, ERROR);

            List<Callable<HttpResponse<String>>> requests = List.of(
                    () -> cluster.get(0, "/v1/schedule?stale=true"),
                    () -> cluster.get(0, "/v1/limits?stale=true"),
                    () -> post(cluster, "/v1/schedule", award(96, 5)),
                    () -> post(cluster, "/v1/limits", limit("F8", 96)),
                    () -> post(cluster, "/v1/units", "unit,owner,owner_from\nu1,Bob," + at(5) + "\n"),
                    () -> cluster.send(
                            0, "POST", "/v1/pools/up/test", "application/json", "{\"seconds\":[60],\"kw\":[5]}"));
            for (var answer : desk.invokeAll(requests)) {
                assertThat(answer.get().body()).contains("cannot tell the time");
                assertThat(answer.get().statusCode()).isEqualTo(503);
            }

            cluster.start(1, 2);
            assertThatALaterDayLeavesToday(cluster);
        }
    }

    @Test
    void theOnlyNodeForgetsNothingByItsClock() throws Exception {
        try (var cluster = new TestCluster(folder, 1, null)) {
            cluster.start(0);
            loadToday(cluster);
            cluster.stop(0);
            cluster.startAhead(0, ERROR);
            loadALaterDay(cluster);
            cluster.stop(0);
            cluster.start(0);

            assertThatALaterDayLeavesToday(cluster);
        }
    }

    private void loadToday(TestCluster cluster) throws Exception {
        cluster.enrol(null);
        load(cluster, "/v1/units", "unit,area\nu1,F7\nu2,F8\n");
        load(cluster, "/v1/schedule", award(2, 27));
        load(cluster, "/v1/limits", limit("F7", 2));
    }

    private void loadALaterDay(TestCluster cluster) throws Exception {
        load(cluster, "/v1/schedule", award(96, 5));
        load(cluster, "/v1/limits", limit("F8", 96));
    }

    private void assertThatALaterDayLeavesToday(TestCluster cluster) throws Exception {
        loadALaterDay(cluster);
        assertThat(cluster.get(0, "/v1/schedule?stale=true").body()).contains("\"up_kw\":27", "\"up_kw\":5");
        assertThat(cluster.get(0, "/v1/limits?stale=true").body()).contains("F7", "F8");
    }

    private String award(int fromHour, int kilowatts) {
        return "pool,from,until,up_kw,down_kw\nup,%s,%s,%d.0,1.0\n"
                .formatted(at(fromHour), at(fromHour + 4), kilowatts);
    }

    private String limit(String area, int fromHour) {
        return "area,from,until,max_up_kw\n%s,%s,%s,0\n".formatted(area, at(fromHour), at(fromHour + 4));
    }

    private Instant at(int hours) {
        return hour.plus(Duration.ofHours(hours));
    }

    private static void load(TestCluster cluster, String path, String table) throws Exception {
        Eventually.holds(table, () -> post(cluster, path, table).statusCode() == 200);
    }

    private static HttpResponse<String> post(TestCluster cluster, String path, String table) throws Exception {
        return cluster.send(0, "POST", path, "text/csv", table);
    }
}
