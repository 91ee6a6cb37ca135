package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tidewell.web.NodeClient;
import tidewell.web.Response;

/** The desk shows a change that is stored, and that its pool has not taken. */
class PendingChangeTest extends DeskFixture {
    @Test
    @Timeout(60)
    void inEveryListing() throws Exception {
        run(
                "units",
                "enrol",
                "u1",
                "pool=north",
                "maker=m",
                "link=cloud",
                "discharge_kw=5",
                "charge_kw=5",
                "capacity_kwh=10");

        cluster.stall("north");

        assertThat(post("/v1/units", "unit,owner\nu1,Buyer\n")).isEqualTo(503);
        assertThat(post("/v1/pools", "pool,keep_target_ms\nnorth,9000\n")).isEqualTo(503);

        assertThat(run("units", "show", "u1")).containsPattern("Buyer .* pending");
        assertThat(run("units", "list")).contains("pending: 1 changes of owner");
        assertThat(run("pools", "list")).containsPattern("north .* keep_target_ms");
    }

    private int post(String route, String table) throws IOException {
        try (var client = new NodeClient(URI.create("http://127.0.0.1:" + server.port()), null)) {
            var response = client.send(client.request(route)
                    .header("Content-Type", Response.CSV)
                    .POST(BodyPublishers.ofString(table))
                    .build());
            response.body().close();
            return response.statusCode();
        }
    }
}
