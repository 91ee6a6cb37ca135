package tidewell.settlement.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.input.Subcommand;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell checkpoint}. */
@Command(name = "checkpoint", description = "Seal a pool's record up to now, and print its signed checkpoint.")
public final class CheckpointCommand implements Subcommand, Callable<Integer> {
    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String pool;

    @Option(names = "--out", paramLabel = "FILE", description = "Where to write (default: standard output).")
    private @Nullable Path out;

    @Mixin
    private NodeOptions node;

    @Override
    public Integer call() throws IOException {
        try (NodeClient client = node.client()) {
            String text = new RemotePool(client, pool).seal().text();
            Outputs.file(out, stream -> stream.write(text.getBytes(US_ASCII)));
        }
        return 0;
    }
}
