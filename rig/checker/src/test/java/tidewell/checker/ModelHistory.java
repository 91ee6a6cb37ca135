package tidewell.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import tidewell.common.TableWriter;
import tidewell.scenario.Scenario;
import tidewell.scenario.Share;
import tidewell.scenario.SimulatorRun;

/**
 * The history of a flawless drill, for tests to damage. One pool of 300 units follows 15 targets, which rise by 10 kW
 * from 610 kW. Node 0 coordinates under token 1, and from epoch 9 node 1 does under token 2. Node 2 is cut off from
 * 21 s to 25 s. Simulator 0 runs the upper half of the units, and simulator 1 the lower.
 */
final class ModelHistory {
    static final long ZERO = 1_800_000_000_000_000L;
    static final int UNITS = 300;
    static final int EPOCHS = 15;

    private static final Map<String, String> COLUMNS = Map.ofEntries(
            Map.entry("operator", "pool,seq,target_kw,due_us,sent_us,answered_us,node,answer,epoch"),
            Map.entry("clocks", "node,simulator,at_us,ahead_us,error_us"),
            Map.entry("notices", "pool,epoch,kind,kw,received_us,awaiting_meters"),
            Map.entry("events", "do,node,pool,start_us,end_us,detail"),
            Map.entry("nodes", "node,pools,cpu_s"),
            Map.entry(
                    "epochs",
                    "pool,epoch,revision,seq,target_kw,allocated_kw,held_kw,short_kw,node,proposed_us,shard,carried_on"),
            Map.entry("areas", "t_us,area,delivered_kw,simulator"),
            Map.entry("power", "t_us,pool,delivered_kw,up_kw,down_kw,simulator"),
            Map.entry(
                    "commands",
                    "unit,pool,token,epoch,revision,setpoint_w,arrived_us,handled_us,outcome,simulator,shard,shard_token"),
            Map.entry("reports", "unit,pool,epoch,revision,delivered_w,in_force_ms,simulator,fall_up_j"),
            Map.entry("interrupted", "unit,pool,epoch,revision,delivered_w,in_force_ms,simulator"),
            Map.entry("settlement", "pool,epoch,revision,token,unit,setpoint_w,delivered_w,in_force_ms"));

    final List<String> events = new ArrayList<>(List.of("{at_s: 21, do: partition, node: 2, for_s: 4}"));

    /** More columns of the fleet, which are the same for every unit. */
    final Map<String, Object> hardware = new LinkedHashMap<>();

    /** Rows of the table of grid limits. */
    String limits = "";

    long lagMillis;
    long recordsWithoutReceipt;

    private boolean holdsTarget;
    private final Path folder;
    private final Map<String, List<Row>> tables = new LinkedHashMap<>();

    record Row(Map<String, String> cells) {
        Row set(String column, Object value) {
            cells.put(column, value.toString());
            return this;
        }

        String get(String column) {
            return cells.getOrDefault(column, "");
        }

        double number(String column) {
            return Double.parseDouble(get(column));
        }
    }

    ModelHistory(Path folder) {
        this.folder = folder;
        COLUMNS.keySet().forEach(name -> tables.put(name, new ArrayList<>()));
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            dispatch(epoch);
        }
        for (int tick = 0; tick <= 320; tick++) {
            int epoch = Math.min(EPOCHS, (tick + 19) / 20);
            for (int simulator = 0; simulator < 2; simulator++) {
                add("power", at(tick / 10.0), "p1", epoch == 0 ? 0 : targetKw(epoch) / 2, 750, 750, simulator);
            }
        }
        for (int node = 0; node < 3; node++) {
            add("nodes", node, "p1", 0.1);
        }
        add("events", "partition", 2, "", at(21), at(25), "");
    }

    static long at(double seconds) {
        return ZERO + Rules.micros(seconds);
    }

    static int targetKw(int epoch) {
        return 600 + 10 * epoch;
    }

    private static int simulatorOf(int unit) {
        return unit < UNITS / 2 ? 1 : 0;
    }

    /** Moves one simulator's clock ahead, in all that it logged but its power. */
    void skewSimulator(int simulator, long aheadMicros) {
        for (Row row : rows("commands")) {
            if (row.get("simulator").equals("" + simulator)) {
                row.set("arrived_us", (long) row.number("arrived_us") + aheadMicros);
                row.set("handled_us", (long) row.number("handled_us") + aheadMicros);
            }
        }
    }

    /** Gives the even units to shard 0 and the odd ones to shard 1. Each has the pool's replicas and leader. */
    void shard() {
        rows("commands")
                .forEach(row -> row.set(
                                "shard", Integer.parseInt(row.get("unit").substring(1)) % 2)
                        .set("shard_token", 5));
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            for (int shard = 0; shard < 2; shard++) {
                copy("epochs", epoch).set("shard", shard).set("seq", "").set("target_kw", 1);
            }
        }
        rows("nodes").forEach(row -> row.set("pools", "p1 p1/0 p1/1"));
    }

    /** Shard 0's revision. */
    Row shardRow(int epoch) {
        return rows("epochs").stream()
                .filter(row ->
                        row.get("epoch").equals("" + epoch) && row.get("shard").equals("0"))
                .findFirst()
                .orElseThrow();
    }

    /** From the target at 8 s on, the operator sends no other until the last, at 28 s. */
    void holdFifthTarget() {
        for (String table : List.of("operator", "epochs", "commands", "reports", "settlement")) {
            String key = table.equals("operator") ? "seq" : "epoch";
            rows(table).removeIf(row -> row.number(key) > 5 && row.number(key) < EPOCHS);
        }
        holdsTarget = true;
        setPower("delivered_kw", 8.1, 28, targetKw(5));
    }

    private void dispatch(int epoch) {
        long due = at(2.0 * (epoch - 1));
        int node = epoch < 9 ? 0 : 1;
        add("operator", "p1", epoch, targetKw(epoch), due, due + 100, due + 9_000, node, "accepted", epoch);
        if (due > at(21) && due < at(25)) {
            add("operator", "p1", epoch, targetKw(epoch), due, due + 100, due + 9_000, 2, "refused", "");
        }
        add("epochs", "p1", epoch, 0, epoch, targetKw(epoch), targetKw(epoch), 0, 0, node, due + 1_000);
        int watts = targetKw(epoch) * 1000 / UNITS;
        for (int unit = 0; unit < UNITS; unit++) {
            long arrived = due + 10_000 + unit * 10L;
            add(
                    "commands",
                    "u" + unit,
                    "p1",
                    node + 1,
                    epoch,
                    0,
                    watts,
                    arrived,
                    arrived + 60_000,
                    "applied",
                    simulatorOf(unit));
            add("reports", "u" + unit, "p1", epoch, 0, watts - 1, 2000, simulatorOf(unit));
            add("settlement", "p1", epoch, 0, node + 1, "u" + unit, watts, watts - 1, 2000);
        }
    }

    Row add(String table, Object... values) {
        Row row = new Row(new LinkedHashMap<>());
        for (int i = 0; i < values.length; i++) {
            row.set(columns(table).get(i), values[i]);
        }
        rows(table).add(row);
        return row;
    }

    List<Row> rows(String table) {
        return Objects.requireNonNull(tables.get(table));
    }

    /** The first row of an epoch: in the large tables, that of unit u0. */
    Row row(String table, int epoch) {
        return rows(table).stream()
                .filter(row -> row.get("epoch").equals("" + epoch))
                .findFirst()
                .orElseThrow();
    }

    Row copy(String table, int epoch) {
        Row copy = new Row(new LinkedHashMap<>(row(table, epoch).cells));
        rows(table).add(copy);
        return copy;
    }

    void remove(String table, int epoch) {
        rows(table).remove(row(table, epoch));
    }

    /** Sets a column of the pool's summed power, both ends of the time included. */
    void setPower(String column, double fromSeconds, double toSeconds, double kw) {
        rows("power").stream()
                .filter(row ->
                        (long) row.number("t_us") >= at(fromSeconds) && (long) row.number("t_us") <= at(toSeconds))
                .forEach(row -> row.set(column, kw / 2));
    }

    Result check() throws IOException {
        return check(Long.MAX_VALUE);
    }

    Result check(long memoryBytes) throws IOException {
        return Checker.check(write(false), folder, memoryBytes);
    }

    /** With each simulator's files and a copy of the settlement on a machine of its own. */
    Result checkInParts() throws IOException {
        Scenario scenario = write(true);
        for (String machine : List.of("0", "1")) {
            Checker.summarise(scenario, folder.resolve(machine), folder.resolve("parts/" + machine + ".json.gz"));
        }
        return Checker.merge(scenario, folder);
    }

    private Scenario write(boolean apart) throws IOException {
        for (String table : List.of("operator", "notices", "events", "nodes", "epochs", "clocks")) {
            write(table, folder.resolve(table + ".csv"), _ -> true);
        }
        for (String simulator : List.of("0", "1")) {
            Path machine = apart ? folder.resolve(simulator) : folder;
            for (String table : List.of("power", "areas", "commands", "reports", "interrupted")) {
                write(
                        table,
                        machine.resolve(table).resolve(simulator + ".csv"),
                        row -> row.get("simulator").equals(simulator));
            }
            write("settlement", machine.resolve("settlement/p1.csv.gz"), _ -> true);
            new SimulatorRun(
                            Share.parse(simulator + "/2"), ZERO, List.of("p1"), lagMillis, recordsWithoutReceipt, 0.003)
                    .write(machine);
        }
        return writeScenario();
    }

    private void write(String table, Path file, Predicate<Row> which) {
        try (TableWriter out = TableWriter.create(file, columns(table))) {
            for (Row row : rows(table).stream().filter(which).toList()) {
                for (String column : columns(table)) {
                    String cell = row.get(column);
                    var _ = cell.startsWith("-") ? out.number(row.number(column)) : out.text(cell);
                }
                out.endRow();
            }
        }
    }

    private Scenario writeScenario() throws IOException {
        StringBuilder fleet =
                new StringBuilder("unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,sim_ramp_pct_s");
        hardware.keySet().forEach(column -> fleet.append(",").append(column));
        fleet.append("\n");
        for (int unit = 0; unit < UNITS; unit++) {
            fleet.append("u").append(unit).append(",p1,m1,cloud,5,5,10,500");
            hardware.values().forEach(value -> fleet.append(",").append(value));
            fleet.append("\n");
        }
        StringBuilder targets = new StringBuilder("at_s,pool,target_kw\n");
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            String seq = Integer.toString(epoch);
            if (holdsTarget
                    && rows("operator").stream().noneMatch(row -> row.get("seq").equals(seq))) {
                continue;
            }
            targets.append(2 * (epoch - 1))
                    .append(",p1,")
                    .append(targetKw(epoch))
                    .append('\n');
        }
        Files.writeString(folder.resolve("pools.csv"), "pool,sold_kw\np1,1000\n");
        Files.writeString(folder.resolve("limits.csv"), "area,from_s,until_s,max_up_kw,max_down_kw\n" + limits);
        Files.writeString(folder.resolve("fleet.csv"), fleet);
        Files.writeString(folder.resolve("targets.csv"), targets);
        return Scenario.load(Files.writeString(
                folder.resolve("scenario.yaml"),
                "{name: '<b>model</b>', nodes: 3, replicas: 3, pools: pools.csv, fleet: fleet.csv, targets: targets.csv, limits: limits.csv, events: "
                        + events + "}"));
    }

    private static List<String> columns(String table) {
        return List.of(Objects.requireNonNull(COLUMNS.get(table)).split(",", -1));
    }
}
