package tidewell.gateway;

import static com.github.tomakehurst.wiremock.client.WireMock.aResponse;
import static com.github.tomakehurst.wiremock.client.WireMock.okJson;
import static com.github.tomakehurst.wiremock.core.WireMockConfiguration.options;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.tomakehurst.wiremock.WireMockServer;
import com.github.tomakehurst.wiremock.client.ResponseDefinitionBuilder;
import com.github.tomakehurst.wiremock.client.WireMock;
import com.github.tomakehurst.wiremock.extension.ResponseDefinitionTransformerV2;
import com.github.tomakehurst.wiremock.http.Request;
import com.github.tomakehurst.wiremock.http.ResponseDefinition;
import com.github.tomakehurst.wiremock.stubbing.ServeEvent;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.simulator.conformance.ConformanceCommand;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The gateway as a process, with its tokens from mock-oauth2-server and one battery behind WireMock. */
@Tag("slow")
class ConformanceTest {
    public static void main(String[] args) {
        System.exit(new CommandLine(new GatewayCommand()).execute(args));
    }

    /** Each answer takes 2 s, and a write arrives at any time within 3 s. Tokens end long before they say, and the first page is empty. */
    private static final class Cloud implements ResponseDefinitionTransformerV2 {
        private static final long TOKEN_MILLIS = 25_000;
        private static final int REQUESTS_PER_429 = 25;

        final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        final Set<Integer> statuses = new HashSet<>();
        private final Map<String, Long> firstUseMillis = new HashMap<>();
        private final Random chance = new Random(1);
        private double watts;
        private long untilMillis;
        private int requests;

        @Override
        public String getName() {
            return "cloud";
        }

        @Override
        public synchronized ResponseDefinition transform(ServeEvent event) {
            ResponseDefinition response = answer(event.getRequest()).build();
            statuses.add(response.getStatus());
            return response;
        }

        private ResponseDefinitionBuilder answer(Request request) {
            String token = request.getHeader("Authorization");
            if (!token.startsWith("Bearer ey")
                    || now() - firstUseMillis.computeIfAbsent(token, _ -> now()) > TOKEN_MILLIS) {
                return aResponse().withStatus(401);
            } else if (++requests % REQUESTS_PER_429 == 0) {
                return aResponse().withStatus(429).withHeader("Retry-After", "1");
            } else if (request.getUrl().equals("/v1/commands")) {
                JsonNode command =
                        JsonMapper.shared().readTree(request.getBody()).at("/commands/0");
                var _ = timer.schedule(() -> apply(command), chance.nextInt(2_900), TimeUnit.MILLISECONDS);
                return okJson("{}").withFixedDelay(2_000);
            } else if (request.getUrl().endsWith("cursor=")) {
                return okJson("{\"data\": [], \"next\": \"2\"}");
            }
            double kw = (chance.nextInt(5) - watts()) / 1_000;
            return okJson("{\"data\": [{\"id\": \"b1\", \"online\": true, \"soc\": 0.5, \"kw\": " + kw + "}]}")
                    .withFixedDelay(2_000);
        }

        private synchronized void apply(JsonNode command) {
            watts = -1_000 * command.path("kw").asDouble(0);
            untilMillis = now() + 1_000L * command.path("seconds").asInt(0);
        }

        synchronized double watts() {
            return now() < untilMillis ? watts : 0;
        }

        private static long now() {
            return System.nanoTime() / 1_000_000;
        }
    }

    @Test
    void itKeepsEveryRuleBehindASlowAndUnrulyApi(@TempDir Path folder) throws IOException {
        var cloud = new Cloud();
        var api = new WireMockServer(
                options().bindAddress("127.0.0.1").dynamicPort().extensions(cloud));
        var tokens = new MockOAuth2Server();
        api.start();
        tokens.start(InetAddress.getLoopbackAddress(), 0);
        try {
            api.stubFor(WireMock.any(WireMock.anyUrl()));
            World.maker(
                    folder,
                    "http://127.0.0.1:7500/token",
                    tokens.tokenEndpointUrl("maker").toString(),
                    "7500",
                    Integer.toString(api.port()),
                    "delay_ms: 500",
                    "delay_ms: 3000");
            Files.writeString(folder.resolve("client-secret.txt"), "word");
            Files.writeString(
                    folder.resolve("batteries.csv"), "unit,pool,discharge_kw,charge_kw,id\ngarage,p01,5,5,b1\n");
            Path power = folder.resolve("power");
            var _ = cloud.timer.scheduleWithFixedDelay(
                    () -> publish(cloud.watts(), power), 0, 100, TimeUnit.MILLISECONDS);
            var output = new StringWriter();

            int status = new CommandLine(new ConformanceCommand())
                    .setOut(new PrintWriter(output))
                    .execute(
                            "--power=" + power,
                            "--",
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            ConformanceTest.class.getName(),
                            folder.resolve("maker.yaml").toString(),
                            "--nodes={node}",
                            "--journal={dir}");

            assertThat(output.toString()).containsPattern("All \\d+ rules kept").contains("kept      revert");
            assertThat(status).isZero();
            assertThat(cloud.statuses).contains(401, 429);
        } finally {
            cloud.timer.shutdownNow();
            tokens.shutdown();
            api.stop();
        }
    }

    private static void publish(double watts, Path file) {
        try {
            Files.move(
                    Files.writeString(Path.of(file + ".new"), Double.toString(watts)),
                    file,
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
