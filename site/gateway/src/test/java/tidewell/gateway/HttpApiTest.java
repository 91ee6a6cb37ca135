package tidewell.gateway;

import static com.github.tomakehurst.wiremock.client.WireMock.aResponse;
import static com.github.tomakehurst.wiremock.client.WireMock.any;
import static com.github.tomakehurst.wiremock.client.WireMock.anyUrl;
import static com.github.tomakehurst.wiremock.client.WireMock.containing;
import static com.github.tomakehurst.wiremock.client.WireMock.okJson;
import static com.github.tomakehurst.wiremock.client.WireMock.post;
import static com.github.tomakehurst.wiremock.core.WireMockConfiguration.options;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.tomakehurst.wiremock.WireMockServer;
import com.github.tomakehurst.wiremock.client.ResponseDefinitionBuilder;
import com.github.tomakehurst.wiremock.http.Fault;
import com.github.tomakehurst.wiremock.verification.LoggedRequest;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.Api.Order;
import tidewell.gateway.api.Api.Page;
import tidewell.gateway.api.Extension;
import tidewell.gateway.api.HttpApi;

@Tag("slow")
class HttpApiTest {
    private static final String SECRET = "s3cret word";
    private static final String TOKEN = "t0ken";

    @TempDir
    Path folder;

    private final WireMockServer cloud =
            new WireMockServer(options().bindAddress("127.0.0.1").dynamicPort());
    private final List<String> complaints = new CopyOnWriteArrayList<>();

    /** Signs with its secret, and streams one reading. */
    public record Signer(Map<String, String> secrets) implements Extension {
        @Override
        public HttpRequest sign(HttpRequest request, String body) {
            if (body.contains("spoilt")) {
                throw new IllegalStateException(secrets.get("key"));
            }
            return HttpRequest.newBuilder(request, (_, _) -> true)
                    .header("X-Signature", secrets.get("key") + request.uri().getPath() + body.length())
                    .build();
        }

        @Override
        public void stream(Consumer<String> items) {
            items.accept("{\"id\": \"b7\", \"online\": true, \"kw\": -2}");
        }
    }

    @BeforeEach
    void start() throws IOException {
        cloud.start();
        Files.writeString(folder.resolve("client-secret.txt"), "\uFEFF" + SECRET + "\r\n");
        answer(okJson("{}"));
    }

    @AfterEach
    void stop() {
        cloud.stop();
        assertThat(complaints).noneMatch(line -> line.contains("s3cret") || line.contains(TOKEN));
    }

    private void answer(ResponseDefinitionBuilder response) {
        cloud.stubFor(any(anyUrl()).willReturn(response));
        cloud.stubFor(
                post("/token").willReturn(okJson("{\"access_token\": \"" + TOKEN + "\", \"expires_in\": \"3600\"}")));
    }

    private HttpApi api(String... changes) throws IOException, InterruptedException {
        String[] all = Stream.concat(
                        Stream.of("7500", Integer.toString(cloud.port()), "delay_ms: 500", "delay_ms: 5000"),
                        Stream.of(changes))
                .toArray(String[]::new);
        var api = new HttpApi(
                World.maker(folder, all), Runnable::run, () -> System.nanoTime() / 1_000_000, complaints::add);
        awaitReady(api);
        return api;
    }

    private void awaitReady(Api api) throws InterruptedException {
        while (!api.isReady() && complaints.isEmpty()) {
            Thread.sleep(10);
        }
    }

    private Answer answerTo(Consumer<Consumer<Answer>> request) {
        var answer = new CompletableFuture<Answer>();
        request.accept(answer::complete);
        assertThat(answer.join().toString()).doesNotContain("s3cret", TOKEN);
        return answer.join();
    }

    private Answer write(Api api, Order... orders) {
        return answerTo(done -> api.write(List.of(orders), Long.MAX_VALUE, done));
    }

    private LoggedRequest last() {
        return cloud.getAllServeEvents().getFirst().getRequest();
    }

    @Test
    void aBatchHasItsTokenItsDurationAndIdsAsTheyAre() throws Exception {
        Api api = api();
        assertThat(last().getHeader("Authorization")).isEqualTo("Basic dGlkZXdlbGw6czNjcmV0JTIwd29yZA==");
        answer(okJson("{\"failed\": [\"b\", {\"id\": 7}]}"));

        Answer answer = write(api, new Order("a\"$1${id}", 1_500, 1_800), new Order("b", -20, -20));

        assertThat(answer).isEqualTo(new Answer.Done(List.of(), Optional.empty(), Set.of("b", "7")));
        assertThat(last().getHeader("Authorization")).isEqualTo("Bearer " + TOKEN);
        assertThat(last().getBodyAsString())
                .isEqualTo("{\"commands\": [{\"id\": \"a\\\"$1${id}\", \"kw\": -1.8, \"seconds\": 15},"
                        + "{\"id\": \"b\", \"kw\": 0.02, \"seconds\": 15}]}");
    }

    @Test
    void aWriteWhoseTimeHasPassedIsNotSent() throws Exception {
        Api api = api();

        assertThat(answerTo(done -> api.write(List.of(new Order("a", 1, 1)), System.nanoTime() / 1_000_000, done)))
                .isInstanceOf(Answer.Wait.class);
        assertThat(last().getUrl()).isEqualTo("/token");
    }

    @Test
    void aPageGivesOnlyWhatItsBatteriesHaveLatelySaid() throws Exception {
        Api api = api("  id: /id", "  id: /id\n  time: /at");
        answer(okJson(
                """
                {"next": "x y&z", "data": [
                  {"id": 1, "online": true, "at": "%s", "kw": "1.5", "soc": 0.25},
                  {"id": 2, "online": true, "at": %d, "kw": null, "soc": 0.5},
                  {"id": 3, "online": false, "at": "%1$s", "kw": 2},
                  {"id": 4, "online": true, "at": "2020-01-01T00:00:00+01:00", "kw": 2},
                  {"id": 5, "online": true, "at": "%1$s", "kw": ""}]}""".formatted(Instant.now().plusSeconds(600), Instant.now().getEpochSecond() + 600)));

        var done = (Answer.Done) answerTo(then -> api.read(Page.first(""), then));
        assertThat(done.readings().stream()
                        .map(each -> each.id() + " " + each.powerWatts() + " " + each.chargePercent()))
                .containsExactly("1 -1500.0 25.0", "2 NaN 50.0", "3 NaN NaN", "4 NaN NaN", "5 NaN NaN");

        answer(okJson("{\"next\": null, \"data\": []}"));
        assertThat(answerTo(then -> api.read(done.next().orElseThrow(), then)))
                .isEqualTo(new Answer.Done(List.of(), Optional.empty(), Set.of()));
        assertThat(last().getUrl()).isEqualTo("/v1/batteries?cursor=x%20y%26z");
    }

    @Test
    void eachKindOfFailureSaysWhetherTheApiMayHaveActed() throws Exception {
        Api api = api();
        var expected = new LinkedHashMap<ResponseDefinitionBuilder, String>();
        expected.put(aResponse().withStatus(429).withHeader("Retry-After", "7"), "Wait[millis=7000");
        expected.put(aResponse().withStatus(429), "Wait[millis=1000");
        expected.put(
                aResponse()
                        .withStatus(503)
                        .withHeader("Date", "Sun, 10 Jan 2027 04:00:00 GMT")
                        .withHeader("Retry-After", "Sun, 10 Jan 2027 04:00:30 GMT"),
                "Wait[millis=30000");
        expected.put(aResponse().withStatus(400).withBody(SECRET), "Refused");
        expected.put(aResponse().withStatus(500).withBody(TOKEN), "Failed");
        expected.put(aResponse().withStatus(307).withHeader("Location", cloud.url("/token")), "Failed");
        expected.put(okJson("{" + TOKEN), "Failed");
        expected.put(aResponse().withFault(Fault.CONNECTION_RESET_BY_PEER), "Failed");
        expected.put(okJson("{\"failed\": []}").withChunkedDribbleDelay(10, 20_000), "Failed[cause=no answer came");
        expected.forEach((response, kind) -> {
            answer(response);
            assertThat(write(api, new Order("a", 0, 0)).toString()).startsWith(kind);
        });
    }

    @Test
    void aTokenThatIsRefusedIsReplacedOnce() throws Exception {
        Api api = api();
        answer(aResponse().withStatus(401));

        assertThat(write(api, new Order("a", 0, 0))).isInstanceOf(Answer.Wait.class);
        awaitReady(api);
        assertThat(cloud.getAllServeEvents())
                .filteredOn(event -> event.getRequest().getUrl().equals("/token"))
                .hasSize(2);
    }

    @Test
    void oneBatteryThatGets401SpendsOneToken() throws Exception {
        Api api = api();
        cloud.stubFor(post("/v1/commands")
                .withRequestBody(containing("gone"))
                .willReturn(aResponse().withStatus(401)));

        for (int round = 0; round < 4; round++) {
            write(api, new Order("gone", 0, 0));
            awaitReady(api);
            assertThat(write(api, new Order("sound", 0, 0))).isInstanceOf(Answer.Done.class);
        }
        assertThat(cloud.getAllServeEvents())
                .filteredOn(event -> event.getRequest().getUrl().equals("/token"))
                .hasSize(2);
    }

    @Test
    void aReleaseThatFindsNothingToDeleteIsTaken() throws Exception {
        Api api = api();
        answer(aResponse().withStatus(404));

        assertThat(write(api, new Order("a", 0, 0))).isInstanceOf(Answer.Done.class);
        assertThat(write(api, new Order("a", 1, 1))).isInstanceOf(Answer.Refused.class);
        assertThat(write(api, new Order("a", 0, 0), new Order("b", 0, 0))).isInstanceOf(Answer.Refused.class);
    }

    @Test
    void usualSpellingsAreReadAndAnyOtherIsLogged() throws Exception {
        Api api = api("  id: /id", "  id: /id\n  time: /at\n  withdrawn: /own");
        String soon = LocalDateTime.now(ZoneOffset.UTC).plusMinutes(10).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
        answer(okJson("""
                {"data": [
                  {"id": 1, "online": 1, "at": "%s+0000", "kw": 1, "soc": 1, "own": 1},
                  {"id": 2, "online": "True", "at": "%s +00", "kw": 1, "soc": null, "own": "false"},
                  {"id": 3, "online": 0, "at": "never", "kw": "-"}]}""".formatted(soon, soon.replace('T', ' '))));
        assertThat(powers(api)).containsExactly("-1000.0 true", "-1000.0 false", "NaN false");
        assertThat(complaints).isEmpty();

        answer(okJson("""
                {"data": [
                  {"id": 1, "online": "ja", "at": "%sZ", "kw": 1},
                  {"id": 2, "online": true, "at": "%1$s", "kw": 1},
                  {"id": 3, "online": true, "at": "%1$s-01:00", "kw": 1},
                  {"id": 4, "online": true, "at": "%1$sZ", "kw": "1,5"},
                  {"id": 5, "online": true, "at": "%1$sZ", "kw": 1, "own": "manual"},
                  {"id": 6, "at": "%1$sZ", "kw": 1}]}""".formatted(soon)));
        assertThat(powers(api)).containsOnly("NaN false");
        assertThat(String.join("\n", complaints))
                .contains("read.online is neither", "read.time is no time", "read.time lies ahead")
                .contains("read.power_w is no number", "read.withdrawn is neither", "read.online is missing");
    }

    private List<String> powers(Api api) {
        return ((Answer.Done) answerTo(then -> api.read(Page.first(""), then)))
                .readings().stream()
                        .map(each -> each.powerWatts() + " " + each.withdrawn())
                        .toList();
    }

    @Test
    void anAnswerIsReadWhateverCharsetItNames() throws Exception {
        Api api = api();
        answer(aResponse()
                .withHeader("Content-Type", "application/json; charset=utf8mb4")
                .withBody("{}".getBytes(StandardCharsets.UTF_8)));

        assertThat(write(api, new Order("a", 1, 1))).isInstanceOf(Answer.Done.class);
    }

    @Test
    void aTokenServerThatQuotesTheSecretReachesNoLog() throws Exception {
        cloud.stubFor(post("/token").willReturn(okJson("{\"error\": " + SECRET)));

        assertThat(api().isReady()).isFalse();
        assertThat(complaints).first().asString().contains("no token", "not JSON");

        Files.writeString(folder.resolve("client-secret.txt"), SECRET + "\nmore");
        assertThatThrownBy(this::api).hasMessageContaining("one line").hasMessageNotContaining("s3cret");
    }

    @Test
    void anExtensionSignsAndStreamsAndEachBatteryMayHaveRequestsOfItsOwn() throws Exception {
        HttpApi api = api(
                "own_control: none",
                "header_files: {X-Key: client-secret.txt}\nextension: {jar: ., class_name: " + Signer.class.getName()
                        + ", secret_files: {key: client-secret.txt}}",
                "/v1/batteries?cursor=${cursor}",
                "/v1/batteries/${id}",
                "  next: /next\n",
                "",
                "path: /v1/commands\n  batch: 1000\n  body: '{\"commands\": ${items}}'\n  item: '{\"id\": ${id}, \"kw\": ${power}",
                "method: put\n  path: /v1/${id}\n  charge_word: in\n  discharge_word: out\n  body: '{\"way\": ${direction}, \"kw\": ${offset_size}");

        write(api, new Order("a/b", -1_500, 100));
        assertThat(List.of(
                        last().getMethod().value(),
                        last().getUrl(),
                        last().getBodyAsString(),
                        last().getHeader("X-Key"),
                        last().getHeader("X-Signature")))
                .containsExactly(
                        "PUT",
                        "/v1/a%2Fb",
                        "{\"way\": \"in\", \"kw\": 1.5, \"seconds\": 15}",
                        SECRET,
                        SECRET + "/v1/a/b39");
        assertThat(write(api, new Order("spoilt", 0, 0))).isInstanceOf(Answer.Failed.class);

        answer(okJson("{\"data\": {\"online\": true, \"kw\": 3}}"));
        assertThat(answerTo(done -> api.read(Page.first("b9"), done)).toString())
                .contains("id=b9, powerWatts=-3000.0");
        var streamed = new CompletableFuture<Api.Reading>();
        api.stream(streamed::complete);
        assertThat(streamed.join().toString()).contains("id=b7, powerWatts=2000.0");
    }
}
