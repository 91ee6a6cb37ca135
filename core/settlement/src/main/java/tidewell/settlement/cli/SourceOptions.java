package tidewell.settlement.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.input.InputException;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.HttpException;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** Where a command reads a pool's record: from a node, or from segments on this machine. */
final class SourceOptions {
    @Option(names = "--pool", required = true, paramLabel = "NAME", description = "The pool.")
    private String pool;

    @Option(
            names = "--archive",
            paramLabel = "DIR",
            description = "Read a backup, or a node's archive folder, and ask no node.")
    private @Nullable Path archive;

    @Mixin
    private NodeOptions node;

    String pool() {
        return RemotePool.checked(pool);
    }

    void write(Document document, Question question, OutputStream out) throws IOException {
        if (archive == null) {
            try (NodeClient client = node.client()) {
                String path = document.path()
                        .replace("{epoch}", document == Document.EPOCH ? Long.toString(question.epoch()) : "");
                new RemotePool(client, pool).copy(path, question, out);
            }
            return;
        }
        try {
            document.write(StoredRecord.open(folder(archive), question), question, out);
        } catch (DamageException | HttpException problem) {
            throw new InputException(archive.resolve(pool) + ": " + problem.getMessage(), problem);
        }
    }

    /** The number of the newest segment, after a node has sealed all that it has. */
    long seal() throws IOException {
        if (archive != null) {
            return Chain.in(folder(archive)).head().number();
        }
        try (NodeClient client = node.client()) {
            return new RemotePool(client, pool).seal().segments();
        }
    }

    private SegmentFolder folder(Path folder) {
        if (!Files.isDirectory(folder.resolve(pool()))) {
            throw new InputException(folder + " has no folder " + pool
                    + ": name a backup, or the archive folder of a node that replicates this pool");
        }
        return new SegmentFolder(folder.resolve(pool));
    }
}
