package tidewell.drill.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** Faults that overlap in time, in order of their starts. */
record Incident(List<Fault> faults) {
    /** Faults that are due together start within this of each other. */
    private static final long TOGETHER_MICROS = 100_000;

    static List<Incident> group(List<Fault> faults) {
        List<Incident> incidents = new ArrayList<>();
        for (Fault fault : faults.stream()
                .sorted(Comparator.comparingLong(Fault::startMicros))
                .toList()) {
            if (incidents.isEmpty() || incidents.getLast().endMicros() <= fault.startMicros()) {
                incidents.add(new Incident(new ArrayList<>()));
            }
            incidents.getLast().faults.add(fault);
        }
        return incidents;
    }

    long startMicros() {
        return faults.getFirst().startMicros();
    }

    long endMicros() {
        return faults.stream().mapToLong(Fault::endMicros).max().orElseThrow();
    }

    boolean struckAtOnce() {
        return faults.getLast().startMicros() - startMicros() < TOGETHER_MICROS;
    }

    boolean hits(int node) {
        return faults.stream().anyMatch(fault -> fault.node() == node);
    }

    /** When a majority was last restored, if it was ever lost. No cut of a plot has a majority on its side. */
    OptionalLong majorityReturnMicros(int replicas) {
        return faults.stream()
                .mapToLong(Fault::endMicros)
                .filter(end -> !hasMajority(end - 1, replicas) && hasMajority(end, replicas))
                .max();
    }

    private boolean hasMajority(long micros, int replicas) {
        long out = faults.stream()
                .filter(fault -> fault.holdsAt(micros) && !fault.hitsOnlyTheDisk())
                .map(Fault::node)
                .distinct()
                .count();
        return 2 * (replicas - out) > replicas;
    }

    String description() {
        return faults.stream()
                .map(fault -> (fault.action() + " " + fault.node() + " " + fault.detail()).strip())
                .collect(Collectors.joining(" + "));
    }
}
