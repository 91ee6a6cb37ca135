package tidewell.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidewell.web.Json;
import tidewell.web.NodeClient;
import tools.jackson.databind.JsonNode;

/** An operator's end of the notice stream. */
final class NoticeListener implements AutoCloseable {
    private final NodeClient client;
    private final BufferedReader lines;
    private String lastId = "";

    NoticeListener(NodeClient client, @Nullable String resumeAfter) throws IOException {
        this(client, "/v1/notices", resumeAfter);
    }

    NoticeListener(NodeClient client, String path, @Nullable String resumeAfter) throws IOException {
        this.client = client;
        var request = client.request(path);
        if (resumeAfter != null) {
            request.header("Last-Event-ID", resumeAfter);
        }
        lines = new BufferedReader(
                new InputStreamReader(client.send(request.build()).body(), UTF_8));
    }

    JsonNode next() throws IOException {
        while (true) {
            String line = Objects.requireNonNull(lines.readLine(), "the stream ended");
            if (line.startsWith("id: ")) {
                lastId = line.substring("id: ".length());
            } else if (line.startsWith("data: ")) {
                return Json.MAPPER.readTree(line.substring("data: ".length()));
            }
        }
    }

    JsonNode until(Predicate<JsonNode> wanted) throws IOException {
        JsonNode notice = next();
        while (!wanted.test(notice)) {
            notice = next();
        }
        return notice;
    }

    String lastId() {
        return lastId;
    }

    @Override
    public void close() {
        client.close();
    }
}
