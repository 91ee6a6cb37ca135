package tidewell.settlement.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.input.InputException;
import tidewell.input.Subcommand;
import tidewell.protocol.Shards;
import tidewell.settlement.Document;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.FileAudit;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.segment.DamageException;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;

/** {@code tidewell verify}. */
@Command(
        name = "verify",
        description = "Check an archive, backup or export offline, and name the first part that is wrong.")
public final class VerifyCommand implements Subcommand, Callable<Integer> {

    @Parameters(paramLabel = "DIR", description = "An export, a backup, a node's archive folder, or one pool's folder.")
    private Path folder;

    @Option(names = "--checkpoint", paramLabel = "FILE", description = "A checkpoint that you kept. May be repeated.")
    private List<Path> kept = new ArrayList<>();

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        var trusted = new ArrayList<Checkpoint>();
        for (Path file : kept) {
            trusted.add(Checkpoint.read(file));
        }
        boolean export = Files.exists(folder.resolve(Manifest.FILE));
        // A shard is checked with its pool, whose folder comes first.
        var checked = new HashSet<String>();
        var unused = new ArrayList<>(trusted);
        for (SegmentFolder pool : export ? List.of(Manifest.evidence(folder)) : pools(folder)) {
            try {
                if (checked.contains(pool.path().getFileName().toString())) {
                    continue;
                }
                List<ChainAudit.Result> results = PoolAudit.check(pool, trusted, export);
                ChainAudit.Result result = results.getFirst();
                if (export) {
                    checkTables(out);
                }
                for (ChainAudit.Result each : results) {
                    report(each, out);
                    checked.add(each.head().pool());
                }
                reportVouching(result.head(), trusted, out);
                unused.removeIf(
                        checkpoint -> checkpoint.pool().equals(result.head().pool()));
            } catch (AuditFailure | DamageException | InputException failure) {
                out.println("FAILED " + (export ? folder : pool.path()) + ": " + failure.getMessage());
                return 1;
            }
        }
        unused.forEach(checkpoint -> out.println("FAILED " + folder + ": pool " + checkpoint.pool() + " is missing"));
        return unused.isEmpty() ? 0 : 1;
    }

    /** The folder itself, or those in it, if they hold segments or a checkpoint of some. */
    private static List<SegmentFolder> pools(Path folder) throws IOException {
        var pools = new ArrayList<SegmentFolder>();
        if (Files.isDirectory(folder)) {
            try (var paths = Files.walk(folder, 1)) {
                for (Path path : paths.filter(Files::isDirectory).sorted().toList()) {
                    Path checkpoint = path.resolve(Checkpoint.FILE);
                    if (new SegmentFolder(path).numbers().getCount() > 0 || Files.exists(checkpoint)) {
                        pools.add(new SegmentFolder(path));
                    }
                }
            }
        }
        if (pools.isEmpty()) {
            throw new InputException(
                    folder + " holds no segments: name an export, a backup, or a node's archive folder");
        }
        return pools;
    }

    private void checkTables(PrintWriter out) throws IOException {
        Manifest manifest = Manifest.read(folder);
        for (Document document : Document.values()) {
            Path file = folder.resolve(document.path());
            // A table that the manifest leaves out must not pass for a checked one.
            if (manifest.documents().contains(document) || Files.exists(file)) {
                var progress = new Progress(spec.commandLine().getErr(), "checking " + document.path());
                FileAudit.check(file, stream -> manifest.write(folder, document, progress, stream));
                out.println("ok " + document.path() + ": exactly the rows of "
                        + (manifest.question().isEmpty() ? "the whole record" : manifest.question()));
            }
        }
    }

    private static void report(ChainAudit.Result result, PrintWriter out) {
        var head = result.head();
        out.println((Shards.poolOf(head.pool()).equals(head.pool()) ? "ok pool " : "ok shard ") + head.pool()
                + ": segments " + result.first() + " to " + head.number() + ", " + result.rows() + " rows, head "
                + head.hash());
        if (result.stubs() > 0) {
            out.println("   " + result.stubs()
                    + " segments are stubs: their links are checked, and their rows are not here");
        }
        if (result.withheld() > 0) {
            out.println("   " + result.withheld() + " segments leave out the owners: all else in them is checked");
        }
        if (!result.guarantors().isEmpty()) {
            out.println("   the rows of " + result.guarantors().size()
                    + " of those, sealed by 0.3.0 or earlier, rest on the pool's signature at the time of the export");
        }
    }

    private static void reportVouching(Link head, List<Checkpoint> trusted, PrintWriter out) {
        long vouched = trusted.stream()
                .filter(checkpoint -> checkpoint.pool().equals(head.pool()))
                .mapToLong(Checkpoint::segments)
                .max()
                .orElse(0);
        out.println(
                vouched > 0
                        ? "   your checkpoint vouches for the segments up to " + vouched
                        : "   this shows only that the folder agrees with itself: add a --checkpoint that you kept");
    }
}
