package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tidewell.web.NodeClient;
import tidewell.web.Response;
import tools.jackson.databind.JsonNode;

/** A change that lay in its client's link does not undo a later one. */
@Tag("slow")
class HeldChangeTest extends DeskFixture {
    private NodeClient client;
    private String ticket;

    @BeforeEach
    void connect() {
        client = new NodeClient(URI.create("http://127.0.0.1:" + server.port()), null);
        ticket = client.get(NodeClient.TICKET_ROUTE, JsonNode.class)
                .path("ticket")
                .asString();
    }

    @AfterEach
    void disconnect() {
        client.close();
    }

    @Test
    void itsTicketShowsItsAge() throws IOException {
        assertThat(overtaken(change().header(NodeClient.TICKET_HEADER, ticket))).isEqualTo(503);
        assertThat(run("pools", "list", "--csv")).contains("north,101,");
    }

    /** Its bytes are those of a change that has just been sent. A connection's age is by the real clock. */
    @Test
    void norDoesOneWithNoTicketOnAConnectionThatWasUsedBefore() throws IOException, InterruptedException {
        Thread.sleep(3_000);
        assertThat(overtaken(change())).isEqualTo(503);
        assertThat(run("pools", "list", "--csv")).contains("north,101,");

        assertThat(status(change())).as("the retry").isEqualTo(200);
        assertThat(status(change())).as("the next change").isEqualTo(200);
    }

    @Test
    void norDoesOneThatIsReadAfterAStallThoughTheKernelCallsItNew() throws IOException {
        stalledMillis = 3_000;

        assertThat(overtaken(change())).isEqualTo(503);
        assertThat(run("pools", "list", "--csv")).contains("north,101,");
    }

    @Test
    void onlyThisProcesssTicketsAreTaken() throws IOException {
        assertThat(status(change().header(NodeClient.TICKET_HEADER, "0123456789abcdef-0")))
                .isEqualTo(503);
        assertThat(status(change().header(NodeClient.TICKET_HEADER, "soon"))).isEqualTo(400);
        assertThat(run("pools", "list", "--csv")).contains("north,1000,");

        assertThat(status(change().header(NodeClient.TICKET_HEADER, ticket))).isEqualTo(200);
    }

    private int overtaken(HttpRequest.Builder held) throws IOException {
        now = now.plus(Duration.ofHours(1));
        assertThat(run("pools", "set", "north", "sold_kw=101")).contains("1 changed");
        return status(held);
    }

    private HttpRequest.Builder change() {
        return client.request("/v1/pools")
                .header("Content-Type", Response.CSV)
                .POST(BodyPublishers.ofString("pool,sold_kw\nnorth,901\n"));
    }

    private int status(HttpRequest.Builder request) throws IOException {
        var response = client.send(request.build());
        response.body().close();
        return response.statusCode();
    }
}
