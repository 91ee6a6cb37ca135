package tidewell.desk.record.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidewell.web.NodeClient;

/** {@code tidewell checkpoint}. */
@Command(name = "checkpoint", description = "Seal a pool's record up to now, and print its signed checkpoint.")
public final class CheckpointCommand extends ClusterCommand {
    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String pool;

    @Option(names = "--out", paramLabel = "FILE", description = "Where to write (default: standard output).")
    private @Nullable Path out;

    @Override
    void run(NodeClient client) throws IOException {
        String text = new RemotePool(client, pool).seal().text();
        Outputs.file(out, stream -> stream.write(text.getBytes(US_ASCII)));
    }
}
