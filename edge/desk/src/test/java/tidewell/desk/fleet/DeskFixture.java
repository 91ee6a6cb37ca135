package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import tidewell.catalog.Cluster;
import tidewell.catalog.wire.Founding;
import tidewell.common.InputException;
import tidewell.desk.offer.PastConditions;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.WebServer;

/** The desk's commands, over HTTP, against a node that is not in the catalog's group. It has the pools north and south. */
abstract class DeskFixture {
    static final String SERIES_HEADER =
            "time,firm_up_kw,firm_down_kw,in_time_up_kw,in_time_down_kw,lasting_up_kw,lasting_down_kw\n";

    @TempDir
    Path root;

    Cluster cluster;
    WebServer server;
    int exitCode;
    volatile boolean stopped;
    volatile long stalledMillis;
    volatile boolean asked;
    volatile String series = SERIES_HEADER;
    volatile PastConditions conditions = PastConditions.NONE;
    volatile Offers offers = new Offers(Map.of());
    volatile Instant now = Instant.parse("2027-01-05T09:05:00Z");

    private final Clock clock = new Clock() {
        @Override
        public long nowMillis() {
            return now.toEpochMilli();
        }

        @Override
        public long wallMicros() {
            return now.toEpochMilli() * 1_000;
        }
    };
    private Thread time;

    @BeforeEach
    void start() throws IOException {
        cluster = new Cluster(root, 4, 1);
        var router = new Router();
        CatalogApi.mount(
                router,
                cluster.node(3).catalog(),
                clock,
                _ -> stalledMillis,
                new DeskTime(clock, CompletableFuture.completedFuture(true)),
                (_, _) -> new CatalogApi.Duties.Duty(stopped, asked),
                () -> offers);
        router.get(
                "/v1/pools/{pool}/series.csv",
                Access.READ,
                List.of("from", "to", "step"),
                _ -> Response.text(Response.CSV, series));
        router.get(
                "/v1/pools/{pool}/" + PastConditions.ROUTE,
                Access.READ,
                List.of("from"),
                _ -> Response.json(conditions));
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)
                .serve(router);
        time = Thread.ofPlatform().start(() -> {
            while (!Thread.interrupted()) {
                cluster.run(20);
                LockSupport.parkNanos(1_000_000);
            }
        });
        run("pools", "apply", file("pool,sold_kw\nnorth,1000\nsouth,500\n"));
        awaitFounding();
    }

    /** From then on a change is confirmed only once its pool has it, and is never listed as pending afterwards. */
    private void awaitFounding() {
        while (cluster.node(3).catalog().directory().poolRows().stream()
                .anyMatch(pool -> pool.getFounding() != Founding.FOUNDED)) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        server.close();
        time.interrupt();
        time.join();
    }

    String file(String text) throws IOException {
        return Files.writeString(root.resolve("table.csv"), text).toString();
    }

    /** What it prints, or its refusal. */
    String run(String... words) {
        var out = new StringWriter();
        var command = new CommandLine(CommandSpec.create())
                .addSubcommand(new PoolsCommand())
                .addSubcommand(new UnitsCommand())
                .addSubcommand(new NodesCommand())
                .addSubcommand(new ScheduleCommand())
                .addSubcommand(new OfferCommand())
                .addSubcommand(new LimitsCommand());
        command.setOut(new PrintWriter(out))
                .setErr(new PrintWriter(out))
                .setExecutionExceptionHandler((problem, _, _) -> {
                    assertThat(problem).isInstanceOf(InputException.class);
                    out.append("refused: ").append(problem.getMessage());
                    return 2;
                });
        exitCode = command.execute(Stream.concat(Stream.of(words), Stream.of("--node", "127.0.0.1:" + server.port()))
                .toArray(String[]::new));
        return out.toString();
    }
}
