package tidewell.checker;

import static tidewell.checker.HistoryFile.UNITS_PER_BATCH;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tidewell.common.Folders;

/**
 * Boils the large tables in a folder down to a {@link Summary}. Files are read side by side into packed rows, and then
 * batches of units are checked side by side. A history that would not fit in memory is read in several passes, each of
 * which keeps a share of the batches.
 */
final class Summariser {
    private static final String TRACES = "traces";
    private static final int MAX_THREADS = 16;
    /** Upper estimates of the memory that one stored byte takes once it is packed. */
    private static final double MEMORY_PER_PLAIN_BYTE = 0.5;

    private static final double MEMORY_PER_GZIP_BYTE = 2.5;

    private final Drill drill;
    private final Path history;
    private final IntPredicate held;
    private final ExecutorService workers;
    private final Summary total = new Summary();

    private Summariser(Drill drill, Path history, IntPredicate held, ExecutorService workers) {
        this.drill = drill;
        this.history = history;
        this.held = held;
        this.workers = workers;
    }

    /** {@code held} tells, by its number, whether a unit's rows belong in this folder. */
    static Summary summarise(Drill drill, Path history, IntPredicate held, long memoryBytes) {
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
        try (ExecutorService workers = Executors.newFixedThreadPool(threads)) {
            return new Summariser(drill, history, held, workers).run(memoryBytes);
        }
    }

    private Summary run(long memoryBytes) {
        List<CompletableFuture<HistoryFile>> series = new ArrayList<>(start("power", HistoryFile::readPower));
        series.addAll(start(TRACES, HistoryFile::readTraces));
        if (!drill.scenario.limits().isEmpty()) {
            series.addAll(start("areas", HistoryFile::readAreas));
            if (tables("areas").size() < tables("power").size()) {
                total.findings.doubt("files", "areas/ has fewer files than power/");
            }
        }
        int passes = Math.clamp((long) Math.ceil(packedBytes() / (double) memoryBytes), 1, batchCount());
        for (int pass = 0; pass < passes; pass++) {
            int share = pass;
            checkUnits(batch -> batch % passes == share, pass == 0);
        }
        series.forEach(file -> total.add(file.join().summary));
        return total;
    }

    private void checkUnits(IntPredicate wanted, boolean firstPass) {
        List<CompletableFuture<HistoryFile>> reading = new ArrayList<>();
        for (UnitTable table : UnitTable.values()) {
            reading.addAll(start(table.folder, file -> file.readUnits(table, held, wanted)));
        }
        List<HistoryFile> files = reading.stream().map(CompletableFuture::join).toList();
        Summary read = new Summary();
        files.forEach(file -> read.add(file.summary));
        drill.scenario.pools().forEach(pool -> read.pool(pool.name()));
        if (firstPass) {
            total.add(read);
        }
        // Each batch is added as soon as those before it are, which frees it and keeps the examples in order.
        CompletableFuture<Void> added = CompletableFuture.completedFuture(null);
        for (int batch : IntStream.range(0, batchCount()).filter(wanted).toArray()) {
            added = added.thenAcceptBoth(
                    CompletableFuture.supplyAsync(() -> checkBatch(batch, files, read), workers),
                    (_, found) -> total.add(found));
        }
        added.join();
    }

    /** {@code read} already has every pool, so threads only look things up in it. */
    private Summary checkBatch(int batch, List<HistoryFile> files, Summary read) {
        List<UnitHistory> histories = IntStream.range(
                        batch * UNITS_PER_BATCH, Math.min((batch + 1) * UNITS_PER_BATCH, drill.units.size()))
                .mapToObj(number -> new UnitHistory(number, drill.units.get(number)))
                .toList();
        files.forEach(file -> file.unpack(batch, histories));
        Summary found = new Summary();
        for (UnitHistory unit : histories) {
            if (held.test(unit.number())) {
                new UnitCheck(drill, unit, read.pool(unit.pool()), found).run();
                SettlementCheck.check(unit, found);
            }
        }
        return found;
    }

    private List<CompletableFuture<HistoryFile>> start(String folder, Function<HistoryFile, HistoryFile> read) {
        List<Path> paths = tables(folder);
        if (paths.isEmpty() && !folder.equals(TRACES) && !folder.equals(UnitTable.INTERRUPTED.folder)) {
            total.findings.doubt("files", folder + "/ has no files");
        }
        return paths.stream()
                .map(path -> CompletableFuture.supplyAsync(() -> read.apply(new HistoryFile(drill, path)), workers))
                .toList();
    }

    private double packedBytes() {
        double bytes = 0;
        for (UnitTable table : UnitTable.values()) {
            for (Path path : tables(table.folder)) {
                bytes += (double) path.toFile().length()
                        * (path.toString().endsWith(".gz") ? MEMORY_PER_GZIP_BYTE : MEMORY_PER_PLAIN_BYTE);
            }
        }
        return bytes;
    }

    private List<Path> tables(String folder) {
        return Folders.list(history.resolve(folder), ".csv", ".csv.gz");
    }

    private int batchCount() {
        return Math.ceilDiv(drill.units.size(), UNITS_PER_BATCH);
    }
}
