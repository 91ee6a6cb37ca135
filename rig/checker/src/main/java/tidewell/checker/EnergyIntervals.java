package tidewell.checker;

import java.util.Map;

/** The run cut into intervals of about 10 s. Energy is compared in each, since up and down cancel over a whole run. */
record EnergyIntervals(double startMicros, double lengthMicros, int count) {
    static EnergyIntervals of(Drill drill) {
        int count = (int) Math.max(1, Math.rint(drill.targetsSeconds() / 10));
        double start = drill.clock(drill.scenario.firstTargetSeconds());
        return new EnergyIntervals(start, (drill.clock(drill.scenario.lastTargetSeconds()) - start) / count, count);
    }

    /** The interval that holds an instant, or -1. The last holds its own end. */
    int indexOf(double micros) {
        double position = (micros - startMicros) / lengthMicros;
        return position >= 0 && position <= count ? Math.min((int) position, count - 1) : -1;
    }

    /** Adds the energy of a steady power to each interval that it overlaps. */
    void spread(double kw, double fromMicros, double forMicros, Map<Integer, Double> kwSeconds) {
        double from = fromMicros - startMicros;
        for (int i = (int) Math.max(0, from / lengthMicros); i < count && i * lengthMicros < from + forMicros; i++) {
            double overlap = Math.min(from + forMicros, (i + 1) * lengthMicros) - Math.max(from, i * lengthMicros);
            kwSeconds.merge(i, kw * overlap / Rules.SECOND_MICROS, Double::sum);
        }
    }
}
