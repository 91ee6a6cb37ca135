package tidewell.simulator.live;

import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.agent.Outcome;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.protocol.Stamp;
import tidewell.protocol.unit.DeliveryRecord;
import tidewell.simulator.History;

/**
 * Writes one simulation's history files on a thread of its own. A slow disk slows the caller, and loses no row.
 */
final class HistoryFiles implements History, AutoCloseable {
    private static final int ROWS_PER_BATCH = 4_096;
    private static final int MAX_BATCHES_WAITING = 256;
    private static final List<String> RECORD_COLUMNS =
            columns("unit,pool,epoch,revision,delivered_w,in_force_ms,fall_up_j,fall_down_j");
    private static final Map<Outcome, String> WORDS =
            Arrays.stream(Outcome.values()).collect(Collectors.toMap(outcome -> outcome, Words::of));

    private final TableWriter power;
    private final TableWriter areas;
    private final TableWriter commands;
    private final TableWriter traces;
    private final TableWriter reports;
    private final TableWriter interrupted;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("history").daemon().factory());
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private List<Runnable> batch = new ArrayList<>(ROWS_PER_BATCH);

    HistoryFiles(Path folder, String part) {
        this((table, columns) -> TableWriter.create(folder.resolve(table, "part-" + part + ".csv.gz"), columns));
    }

    private HistoryFiles(BiFunction<String, List<String>, TableWriter> open) {
        power = open.apply("power", columns("t_us,pool,delivered_kw,up_kw,down_kw"));
        areas = open.apply("areas", columns("t_us,area,delivered_kw"));
        commands = open.apply(
                "commands",
                columns("unit,pool,token,epoch,revision,setpoint_w,arrived_us,handled_us,outcome,shard,shard_token"));
        traces = open.apply("traces", columns("t_us,unit,delivered_w,soc_pct"));
        reports = open.apply("reports", RECORD_COLUMNS);
        interrupted = open.apply("interrupted", RECORD_COLUMNS);
    }

    /** Formats its rows, and keeps none. */
    static HistoryFiles discarded() {
        return new HistoryFiles((_, columns) -> new TableWriter(Writer.nullWriter(), columns));
    }

    @Override
    public void power(long atMicros, String pool, double deliveredWatts, double upWatts, double downWatts) {
        add(() -> power.whole(atMicros)
                .text(pool)
                .number(Math.rint(deliveredWatts) / 1000)
                .number(Math.rint(upWatts) / 1000)
                .number(Math.rint(downWatts) / 1000)
                .endRow());
    }

    @Override
    public void areaPower(long atMicros, String area, double deliveredWatts) {
        add(() -> areas.whole(atMicros)
                .text(area)
                .number(Math.rint(deliveredWatts) / 1000)
                .endRow());
    }

    @Override
    public void command(String pool, String unit, Arrival command, long handledMicros, Optional<Outcome> outcome) {
        String word = outcome.map(WORDS::get).orElse("lost");
        add(() -> commands.text(unit)
                .text(pool)
                .whole(command.token())
                .whole(Stamp.epoch(command.stamp()))
                .whole(Stamp.revision(command.stamp()))
                .whole(command.setpointWatts())
                .whole(command.arrivedMicros())
                .whole(handledMicros)
                .text(word)
                .whole(command.shard())
                .whole(command.shardToken())
                .endRow());
    }

    @Override
    public void record(String pool, String unit, DeliveryRecord record) {
        add(reports, pool, unit, record);
    }

    @Override
    public void interrupted(String pool, String unit, DeliveryRecord open) {
        add(interrupted, pool, unit, open);
    }

    private void add(TableWriter table, String pool, String unit, DeliveryRecord record) {
        add(() -> table.text(unit)
                .text(pool)
                .whole(record.getEpoch())
                .whole(record.getRevision())
                .whole(record.getDeliveredW())
                .whole(record.getInForceMs())
                .whole(Integer.toUnsignedLong(record.getCounters().getFallUpJ()))
                .whole(Integer.toUnsignedLong(record.getCounters().getFallDownJ()))
                .endRow());
    }

    @Override
    public void trace(long atMicros, String unit, double deliveredWatts, double chargePercent) {
        add(() -> traces.whole(atMicros)
                .text(unit)
                .whole(Math.round(deliveredWatts))
                .number(Math.rint(chargePercent * 1e5) / 1e5)
                .endRow());
    }

    @Override
    public void close() {
        try (writer) {
            batch.add(() -> Stream.of(power, areas, commands, traces, reports, interrupted)
                    .forEach(TableWriter::close));
            handOver(0);
        }
    }

    private static List<String> columns(String header) {
        return List.of(header.split(","));
    }

    private void add(Runnable row) {
        batch.add(row);
        if (batch.size() == ROWS_PER_BATCH) {
            handOver(MAX_BATCHES_WAITING);
        }
    }

    private void handOver(int mayWait) {
        List<Runnable> rows = batch;
        batch = new ArrayList<>(ROWS_PER_BATCH);
        waiting.addLast(CompletableFuture.runAsync(() -> rows.forEach(Runnable::run), writer));
        try {
            while (waiting.size() > mayWait
                    || (!waiting.isEmpty() && waiting.getFirst().isDone())) {
                waiting.removeFirst().join();
            }
        } catch (CompletionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
        }
    }
}
