package tidewell.drill.local;

import tidewell.common.InputException;

/**
 * The largest heap of each of a drill's processes, in MiB. A JVM takes what it is allowed rather than collect more often, and
 * the kernel then kills one. So together they never get more than the machine has. See journal/decisions/full-size.md.
 */
record Heaps(long nodeMib, long simulatorMib, long simulatorYoungMib) {
    static final int BASE_MIB = 512;
    static final int LEAST_YOUNG_MIB = 128;
    /** Code, stacks, the collector's tables and sockets' buffers. */
    static final int BESIDE_HEAP_MIB = 256;
    /** The drill itself holds the whole fleet. */
    static final int DRILL_KIB_PER_UNIT = 3;
    /** In a larger heap references take twice the room, and the ahead-of-time cache is passed over. */
    private static final int MOST_MIB = 30 << 10;
    /** The rest is for the kernel, and the files that it caches. */
    private static final double USABLE_SHARE = 0.9;

    /** KiB for each unit: what a process needs, and what spares it work. */
    private record Need(double leastKib, double ampleKib) {
        long mib(long units, double plenty) {
            return (long) (units * (leastKib + plenty * (ampleKib - leastKib)) / 1_024);
        }
    }

    private static final Need NODE = new Need(6, 12);
    private static final Need SIMULATOR = new Need(5, 24);
    /** With a fixed young generation, the time spent collecting would grow as the square of the units. */
    private static final Need SIMULATOR_YOUNG = new Need(2, 6);
    /** Beside its young generation a simulator touches only what is live, so the rest of its heap costs nothing. */
    private static final Need SIMULATOR_OLD = new Need(4, 4);

    private static final int STEPS = 100;

    /** The most ample that fit. A small drill never fills its base heaps, so only the part for the units must. */
    static Heaps of(Sizing sizing) {
        for (int step = STEPS; step >= 0; step--) {
            double plenty = (double) step / STEPS;
            if (usedMib(sizing, plenty) <= USABLE_SHARE * sizing.machine().memoryMib()) {
                return of(sizing, plenty);
            }
        }
        long leastMib = forUnitsMib(sizing, 0);
        if (leastMib > USABLE_SHARE * sizing.machine().memoryMib()) {
            throw new InputException(
                    "%,d units need over %,d GiB for their nodes and simulators, but this machine has %,d."
                                    .formatted(
                                            sizing.units(),
                                            (long) Math.ceil(leastMib / USABLE_SHARE / 1_024),
                                            sizing.machine().memoryMib() >> 10)
                            + " Use fewer units, or run the parts on several machines with `tidewell operate`.");
        }
        return of(sizing, 0);
    }

    private static Heaps of(Sizing sizing, double plenty) {
        long simulated = sizing.units() / sizing.simulators();
        return new Heaps(
                BASE_MIB + nodeMib(sizing, plenty),
                BASE_MIB + SIMULATOR.mib(simulated, plenty),
                Math.max(LEAST_YOUNG_MIB, SIMULATOR_YOUNG.mib(simulated, plenty)));
    }

    /** Pools differ in size, so where memory is ample a node may hold up to twice its even share. */
    private static long nodeMib(Sizing sizing, double plenty) {
        long held =
                Math.min(sizing.units(), (long) ((1 + plenty) * sizing.units() * sizing.replicas() / sizing.nodes()));
        return Math.min(MOST_MIB, NODE.mib(held, plenty));
    }

    private static long usedMib(Sizing sizing, double plenty) {
        return forUnitsMib(sizing, plenty)
                + (long) sizing.nodes() * (BASE_MIB + BESIDE_HEAP_MIB)
                + (long) sizing.simulators() * BESIDE_HEAP_MIB;
    }

    private static long forUnitsMib(Sizing sizing, double plenty) {
        return sizing.nodes() * nodeMib(sizing, plenty)
                + SIMULATOR_OLD.mib(sizing.units(), plenty)
                + SIMULATOR_YOUNG.mib(sizing.units(), plenty)
                + (long) sizing.units() * DRILL_KIB_PER_UNIT / 1_024;
    }
}
