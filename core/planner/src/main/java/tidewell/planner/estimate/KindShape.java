package tidewell.planner.estimate;

import java.nio.FloatBuffer;

/**
 * How the typical unit of a kind follows its setpoint.
 *
 * @param linearShare the largest step that stays under the ramp limit, as a share of nameplate. Unlike the limit itself it
 *     is alike for quick and slow units, so a guess at it holds until a large step has been seen.
 * @param damping see {@link Damping}
 * @param restSeconds a short rest at zero before a change of sign. Longer ones are found by {@link Stalls}.
 */
record KindShape(
        double deadSeconds, double tauSeconds, double linearShare, double gain, double damping, double restSeconds) {
    /** The first guess at a unit with a prompt meter. */
    static final KindShape QUICK = new KindShape(0.4, 0.35, 0.32, 0.99, Damping.NONE, 0);

    /** A data sheet that admits to a late meter is most likely a home system's, and those are slow in the laboratory. */
    static final KindShape HOME = new KindShape(1.3, 0.9, 0.65, 0.99, Damping.NONE, 0);

    static final int LESSON_VALUES = 6;

    static final double SHORTEST_TAU_SECONDS = 0.05;
    static final double LONGEST_TAU_SECONDS = 8;
    static final double LEAST_LINEAR_SHARE = 0.04;
    static final double MOST_LINEAR_SHARE = 3;

    /** A unit that has not started by then is stalled. */
    static final double LONGEST_DEAD_SECONDS = 4;

    static KindShape taught(FloatBuffer lesson) {
        return new KindShape(lesson.get(), lesson.get(), lesson.get(), lesson.get(), lesson.get(), lesson.get());
    }

    void teach(FloatBuffer lesson) {
        for (double value : new double[] {deadSeconds, tauSeconds, linearShare, gain, damping, restSeconds}) {
            lesson.put((float) value);
        }
    }

    double rampWattsPerSecond(double nameplateWatts) {
        return linearShare * nameplateWatts / tauSeconds;
    }
}
