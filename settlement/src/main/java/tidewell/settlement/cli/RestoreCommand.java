package tidewell.settlement.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.input.InputException;
import tidewell.input.Subcommand;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;
import tools.jackson.databind.JsonNode;

/** {@code tidewell restore}. Units are enrolled last, so that none is commanded before its pool's tokens have leapt. */
@Command(name = "restore", description = "Load a backup into a new, running cluster. After a failure, run it again.")
public final class RestoreCommand implements Subcommand, Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The backup's folder.")
    private Path folder;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Map<Path, Long> segments = new LinkedHashMap<>();
        for (Path pool : pools()) {
            segments.put(pool, check(pool));
        }
        try (NodeClient client = node.client()) {
            refuseOtherRecords(client, segments);
            for (var pool : segments.entrySet()) {
                restore(
                        new RemotePool(client, pool.getKey().getFileName().toString()),
                        new SegmentFolder(pool.getKey()),
                        pool.getValue());
            }
        }
        spec.commandLine()
                .getOut()
                .println("Restored. The operator may send targets. Keep the backup until every node is ready.");
        return 0;
    }

    private List<Path> pools() throws IOException {
        List<Path> pools = List.of();
        if (Files.isDirectory(folder)) {
            try (var paths = Files.list(folder)) {
                pools = paths.filter(Files::isDirectory).sorted().toList();
            }
        }
        if (pools.isEmpty()) {
            throw new InputException(folder + " is not a backup: name a folder that `tidewell backup` wrote");
        }
        return pools;
    }

    /** Gives the number of segments. */
    private static long check(Path pool) throws IOException {
        for (String table : List.of(BackupCommand.SETTINGS, BackupCommand.UNITS)) {
            if (!Files.isRegularFile(pool.resolve(table))) {
                throw new InputException(
                        pool.resolve(table) + " is missing: name a folder that `tidewell backup` finished");
            }
        }
        var segments = new SegmentFolder(pool);
        if (segments.numbers().getCount() == 0 && !Files.exists(pool.resolve(Checkpoint.FILE))) {
            return 0;
        }
        try {
            return VerifyCommand.audit(segments, List.of(), false).head().number();
        } catch (AuditFailure failure) {
            throw new InputException(
                    pool + ": " + failure.getMessage() + ". Nothing was restored: use another copy of that file",
                    failure);
        }
    }

    /** An old backup must not undo the settings and the fleet of a cluster that has moved on. */
    private void refuseOtherRecords(NodeClient client, Map<Path, Long> segments) throws IOException {
        for (JsonNode listed : client.get("/v1/pools", JsonNode.class).path("pools")) {
            var pool = new RemotePool(client, listed.path("pool").asString());
            Long count = segments.get(folder.resolve(pool.name()));
            if (count == null) {
                continue;
            }
            Checkpoint now = pool.seal();
            boolean restored = now.segments() == count
                    && count > 0
                    && now.head()
                            .equals(new SegmentFolder(folder.resolve(pool.name()))
                                    .open(count)
                                    .link()
                                    .hash());
            if (now.segments() > 0 && !restored) {
                throw new InputException(
                        "pool " + pool.name()
                                + " has a record of its own on this cluster, so nothing was restored: restore into a new cluster");
            }
        }
    }

    private void restore(RemotePool pool, SegmentFolder backup, long segments) throws IOException {
        NodeClient client = pool.client();
        client.call(
                "POST",
                "/v1/pools",
                "text/csv",
                Files.readAllBytes(backup.path().resolve(BackupCommand.SETTINGS)),
                JsonNode.class);
        if (segments == 0 || pool.checkpoint(RemotePool.EVERYTHING).segments() < segments) {
            var progress = new Progress(spec.commandLine().getErr(), "pool " + pool.name());
            for (long number = 1; number <= segments; number++) {
                client.call(
                        "PUT",
                        pool.path("segments/" + number),
                        "application/octet-stream",
                        Files.readAllBytes(backup.file(number)),
                        JsonNode.class);
                progress.accept((double) number / segments);
            }
            client.post(pool.path("segments/" + segments + "/restore"), Map.of(), JsonNode.class);
        }
        Path units = backup.path().resolve(BackupCommand.UNITS);
        long count = Files.readAllLines(units).size() - 1L;
        if (count > 0) {
            client.call("POST", "/v1/units", "text/csv", Files.readAllBytes(units), JsonNode.class);
        }
        spec.commandLine().getOut().println("pool " + pool.name() + ": " + segments + " segments, " + count + " units");
    }
}
