package tidewell.settlement.statement;

import java.util.Arrays;

/**
 * A pool's power by tenths of a second. Energy is signed by it, since units that pull against each other deliver
 * nothing. Power that no record shows is never added, but is taken off where it may have pulled against the rest.
 */
final class PowerCurve {
    static final int TICKS_PER_SECOND = 10;

    private static final int TICK_MILLIS = 100;

    /** Sums the units' changes of power. Whole numbers cancel exactly, however long the day. */
    static final class Builder implements UnitPower.Sink {
        private final long fromMillis;
        /** By tick, in hundredths of a milliwatt, so that a change within a tick is shared exactly with the next. */
        private final long[] changes;

        private final long[] unmeteredChanges;

        Builder(long fromMillis, int seconds) {
            this.fromMillis = fromMillis;
            changes = new long[seconds * TICKS_PER_SECOND + 2];
            unmeteredChanges = new long[changes.length];
        }

        @Override
        public void change(long atMillis, long milliwatts) {
            add(changes, atMillis, milliwatts);
        }

        @Override
        public void unmetered(long startMillis, long endMillis, long milliwatts) {
            add(unmeteredChanges, startMillis, milliwatts);
            add(unmeteredChanges, endMillis, -milliwatts);
        }

        private void add(long[] changes, long atMillis, long milliwatts) {
            int millis = Math.clamp(atMillis - fromMillis, 0, (changes.length - 2) * TICK_MILLIS);
            int lateMillis = millis % TICK_MILLIS;
            changes[millis / TICK_MILLIS] += milliwatts * (TICK_MILLIS - lateMillis);
            changes[millis / TICK_MILLIS + 1] += milliwatts * lateMillis;
        }

        PowerCurve build() {
            double[] watts = new double[changes.length - 2];
            long level = 0;
            long unmetered = 0;
            for (int tick = 0; tick < watts.length; tick++) {
                level += changes[tick];
                unmetered += unmeteredChanges[tick];
                long sure = Math.clamp(level + unmetered, Math.min(0, level), Math.max(0, level));
                watts[tick] = (double) sure / TICK_MILLIS / 1_000;
            }
            return new PowerCurve(watts);
        }
    }

    private final double[] watts;

    private PowerCurve(double[] watts) {
        this.watts = watts;
    }

    double[] wattsBySecond() {
        double[] means = new double[watts.length / TICKS_PER_SECOND];
        for (int tick = 0; tick < watts.length; tick++) {
            means[tick / TICKS_PER_SECOND] += watts[tick] / TICKS_PER_SECOND;
        }
        return means;
    }

    Energy energy(int fromSecond, int toSecond) {
        var energy = new Energy();
        Arrays.stream(watts, fromSecond * TICKS_PER_SECOND, toSecond * TICKS_PER_SECOND)
                .forEach(level -> energy.add(Math.round(level * TICK_MILLIS)));
        return energy;
    }
}
