package tidewell.desk.record.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Subcommand;
import tidewell.protocol.Shards;
import tidewell.settlement.Document;
import tidewell.settlement.proof.AuditFailure;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.Checkpoint;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.segment.Link;
import tidewell.settlement.segment.SegmentFolder;
import tidewell.settlement.segment.StoredSegments;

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

    /** A shard is checked with its pool, whose folder comes first. */
    private final Set<String> checked = new HashSet<>();

    private final Set<String> withoutSegments = new HashSet<>();
    private final List<String> notes = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        var trusted = new ArrayList<Checkpoint>();
        for (Path file : kept) {
            trusted.add(Checkpoint.read(file));
        }
        var unused = new ArrayList<>(trusted);
        var attempts = new Attempts();
        Map<Path, Attempts.Work<List<ChainAudit.Result>>> audits = Map.of();
        try {
            audits = audits(trusted, out);
        } catch (AuditFailure failure) {
            attempts.fail(folder.toString(), String.valueOf(failure.getMessage()));
        }
        audits.forEach((place, audit) -> {
            if (!checked.contains(place.getFileName().toString())) {
                attempts.of(place.toString(), audit)
                        .filter(results -> !results.isEmpty())
                        .ifPresent(results -> {
                            Link head = results.getFirst().head();
                            results.forEach(each -> report(each, out));
                            results.forEach(each -> checked.add(each.head().pool()));
                            reportVouching(head, trusted, out);
                            unused.removeIf(checkpoint -> checkpoint.pool().equals(head.pool()));
                        });
            }
        });
        // A checkpoint of no segments vouches for nothing.
        unused.removeIf(checkpoint -> checkpoint.segments() == 0 && withoutSegments.contains(checkpoint.pool()));
        if (attempts.problems().isEmpty()) {
            unused.forEach(checkpoint -> attempts.fail(folder.toString(), "pool " + checkpoint.pool() + " is missing"));
        }
        notes.forEach(out::println);
        attempts.problems().forEach((place, problem) -> out.println("FAILED " + place + ": " + problem));
        return attempts.problems().isEmpty() ? 0 : 1;
    }

    /** By folder. */
    private Map<Path, Attempts.Work<List<ChainAudit.Result>>> audits(List<Checkpoint> trusted, PrintWriter out)
            throws IOException {
        var audits = new LinkedHashMap<Path, Attempts.Work<List<ChainAudit.Result>>>();
        if (isExport()) {
            audits.put(folder, () -> {
                Manifest manifest = Manifest.read(folder);
                var results = PoolAudit.check(Manifest.evidence(folder), trusted, new ChainAudit.Scope.Excerpt());
                if (!new TableAudit(folder, manifest, spec.commandLine().getErr()).check(trusted, out)) {
                    throw new AuditFailure("nothing is shown to be wrong, but what is UNVOUCHED is not proved");
                }
                return results;
            });
        } else if (Backup.isIn(folder)) {
            Backup.allIn(folder).forEach(pool -> audits.put(pool.folder().path(), () -> check(pool, trusted, out)));
            if (audits.isEmpty()) {
                throw new AuditFailure("the first backup into this folder has not ended: run it again");
            }
        } else {
            Optional<Backup> part = partOfBackup();
            if (part.isPresent()) {
                return Map.of(folder, () -> check(part.get(), trusted, out));
            }
            for (SegmentFolder pool : pools(folder)) {
                audits.put(pool.path(), () -> PoolAudit.check(pool, trusted, new ChainAudit.Scope.Archive()));
            }
        }
        return audits;
    }

    /** It must not pass for anything else because its manifest is gone. */
    private boolean isExport() {
        SegmentFolder evidence = Manifest.evidence(folder);
        return Files.isRegularFile(folder.resolve(Manifest.FILE))
                || Stream.of(Document.values())
                        .anyMatch(table ->
                                Files.isRegularFile(folder.resolve(table.path())) && Files.isDirectory(evidence.path()))
                || Files.exists(evidence.path().resolve(StoredSegments.LINKS));
    }

    private Optional<Backup> partOfBackup() throws IOException {
        Path whole = folder.toAbsolutePath().normalize();
        Path root = whole.getParent();
        return root == null || !Files.exists(root.resolve(BackupList.FILE))
                ? Optional.empty()
                : Backup.allIn(root).stream()
                        .filter(pool -> pool.folder().path().equals(whole))
                        .findAny();
    }

    private List<ChainAudit.Result> check(Backup pool, List<Checkpoint> trusted, PrintWriter out) throws IOException {
        List<ChainAudit.Result> results = pool.checkRecord(trusted);
        pool.fleet();
        pool.checkCopies();
        if (results.isEmpty()) {
            withoutSegments.add(pool.pool());
            out.println("ok pool " + pool.pool() + ": no segments");
        }
        Optional.ofNullable(pool.entry().caveat())
                .ifPresent(caveat -> notes.add("note on pool " + pool.pool() + ": " + caveat));
        return results;
    }

    /** The folder itself, or those in it, if they hold segments or a checkpoint of some. */
    private static List<SegmentFolder> pools(Path folder) throws IOException {
        var pools = new ArrayList<SegmentFolder>();
        if (Files.isDirectory(folder)) {
            try (var paths = Files.walk(folder, 1)) {
                for (Path path : paths.filter(Files::isDirectory).sorted().toList()) {
                    Path checkpoint = path.resolve(Checkpoint.FILE);
                    if (new SegmentFolder(path).numbers().getCount() > 0 || Files.isRegularFile(checkpoint)) {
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
