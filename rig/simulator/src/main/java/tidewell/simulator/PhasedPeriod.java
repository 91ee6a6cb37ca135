package tidewell.simulator;

import java.util.random.RandomGenerator;

/** Something that happens once in each period, at a phase of its own. Beat 0 is the first after the start. */
record PhasedPeriod(long firstMicros, long periodMicros) {
    static PhasedPeriod random(double periodMillis, long startMicros, RandomGenerator random) {
        long periodMicros = Math.max(1, Timeline.micros(periodMillis / 1000));
        return new PhasedPeriod(startMicros + 1 + random.nextLong(periodMicros), periodMicros);
    }

    /** The number of the last beat at or before this time. */
    long beatAt(long micros) {
        return Math.floorDiv(micros - firstMicros, periodMicros);
    }

    long microsOf(long beat) {
        return firstMicros + beat * periodMicros;
    }

    long firstFrom(long micros) {
        return microsOf(beatAt(micros - 1) + 1);
    }
}
