package tidewell.settlement.statement;

import java.util.Arrays;

/** A pool's power by tenths of a second, from each record's mean. What a unit did within one command is not known. */
final class PowerCurve {
    static final int TICKS_PER_SECOND = 10;
    static final long TICK_MICROS = 100_000;

    /** A record that ends this near to the unit's next command was ended by it, and the rest is network delay. */
    private static final int HANDOVER_TICKS = 5;

    /** Takes each unit's records in order. */
    static final class Builder {
        /** By tick: the change of the pool's power. */
        private final long[] stepWatts;
        /** By slot: when its last record ended, and its power. */
        private int[] endTick = {};

        private int[] lastWatts = {};
        private String log = "";

        Builder(int seconds) {
            stepWatts = new long[seconds * TICKS_PER_SECOND + 1];
        }

        /** Each log has slots of its own. */
        void beginLog(String name) {
            if (!name.equals(log)) {
                log = name;
                endTick = new int[0];
                lastWatts = new int[0];
            }
        }

        void grow(int slots) {
            if (endTick.length < slots) {
                endTick = Arrays.copyOf(endTick, slots);
                lastWatts = Arrays.copyOf(lastWatts, slots);
            }
        }

        void add(int slot, int startTick, int watts, long millis) {
            if (endTick[slot] + HANDOVER_TICKS >= startTick) {
                stepWatts[endTick[slot]] += lastWatts[slot];
                stepWatts[startTick] -= lastWatts[slot];
            }
            long ticks = (millis * 1_000 + TICK_MICROS / 2) / TICK_MICROS;
            endTick[slot] = (int) Math.min(stepWatts.length - 1, startTick + ticks);
            lastWatts[slot] = watts;
            stepWatts[startTick] += watts;
            stepWatts[endTick[slot]] -= watts;
        }

        PowerCurve build() {
            long[] watts = Arrays.copyOf(stepWatts, stepWatts.length - 1);
            for (int tick = 1; tick < watts.length; tick++) {
                watts[tick] += watts[tick - 1];
            }
            return new PowerCurve(watts);
        }
    }

    private final long[] watts;

    private PowerCurve(long[] watts) {
        this.watts = watts;
    }

    /** For a time from the curve's start. One outside the curve gives its first or last tick. */
    int tickAt(long micros) {
        return Math.clamp(micros / TICK_MICROS, 0, watts.length - 1);
    }

    double[] wattsBySecond() {
        double[] means = new double[watts.length / TICKS_PER_SECOND];
        for (int tick = 0; tick < watts.length; tick++) {
            means[tick / TICKS_PER_SECOND] += (double) watts[tick] / TICKS_PER_SECOND;
        }
        return means;
    }

    double meanWatts(int fromTick, int toTick) {
        return Arrays.stream(watts, fromTick, toTick).average().orElse(0);
    }

    Energy energy(int fromTick, int toTick) {
        var energy = new Energy();
        Arrays.stream(watts, fromTick, toTick).forEach(level -> energy.add(level * TICK_MICROS / 1_000));
        return energy;
    }
}
