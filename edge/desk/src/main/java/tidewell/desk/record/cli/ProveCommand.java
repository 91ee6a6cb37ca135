package tidewell.desk.record.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.common.InputException;
import tidewell.settlement.Question;
import tidewell.settlement.proof.Checkpoint;
import tidewell.web.NodeClient;

/** {@code tidewell prove}. */
@Command(name = "prove", description = "Prove one unit's rows against a checkpoint, and show no other unit's.")
public final class ProveCommand extends ClusterCommand {
    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The unit's pool.")
    private String pool;

    @Option(names = "--unit", required = true, paramLabel = "NAME", description = "The unit.")
    private String unit;

    @Option(names = "--checkpoint", paramLabel = "FILE", description = "The checkpoint that the owner will check by.")
    private @Nullable Path kept;

    @Option(
            names = "--as-of",
            paramLabel = "SEGMENT",
            description = "In its place, its number of segments (default: a new checkpoint).")
    private @Nullable Long asOf;

    @Option(names = "--out", paramLabel = "FILE", description = "Where to write the JSON (default: standard output).")
    private @Nullable Path out;

    @Mixin
    private PeriodOptions period;

    @Override
    void run(NodeClient client) throws IOException {
        Long segments = kept == null ? asOf : Long.valueOf(segmentsOf(kept));
        Question question =
                period.question().with("unit", unit).with("as_of", segments).with("seal", segments == null);
        Outputs.file(out, stream -> new RemotePool(client, pool).copy("proof.json", question, stream));
    }

    private long segmentsOf(Path file) throws IOException {
        if (asOf != null) {
            throw new InputException("give either --checkpoint or --as-of");
        }
        return Checkpoint.read(file, pool).segments();
    }
}
