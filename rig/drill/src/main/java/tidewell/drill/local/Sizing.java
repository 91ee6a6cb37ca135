package tidewell.drill.local;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import tidewell.common.InputException;
import tidewell.scenario.Scenario;

/** How many simulators and threads a scenario gets on a machine. */
public record Sizing(Machine machine, int units, int directUnits, int nodes, int replicas) {
    private static final int UNITS_PER_THREAD = 15_000;
    private static final int MAX_UNITS_PER_SIMULATOR = 100_000;
    private static final int WARM_UP_UNITS = 30_000;
    private static final int WARM_UP_CORES_PER_NODE = 2;

    /** Of an even one: direct units fall into buckets by chance, and clouds have links too. */
    private static final double BUSIEST_SHARE = 1.05;

    /** Jars, logs, and links to peers and clouds. */
    private static final int OTHER_OPEN_FILES = 3_000;

    /** What a machine offers. {@code openFiles} is the limit for each process. */
    public record Machine(int cores, long memoryMib, long openFiles) {
        /** Three nodes of twelve pools keep about this many cores busy with the smallest fleet. */
        private static final int BASE_CORES = 2;

        private static final int SMALLEST_FLEET = 3_000;
        private static final int UNITS_PER_FURTHER_CORE = 10_000;
        private static final int UNITS_PER_GIB = 6_000;

        /** The largest fleet that three nodes and its simulators can run here with time to spare. */
        public long comfortableUnits() {
            long byCores = SMALLEST_FLEET + (long) Math.max(0, cores - BASE_CORES) * UNITS_PER_FURTHER_CORE;
            return Math.min(byCores, Math.max(1, memoryMib >> 10) * UNITS_PER_GIB);
        }

        boolean hasCoresToSpare() {
            return cores > BASE_CORES;
        }

        public static Machine here() {
            var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            return new Machine(
                    Runtime.getRuntime().availableProcessors(),
                    system.getTotalMemorySize() >> 20,
                    system instanceof UnixOperatingSystemMXBean unix
                            ? unix.getMaxFileDescriptorCount()
                            : Integer.MAX_VALUE);
        }
    }

    /** Refuses a scenario whose nodes would run out of open files. */
    public Sizing {
        long nodeLinks = directLinks(directUnits, replicas) / nodes;
        if (BUSIEST_SHARE * nodeLinks > linkRoom(machine)) {
            throw new InputException(
                    "%,d direct units need about %,d sockets on each node, but a process here may open only %,d files."
                                    .formatted(directUnits, nodeLinks, machine.openFiles)
                            + " A node needs some to spare. Raise `ulimit -n`, use more nodes, or put more units behind clouds.");
        }
    }

    public static Sizing of(Scenario scenario) {
        long direct = scenario.fleet().stream()
                .filter(unit -> unit.nameplate().direct())
                .count();
        return new Sizing(Machine.here(), scenario.fleet().size(), (int) direct, scenario.nodes(), scenario.replicas());
    }

    /** A unit links to each holder of its bucket, and a majority of the replicas hold it. */
    private static long directLinks(int directUnits, int replicas) {
        return directUnits * (replicas / 2 + 1L);
    }

    private static long linkRoom(Machine machine) {
        return Math.max(machine.openFiles - OTHER_OPEN_FILES, machine.openFiles / 2);
    }

    /** As few processes as heaps and files allow, since each compiles the same code while the first targets come. */
    public int simulators() {
        int bySize = Math.ceilDiv(units, MAX_UNITS_PER_SIMULATOR);
        // A link that is being replaced may hold two sockets.
        int byFiles = (int) Math.ceilDiv(directLinks(directUnits, replicas), linkRoom(machine) * 3 / 4);
        return Math.max(bySize, byFiles);
    }

    /** A small fleet needs none, and nodes that rehearse on too few cores leave none to their compilers. */
    public boolean paysToWarmUp() {
        return units >= WARM_UP_UNITS && machine.cores >= WARM_UP_CORES_PER_NODE * nodes;
    }

    /** Cores are shared out by thread, and the nodes of a large fleet have ten times as many as its simulators. */
    boolean mayStarveSimulators() {
        return units > MAX_UNITS_PER_SIMULATOR;
    }

    /** In each process. Cores bound the count, since the nodes need them too. */
    int simulatorThreads() {
        int inAll = Math.min(Math.ceilDiv(units, UNITS_PER_THREAD), machine.cores / 2);
        return Math.max(1, Math.ceilDiv(inAll, simulators()));
    }
}
