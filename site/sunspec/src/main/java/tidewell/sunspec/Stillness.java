package tidewell.sunspec;

/** Learns how long a sound register keeps one value, so that a freeze stops being claimed before it is certain. */
final class Stillness {
    private static final int TELLING_CHANGES = 10;

    private final long quietMillis;
    private long longestMillis;
    private long stoodMillis;
    private int changes;

    /** A value that counts as delivery is nudged after {@code quietMillis}. */
    Stillness(long quietMillis) {
        this.quietMillis = quietMillis;
        longestMillis = quietMillis;
    }

    void stood(long millis) {
        stoodMillis += millis;
    }

    /** The value has changed by noise, by the house or by a nudge. At rest a long time says only that there is no noise. */
    void changedUnasked(boolean steered) {
        if (steered || stoodMillis <= quietMillis) {
            longestMillis = Math.max(longestMillis, stoodMillis);
            changes = Math.min(changes + 1, TELLING_CHANGES);
        } else {
            changes = 0;
        }
        changed();
    }

    void changed() {
        stoodMillis = 0;
    }

    boolean isUnheardOf() {
        return changes == TELLING_CHANGES && stoodMillis > longestMillis + Delivery.FRESH_MILLIS;
    }
}
