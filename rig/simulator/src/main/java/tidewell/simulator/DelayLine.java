package tidewell.simulator;

import java.util.random.RandomGenerator;

/** One direction of one unit's network: each message takes a log-normal time, and none passes another. */
final class DelayLine {
    private static final double SIGMA = 0.35;

    private final double medianMicros;
    private final RandomGenerator random;
    private long lastOutMicros = Long.MIN_VALUE;

    DelayLine(double medianMillis, RandomGenerator random) {
        this.medianMicros = medianMillis * Timeline.MILLISECOND;
        this.random = random;
    }

    long readAhead() {
        return lastOutMicros;
    }

    long drawMicros() {
        return Math.round(medianMicros * Math.exp(SIGMA * random.nextGaussian()));
    }

    /** When a message that goes in at this time comes out. */
    long pass(long inMicros) {
        lastOutMicros = Math.max(lastOutMicros, inMicros + drawMicros());
        return lastOutMicros;
    }
}
