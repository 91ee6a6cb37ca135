package tidewell.simulator.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;

/** {@code tidewell simulate} on a thread of the test. */
public final class RunningSimulator implements AutoCloseable {
    private final StringWriter output = new StringWriter();
    private final OutputStream input;
    private final CompletableFuture<Integer> exit;

    public RunningSimulator(String... arguments) {
        try {
            Pipe pipe = Pipe.open();
            input = Channels.newOutputStream(pipe.sink());
            var command = new CommandLine(new SimulateCommand(Channels.newInputStream(pipe.source())))
                    .setOut(new PrintWriter(output))
                    .setErr(new PrintWriter(output));
            exit = CompletableFuture.supplyAsync(() -> command.execute(arguments), Thread.ofPlatform()::start);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** A scenario of pools p and q, whose fleet has these rows of unit, pool, maker and link. */
    public static Path scenario(Path folder, Iterable<String> units) throws IOException {
        var fleet = new StringBuilder("unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,sim_drops_per_h\n");
        units.forEach(unit -> fleet.append(unit).append(",5,5,10,0\n"));
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("fleet.csv"), fleet);
        Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw\np,2\nq,2\n");
        Files.writeString(folder.resolve("targets.csv"), "at_s,pool,target_kw\n0,p,1\n");
        return Files.writeString(
                folder.resolve("scenario.yaml"),
                "{nodes: 3, replicas: 3, pools: pools.csv, fleet: fleet.csv, targets: targets.csv}");
    }

    public void tell(String line) throws IOException {
        input.write((line + "\n").getBytes(UTF_8));
    }

    public String output() {
        return output.toString();
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        if (exit.join() != 0) {
            throw new IllegalStateException(output());
        }
    }
}
