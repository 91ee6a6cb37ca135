package tidewell.settlement.segment;

/** Where each kind of number has its run of contexts. */
final class Contexts {
    /** Four guesses, each exact or not. */
    static final int CHOICES = 8;

    static final int SCALES = 20;

    static final int COUNT = 0;
    static final int REVISION_CHOICE = COUNT + 1;
    static final int REVISION_MISS = REVISION_CHOICE + CHOICES;
    static final int HOLD_CHOICE = REVISION_MISS + CHOICES / 2;
    static final int HOLD_MISS = HOLD_CHOICE + CHOICES;
    static final int HOLD_DIGIT = HOLD_MISS + CHOICES / 2;
    static final int SETPOINT_CHOICE = HOLD_DIGIT + 1;
    static final int SETPOINT_MISS = SETPOINT_CHOICE + 2 * CHOICES;
    static final int REPORT = SETPOINT_MISS + SCALES;
    static final int IN_FORCE = REPORT + 3;
    static final int RAN_OUT = IN_FORCE + SCALES;
    static final int DELIVERED = RAN_OUT + 1;
    static final int MARKS = DELIVERED + SCALES;
    static final int FIRST_START = MARKS + 2;
    static final int GAP = FIRST_START + 1;
    static final int START = GAP + 2;
    static final int FALL = START + 1;
    static final int AGAINST = FALL + 2;
    static final int WITH = AGAINST + 4;
    static final int LATER_MARKS = WITH + 4;
    static final int DOUBT = LATER_MARKS + 2;

    private Contexts() {}

    /** Sorts an expected error into {@link #SCALES} classes: two for each doubling, from 2 up. */
    static int scale(float expected) {
        int halfOctaves = (Float.floatToRawIntBits(expected) >> 22) - (Float.floatToRawIntBits(2) >> 22);
        return Math.clamp(halfOctaves, 0, SCALES - 1);
    }

    /** Much quicker than {@code Math.clamp}, which also tells the two zeros apart. */
    static float within(float value, float min, float max) {
        return value > min ? (value < max ? value : max) : min;
    }
}
