package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingTest extends DeskFixture {
    @ParameterizedTest
    @ValueSource(strings = {"/v1/pools", "/v1/schedule"})
    void aNodeThatCannotReachTheCatalogListsOnlyIfAStaleListWillDo(String route)
            throws IOException, InterruptedException {
        assertThat(status(route)).isEqualTo(200);

        List.of(0, 1, 2).forEach(cluster::kill);

        assertThat(status(route)).isEqualTo(503);
        assertThat(status(route + "?stale=true")).isEqualTo(200);
    }

    private int status(String path) throws IOException, InterruptedException {
        try (var client = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path));
            return client.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
