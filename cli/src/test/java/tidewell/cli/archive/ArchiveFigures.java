package tidewell.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidewell.common.PoolRow;
import tidewell.protocol.Stamp;
import tidewell.scenario.Scenario;
import tidewell.settlement.Document;
import tidewell.settlement.Question;
import tidewell.settlement.proof.ChainAudit;
import tidewell.settlement.proof.PoolAudit;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Chain;
import tidewell.settlement.segment.SegmentFolder;

/**
 * Makes an archive of a scenario in virtual time, unless the folder exists, and measures it. The arguments are the
 * scenario, of over an hour, and the folder. The command is in journal/decisions/archive-figures.md.
 */
public final class ArchiveFigures {
    private static final int QUERIES = 101;
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final Question DAY = new Question(Map.of("day", "2027-01-15"));

    private ArchiveFigures() {}

    public static void main(String[] arguments) throws IOException {
        Scenario scenario = Scenario.load(Path.of(arguments[0]));
        Path archive = Path.of(arguments[1]);
        List<PoolRow> largestFirst = scenario.pools().stream()
                .sorted(Comparator.comparingLong(PoolRow::soldWatts).reversed())
                .toList();
        if (!Files.exists(archive)) {
            try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
                largestFirst.forEach(pool -> threads.execute(() -> System.out.printf(
                        "%s true %s%n", pool.name(), new VirtualPool(scenario, pool, archive).run())));
            }
        }
        List<Chain> chains = new ArrayList<>();
        for (PoolRow pool : largestFirst) {
            chains.add(Chain.in(new SegmentFolder(archive.resolve(pool.name()))));
        }
        scan(
                "pool statement",
                chains,
                chain -> System.out.printf("%s %s%n", chain.head().pool(), stated(chain)));
        scan("owners' statement", chains, chain -> write(chain, Document.OWNERS, DAY, OutputStream.nullOutputStream()));
        scan(
                "verify",
                chains,
                chain -> PoolAudit.check(
                        new SegmentFolder(archive.resolve(chain.head().pool())),
                        List.of(),
                        new ChainAudit.Scope.Archive()));
        timeQueries(chains.getFirst());
    }

    private static void scan(String name, List<Chain> chains, Scan.Visitor<Chain> work) throws IOException {
        long rows = 0;
        long bytes = 0;
        double seconds = 0;
        double worstRowsPerSecond = Double.MAX_VALUE;
        for (Chain chain : chains) {
            long poolRows = 0;
            for (long number = 1; number <= chain.head().number(); number++) {
                poolRows += chain.link(number).rows();
                var file = new ByteArrayOutputStream();
                chain.open(number).copyTo(file);
                bytes += file.size();
            }
            double poolSeconds = seconds(work, chain);
            worstRowsPerSecond = Math.min(worstRowsPerSecond, (double) poolRows / poolSeconds);
            rows += poolRows;
            seconds += poolSeconds;
        }
        System.out.printf(
                "%s of %,d rows at %.2f bytes: %.1f million rows/s, worst pool %.1f%n",
                name, rows, (double) bytes / rows, (double) rows / seconds / 1e6, worstRowsPerSecond / 1e6);
    }

    /** The energy in a pool's statement. */
    record Stated(
            VirtualPool.Truth delivered,
            VirtualPool.Truth metered,
            double modelledKwh,
            double doubtful,
            Range up,
            Range down) {
        void expectWithinBounds(VirtualPool.Truth truth, double noiseKwh) {
            assertThat(truth.upKwh()).as("up").isBetween(up.low() - noiseKwh, up.high() + noiseKwh);
            assertThat(truth.downKwh()).as("down").isBetween(down.low() - noiseKwh, down.high() + noiseKwh);
        }

        /** They hold the truth, and are at most this share of it apart. */
        void expectBounds(VirtualPool.Truth truth, double widestShare) {
            expectWithinBounds(truth, 0);
            assertThat(up.width() / truth.upKwh()).as("width up").isLessThanOrEqualTo(widestShare);
            assertThat(down.width() / truth.downKwh()).as("width down").isLessThanOrEqualTo(widestShare);
        }
    }

    /** A figure's bounds. */
    record Range(double low, double high) {
        double width() {
            return high - low;
        }
    }

    static Range statedRange(Chain chain, String column) throws IOException {
        return range(lines(chain, Document.STATEMENT), column);
    }

    private static Range range(List<String[]> lines, String column) {
        return new Range(sum(lines, column + "_low"), sum(lines, column + "_high"));
    }

    static Stated stated(Chain chain) throws IOException {
        return stated(lines(chain, Document.STATEMENT));
    }

    static double statedSum(Chain chain, String column) throws IOException {
        return sum(chain, Document.STATEMENT, column);
    }

    static double sum(Chain chain, Document document, String column) throws IOException {
        return sum(lines(chain, document), column);
    }

    static Map<String, Stated> statedByOwner(Chain chain) throws IOException {
        List<String[]> lines = lines(chain, Document.OWNERS);
        int owner = List.of(lines.getFirst()).indexOf("owner");
        var tables = new TreeMap<String, List<String[]>>();
        lines.stream()
                .skip(1)
                .forEach(cells -> tables.computeIfAbsent(cells[owner], _ -> new ArrayList<>(lines.subList(0, 1)))
                        .add(cells));
        return tables.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, table -> stated(table.getValue())));
    }

    private static List<String[]> lines(Chain chain, Document document) throws IOException {
        var out = new ByteArrayOutputStream();
        write(chain, document, DAY, out);
        return out.toString(UTF_8).lines().map(line -> line.split(",", -1)).toList();
    }

    private static Stated stated(List<String[]> lines) {
        return new Stated(
                new VirtualPool.Truth(sum(lines, "delivered_up_kwh"), sum(lines, "delivered_down_kwh")),
                new VirtualPool.Truth(sum(lines, "metered_up_kwh"), sum(lines, "metered_down_kwh")),
                sum(lines, "modelled_kwh"),
                sum(lines, "doubtful_counters"),
                range(lines, "delivered_up_kwh"),
                range(lines, "delivered_down_kwh"));
    }

    private static double sum(List<String[]> lines, String column) {
        int index = List.of(lines.getFirst()).indexOf(column);
        return lines.stream()
                .skip(1)
                .mapToDouble(cells -> Double.parseDouble(cells[index]))
                .sum();
    }

    private static void timeQueries(Chain chain) throws IOException {
        var random = new Random(1);
        var any = new Question(Map.of());
        long epochs = Stamp.epoch(chain.head().throughStamp());
        long lastStartMicros = chain.head().lastMicros() - HOUR_MICROS;
        List<String> names = chain.open(1).names(0).getUnitsList();
        System.out.printf(
                "queries on %s, of %,d units%n",
                chain.head().pool(), chain.open(1).units());
        time("one epoch", chain, Document.EPOCH, () -> any.with("epoch", random.nextLong(epochs) + 1));
        time("one unit's hour", chain, Document.COMMANDS, () -> {
            long fromMicros = random.nextLong(VirtualPool.START_MICROS, lastStartMicros);
            return any.with("from", Times.text(fromMicros))
                    .with("to", Times.text(fromMicros + HOUR_MICROS))
                    .with("unit", names.get(random.nextInt(names.size())));
        });
    }

    private static void time(String name, Chain chain, Document document, Supplier<Question> questions)
            throws IOException {
        double[] millis = new double[QUERIES];
        for (int i = 0; i < QUERIES; i++) {
            millis[i] = 1e3
                    * seconds(
                            question -> write(chain, document, question, OutputStream.nullOutputStream()),
                            questions.get());
        }
        Arrays.sort(millis);
        System.out.printf(
                "%s, ms: median %.0f, 90%% within %.0f, worst %.0f%n",
                name, millis[QUERIES / 2], millis[QUERIES * 9 / 10], millis[QUERIES - 1]);
    }

    private static void write(Chain chain, Document document, Question question, OutputStream out) throws IOException {
        document.write(selection -> new Scan(chain, Optional.empty(), selection), question, out);
    }

    private static <T> double seconds(Scan.Visitor<T> work, T subject) throws IOException {
        long startNanos = System.nanoTime();
        work.visit(subject);
        return (double) (System.nanoTime() - startNanos) / 1e9;
    }
}
