package tidewell.node.oncall;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.Catalog;
import tidewell.catalog.directory.NodeAddress;
import tidewell.common.CheckedLines;
import tidewell.common.InputException;
import tidewell.desk.record.cli.BackupReport;
import tidewell.node.peer.Calls;
import tidewell.protocol.Clock;
import tidewell.web.Access;
import tidewell.web.Request;
import tidewell.web.Response;
import tidewell.web.Router;

/**
 * When the newest backup was taken, and the newest that was copied off site. Every node that runs is told, and keeps it in a
 * file of its own. One that was away or has lost the file shows an older time, so no fault makes a backup seem newer.
 */
public final class BackupTimes {
    private static final String FILE = "backups.txt";
    private static final List<String> COPIES = List.of(BackupReport.LOCAL, BackupReport.OFF_SITE);
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Logger LOG = LoggerFactory.getLogger(BackupTimes.class);

    private static final Calls.Kind<BackupReport, Boolean> NOTE =
            new Calls.Kind<>("backup", BackupReport.class, Boolean.class);

    private final Path file;
    private final Catalog catalog;
    private final Calls calls;
    private final Clock clock;
    private final Map<String, Long> takenMicros = new TreeMap<>();

    public BackupTimes(Path data, Catalog catalog, Calls calls, Clock clock) {
        file = data.resolve(FILE);
        this.catalog = catalog;
        this.calls = calls;
        this.clock = clock;
        try {
            if (Files.exists(file)) {
                for (String line : CheckedLines.of(Files.readAllBytes(file)).sound()) {
                    String[] cells = line.split(" ", -1);
                    takenMicros.put(cells[0], Long.valueOf(cells[1]));
                }
            }
        } catch (IOException problem) {
            LOG.warn("{} cannot be read, so this node knows of no backup: {}", file, problem.toString());
        }
        calls.answer(NOTE, this::noteHere);
    }

    public void mount(Router router) {
        router.post(BackupReport.ROUTE, Access.REPORT_BACKUP, this::noteEverywhere);
    }

    /** For each copy. It is infinite if this node has heard of none. */
    synchronized Map<String, Double> agesInSeconds() {
        var ages = new TreeMap<String, Double>();
        for (String copy : COPIES) {
            Long taken = takenMicros.get(copy);
            ages.put(copy, taken == null ? Double.POSITIVE_INFINITY : Math.max(0, clock.wallMicros() - taken) / 1e6);
        }
        return ages;
    }

    private Response noteEverywhere(Request request) throws IOException {
        BackupReport asked = request.json(BackupReport.class);
        if (asked.copy() == null || !COPIES.contains(asked.copy())) {
            throw new InputException("field copy must be " + String.join(" or ", COPIES));
        }
        // A time to come would silence the alert until then.
        var report = new BackupReport(asked.copy(), Math.clamp(asked.takenUs(), 0, clock.wallMicros()));
        var answers = new TreeMap<Integer, CompletableFuture<Boolean>>();
        for (NodeAddress node : catalog.directory().nodes()) {
            answers.put(
                    node.id(),
                    node.id() == calls.self() ? noteHere(report) : calls.ask(node.id(), NOTE, report, PATIENCE));
        }
        answers.values().removeIf(answer -> answer.exceptionally(_ -> false).join());
        return Response.json(Map.of("not_on", answers.keySet()));
    }

    private CompletableFuture<Boolean> noteHere(BackupReport report) {
        return CompletableFuture.supplyAsync(() -> store(report), Thread::startVirtualThread);
    }

    private synchronized boolean store(BackupReport report) {
        takenMicros.merge(report.copy(), report.takenUs(), Math::max);
        try {
            CheckedLines.write(
                    file,
                    takenMicros.entrySet().stream()
                            .map(copy -> copy.getKey() + " " + copy.getValue())
                            .toList());
            return true;
        } catch (IOException problem) {
            LOG.warn("{} cannot be written: {}", file, problem.toString());
            return false;
        }
    }
}
