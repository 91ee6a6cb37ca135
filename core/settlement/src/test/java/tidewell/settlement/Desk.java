package tidewell.settlement;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import tidewell.input.Subcommand;
import tidewell.settlement.http.SettlementRoutes;
import tidewell.web.Access;
import tidewell.web.Response;
import tidewell.web.Router;
import tidewell.web.WebServer;
import tidewell.web.identity.Credentials;

/** An analyst's desk: the real commands, talking over HTTP to one of the replicas. */
final class Desk implements AutoCloseable {
    record Run(int status, String text) {}

    private final Replicas replicas;
    private final WebServer server;

    Desk(Replicas replicas) throws IOException {
        this(replicas, null);
    }

    Desk(Replicas replicas, @Nullable Credentials node) throws IOException {
        this.replicas = replicas;
        var router = new Router();
        SettlementRoutes.mount(router, _ -> replicas.ledger(2));
        router.get(
                "/v1/pools", Access.READ, _ -> Response.json(Map.of("pools", List.of(Map.of("pool", Replicas.POOL)))));
        server = WebServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), node)
                .serve(router);
    }

    static Run offline(Object... arguments) {
        var text = new StringWriter();
        var tidewell = new CommandLine(CommandSpec.create());
        ServiceLoader.load(Subcommand.class).forEach(tidewell::addSubcommand);
        tidewell.setCaseInsensitiveEnumValuesAllowed(true)
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text));
        tidewell.setExecutionExceptionHandler((problem, _, _) -> {
            text.append(problem.toString());
            return 2;
        });
        return new Run(
                tidewell.execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new)),
                text.toString());
    }

    /** Virtual time runs while the command does. */
    Run run(Object... arguments) {
        Object[] all = Arrays.copyOf(arguments, arguments.length + 1);
        all[arguments.length] = "--node=127.0.0.1:" + server.port();
        var run = CompletableFuture.supplyAsync(() -> offline(all), Thread::startVirtualThread);
        while (!run.isDone()) {
            replicas.pass(50);
            LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
        }
        return run.join();
    }

    @Override
    public void close() {
        server.close();
    }
}
