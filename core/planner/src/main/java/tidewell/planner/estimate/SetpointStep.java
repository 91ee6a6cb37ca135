package tidewell.planner.estimate;

/**
 * The step to which the inverters of one kind cut their setpoints down, if they do. Each settled reading speaks for or
 * against every step that would have shown in it. See journal/decisions/coarse-steps.md.
 */
final class SetpointStep {
    /** A finer step is within what is never held against a unit. */
    private static final int[] STEPS_WATTS = {150, 200, 250, 300, 350, 400, 450, 500};

    private static final double NEAR_DEVIATIONS = 2.5;
    private static final double METER_ERROR = 0.01;

    /** Keeping to a step that is not there costs little, so few readings are enough. */
    private static final int BELIEVED_SCORE = 3;

    // These bound how long the past outweighs news.
    private static final int MOST_SCORE = 16;
    private static final int LEAST_SCORE = -3;

    /** A weak unit may look like a step by chance, but no step lets a unit give all that it was asked. */
    private static final int REFUTING_VOTE = -4;

    private final int[] scores = new int[STEPS_WATTS.length];
    private float watts;

    /** A unit has settled at a new setpoint. Both powers count toward that setpoint. */
    void settled(double setpointWatts, double readingWatts, double noiseWatts) {
        double nearWatts = NEAR_DEVIATIONS * noiseWatts + METER_ERROR * setpointWatts;
        double shortWatts = setpointWatts - readingWatts;
        boolean whole = shortWatts < nearWatts;
        int best = 0;
        for (int i = 0; i < scores.length; i++) {
            int cutWatts = (int) setpointWatts % STEPS_WATTS[i];
            if (cutWatts > nearWatts) {
                int vote = vote(Math.abs(shortWatts - cutWatts) < nearWatts, whole);
                scores[i] = Math.clamp((long) scores[i] + vote, LEAST_SCORE, MOST_SCORE);
            }
            best = scores[i] >= scores[best] ? i : best;
        }
        if (scores[best] >= BELIEVED_SCORE) {
            watts = STEPS_WATTS[best];
        } else if (scores[best] < 0) {
            watts = 0;
        }
    }

    private static int vote(boolean fitsTheStep, boolean fitsNone) {
        if (fitsNone) {
            return fitsTheStep ? 0 : REFUTING_VOTE;
        }
        return fitsTheStep ? 1 : -1;
    }

    /** Other pools have found this step, or none if it is 0. One reading can still refute it. */
    void startFrom(float foundWatts) {
        for (int i = 0; i < scores.length; i++) {
            if (STEPS_WATTS[i] == foundWatts) {
                scores[i] = Math.max(scores[i], BELIEVED_SCORE);
                watts = foundWatts;
            }
        }
    }

    /** 0 if none is known. */
    float watts() {
        return watts;
    }

    void recall(Lesson lesson) {
        watts = lesson.real(watts);
        for (int i = 0; i < scores.length; i++) {
            scores[i] = lesson.count(scores[i]);
        }
    }
}
