package tidewell.checker;

import static java.util.stream.Collectors.partitioningBy;
import static tidewell.checker.Cell.real;
import static tidewell.checker.Cell.whole;
import static tidewell.checker.Cell.wholeOrNone;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tidewell.common.InputException;
import tidewell.common.Table;

/** The small files of a history: what the operator, the drill and the cluster say happened. Times are wall-clock. */
record Journals(
        List<Attempt> attempts,
        List<Notice> notices,
        List<Fault> faults,
        List<Node> nodes,
        List<Exported> revisions,
        List<Exported> shardRevisions) {

    record Attempt(
            String pool,
            long seq,
            double targetKw,
            double dueMicros,
            double sentMicros,
            double answeredMicros,
            long node,
            String answer,
            long epoch) {
        boolean accepted() {
            return answer.equals("accepted");
        }
    }

    record Notice(String pool, long epoch, String kind, double receivedMicros, boolean awaitingMeters) {
        boolean isAlarm() {
            return kind.equals("short") || (kind.equals("unconfirmed") && !awaitingMeters);
        }
    }

    record Fault(String action, long node, double startMicros, double endMicros) {}

    record Node(long id, List<String> pools, double cpuSeconds, double warmCpuSeconds) {}

    record Exported(
            String pool,
            int shard,
            Revision revision,
            long seq,
            double targetKw,
            double allocatedKw,
            double heldKw,
            double shortKw,
            long node,
            double proposedMicros,
            boolean carriedOn) {
        /** Whether it begins a further epoch of a target that already had one. */
        boolean beginsCarry() {
            return carriedOn && revision.number() == 0 && revision.epoch() != Cell.NONE;
        }

        /** By the operator's clock. */
        double proposedMicros(Clocks clocks) {
            return clocks.nodes().operatorMicros(node, proposedMicros);
        }

        String name() {
            return revision.of(LogSummary.name(pool, shard));
        }
    }

    /** A file that cannot be read is a doubt, and counts as empty. */
    static Journals read(Path history, Findings findings) {
        Folder folder = new Folder(history, findings);
        Map<Boolean, List<Exported>> ofShards =
                revisions(folder).stream().collect(partitioningBy(row -> row.shard != LogSummary.NO_SHARD));
        return new Journals(
                attempts(folder),
                folder.rows(
                        "notices",
                        "pool epoch kind received_us",
                        row -> new Notice(
                                row.text("pool", ""),
                                wholeOrNone(row, "epoch"),
                                row.text("kind", ""),
                                real(row, "received_us"),
                                row.text("awaiting_meters", "").equals("1"))),
                folder.rows(
                        "events",
                        "do node start_us end_us",
                        row -> new Fault(
                                row.text("do", ""),
                                wholeOrNone(row, "node"),
                                real(row, "start_us"),
                                real(row, "end_us"))),
                folder.rows(
                        "nodes",
                        "node pools cpu_s",
                        row -> new Node(
                                wholeOrNone(row, "node"),
                                List.of(row.text("pools", "").split("\\s+", -1)),
                                real(row, "cpu_s"),
                                row.number("warm_cpu_s", 0, Double.MAX_VALUE, Double.NaN))),
                ofShards.getOrDefault(false, List.of()),
                ofShards.getOrDefault(true, List.of()));
    }

    private static List<Exported> revisions(Folder folder) {
        return folder.rows(
                "epochs", "pool epoch revision seq target_kw allocated_kw held_kw short_kw node proposed_us", row -> {
                    int shard = row.text("shard", "").isEmpty()
                            ? LogSummary.NO_SHARD
                            : (int) row.whole("shard", LogSummary.NO_SHARD, Integer.MAX_VALUE);
                    return new Exported(
                            row.text("pool", ""),
                            shard,
                            new Revision(wholeOrNone(row, "epoch"), whole(row, "revision")),
                            shard == LogSummary.NO_SHARD ? whole(row, "seq") : wholeOrNone(row, "seq"),
                            real(row, "target_kw"),
                            real(row, "allocated_kw"),
                            real(row, "held_kw"),
                            real(row, "short_kw"),
                            wholeOrNone(row, "node"),
                            real(row, "proposed_us"),
                            row.text("carried_on", "").equals("true"));
                });
    }

    private static List<Attempt> attempts(Folder folder) {
        return folder.rows(
                "operator",
                "pool seq target_kw due_us sent_us answered_us node answer epoch",
                row -> new Attempt(
                        row.text("pool", ""),
                        whole(row, "seq"),
                        real(row, "target_kw"),
                        real(row, "due_us"),
                        real(row, "sent_us"),
                        real(row, "answered_us"),
                        wholeOrNone(row, "node"),
                        row.text("answer", ""),
                        wholeOrNone(row, "epoch")));
    }

    /** The nodes that replicated a pool or {@code POOL/SHARD} at the first target. */
    List<Long> replicas(String log) {
        return nodes.stream()
                .filter(node -> node.pools.contains(log))
                .map(Node::id)
                .toList();
    }

    private record Folder(Path path, Findings findings) {
        <T> List<T> rows(String name, String columns, Function<Table, T> parse) {
            Path plain = path.resolve(name + ".csv");
            Path packed = path.resolve(name + ".csv.gz");
            List<T> rows = new ArrayList<>();
            try {
                Table.read(
                        Files.exists(plain) || !Files.exists(packed) ? plain : packed,
                        List.of(columns.split(" ", -1)),
                        row -> rows.add(parse.apply(row)));
                return rows;
            } catch (InputException e) {
                findings.doubt("files", String.valueOf(e.getMessage()));
                return List.of();
            }
        }
    }
}
