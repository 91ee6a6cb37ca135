package tidewell.drill.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tidewell.checker.Result;
import tidewell.checker.Rules;
import tidewell.common.Folders;
import tidewell.common.Table;
import tidewell.drill.campaign.Recovery.Loss;

/** Reads from a run's history how each pool came through each incident. */
final class Aftermath {
    /** A fault can spoil the targets whose deadlines have not passed. */
    private static final long LOOK_BACK_MICROS = Rules.DEADLINE_SECONDS * Rules.SECOND_MICROS;

    private record Tenure(String pool, long token) {}

    private final Result result;
    private final int replicas;
    private final List<Fault> faults = new ArrayList<>();
    /** By pool and seq, when each target was first accepted. A repeat that is accepted says nothing of new ones. */
    private final Map<String, Map<Long, Long>> acceptedMicros = new HashMap<>();

    private final Map<String, NavigableMap<Long, Integer>> proposers = new HashMap<>();
    private final Map<Tenure, Long> firstCommandMicros;
    private long zeroMicros = Long.MAX_VALUE;

    /** The run's first target must be at time 0. */
    Aftermath(Path history, Result result, int replicas) throws IOException {
        this.result = result;
        this.replicas = replicas;
        Table.read(history.resolve("events.csv"), List.of("do", "node", "start_us", "end_us"), this::takeFault);
        Table.read(history.resolve("operator.csv"), List.of("pool", "seq", "answer", "answered_us"), this::takeAttempt);
        Table.read(
                history.resolve("epochs.csv"),
                List.of("pool", "node", "proposed_us"),
                row -> proposers
                        .computeIfAbsent(row.text("pool"), _ -> new TreeMap<>())
                        .put(whole(row, "proposed_us"), (int) whole(row, "node")));
        firstCommandMicros = Folders.files(history.resolve("commands")).keySet().parallelStream()
                .flatMap(file -> firstCommands(file).entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min));
    }

    private void takeFault(Table row) {
        if (row.has("node")) {
            int node = (int) whole(row, "node");
            faults.add(new Fault(
                    row.text("do"), row.text("detail", ""), node, whole(row, "start_us"), whole(row, "end_us")));
        }
    }

    private void takeAttempt(Table row) {
        zeroMicros = Math.min(zeroMicros, whole(row, "due_us"));
        var accepted = acceptedMicros.computeIfAbsent(row.text("pool"), _ -> new HashMap<>());
        if (row.text("answer").equals("accepted")) {
            accepted.merge(whole(row, "seq"), whole(row, "answered_us"), Math::min);
        }
    }

    private static Map<Tenure, Long> firstCommands(Path file) {
        Map<Tenure, Long> first = new HashMap<>();
        Table.read(
                file,
                List.of("pool", "token", "arrived_us"),
                row -> first.merge(
                        new Tenure(row.text("pool"), whole(row, "token")), whole(row, "arrived_us"), Math::min));
        return first;
    }

    private static long whole(Table row, String column) {
        return row.whole(column, 0, Long.MAX_VALUE);
    }

    List<Fault> faults() {
        return faults;
    }

    List<Recovery> recoveries() {
        List<Incident> incidents =
                Incident.group(faults.stream().filter(fault -> !fault.isCrash()).toList());
        List<Recovery> recoveries = new ArrayList<>();
        for (int i = 0; i < incidents.size(); i++) {
            long nextMicros = i + 1 < incidents.size() ? incidents.get(i + 1).startMicros() : Long.MAX_VALUE;
            for (String pool : new TreeSet<>(acceptedMicros.keySet())) {
                recoveries.add(recovery(incidents.get(i), pool, nextMicros));
            }
        }
        return recoveries;
    }

    private Recovery recovery(Incident incident, String pool, long nextMicros) {
        OptionalLong returnMicros = incident.majorityReturnMicros(replicas);
        Loss loss = returnMicros.isPresent() ? Loss.MAJORITY : minorityLoss(incident, pool);
        double millis = switch (loss) {
            case MAJORITY -> millisToAcceptance(pool, returnMicros.orElseThrow());
            case COORDINATOR -> millisToSuccessor(pool, incident, nextMicros);
            case HOLDER, SEVERAL, DISK -> Double.NaN;
        };
        double atSeconds = Math.round((incident.startMicros() - zeroMicros) / 1e4) / 1e2;
        long missed = missed(pool, incident.startMicros() - LOOK_BACK_MICROS, nextMicros - LOOK_BACK_MICROS);
        return new Recovery(result.scenario(), atSeconds, incident.description(), pool, loss, millis, missed);
    }

    private Loss minorityLoss(Incident incident, String pool) {
        if (incident.faults().stream().allMatch(Fault::hitsOnlyTheDisk)) {
            return Loss.DISK;
        }
        if (!incident.struckAtOnce()) {
            return Loss.SEVERAL;
        }
        var last = proposers.getOrDefault(pool, Collections.emptyNavigableMap()).floorEntry(incident.startMicros());
        return last != null && incident.hits(last.getValue()) ? Loss.COORDINATOR : Loss.HOLDER;
    }

    private double millisToAcceptance(String pool, long sinceMicros) {
        return acceptedMicros.getOrDefault(pool, Map.of()).values().stream()
                .filter(micros -> micros >= sinceMicros)
                .mapToDouble(micros -> (micros - sinceMicros) / 1e3)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** A coordinator that is back and at work before it is replaced has no successor to time. */
    private double millisToSuccessor(String pool, Incident incident, long nextMicros) {
        long successorMicros = firstCommandMicros.entrySet().stream()
                .filter(first -> first.getKey().pool.equals(pool) && first.getValue() > incident.startMicros())
                .mapToLong(Map.Entry::getValue)
                .min()
                .orElse(Long.MAX_VALUE);
        var before = proposers.getOrDefault(pool, Collections.emptyNavigableMap());
        Long resumedMicros = before.ceilingKey(incident.endMicros());
        if (resumedMicros != null && successorMicros - resumedMicros > Rules.SECOND_MICROS) {
            return Double.NaN;
        }
        return successorMicros < nextMicros
                ? (successorMicros - incident.startMicros()) / 1e3
                : Double.POSITIVE_INFINITY;
    }

    private long missed(String pool, long fromMicros, long untilMicros) {
        return result.targets().stream()
                .filter(target -> target.pool().equals(pool) && !target.delivered())
                .mapToLong(target -> zeroMicros + Rules.micros(target.atSeconds()))
                .filter(dueMicros -> fromMicros <= dueMicros && dueMicros < untilMicros)
                .count();
    }
}
