package tidewell.desk.record.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidewell.web.NodeOptions;

/** Where a command reads a pool's record: from a node, or from segments on this machine. */
final class SourceOptions {
    @Option(
            names = "--archive",
            paramLabel = "DIR",
            description = "Read a backup, or a node's archive folder, and ask no node.")
    private @Nullable Path archive;

    @Mixin
    private NodeOptions node;

    RecordSource open() {
        return archive == null
                ? new RecordSource.Cluster(node.client().givingUpOnce())
                : new RecordSource.Folder(archive);
    }
}
